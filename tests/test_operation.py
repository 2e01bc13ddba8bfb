"""`floe doctor`, `floe top`, the metrics, and the files in packaging/."""

import json
import re
import socket
import subprocess
import urllib.request
from pathlib import Path

from harness.machines import Machines
from harness.processes import get_program, run_floe, wait_until
from harness.ups import MockApcupsd
from harness.workload import run_workload

PACKAGING_DIRECTORY = Path(__file__).parents[1] / "packaging"


def list_commands() -> list[str]:
    return re.findall(r"^  ([a-z][a-z-]+) ", run_floe("--help").stdout, re.MULTILINE)


def test_doctor_names_each_fault_and_its_fix():
    def run_doctor(exit_code: int, **environment: str) -> dict:
        arguments = ("--json", "doctor", "--cluster", machines.get_directory(0))
        report = json.loads(run_floe(*arguments, exit_code=exit_code, environment=environment).stdout)
        return {check["name"]: check for check in report["checks"]}

    with Machines() as machines:
        with MockApcupsd() as ups:
            machines.initialize(1, ups=ups.url, deadline="2m")
            checks = run_doctor(0)
            assert [checks[name]["result"] for name in ("kernel", "etcd", "credentials", "ups")] == ["ok"] * 4
        (machines.get_directory(0) / "credentials/node.key").chmod(0o644)
        checks = run_doctor(1, PATH="/nonexistent")
        assert [checks[name]["result"] for name in ("etcd", "credentials", "ups")] == ["error"] * 3
        assert checks["credentials"]["fix"].startswith("chmod 600")
        (machines.get_directory(0) / "node.toml").write_text('id = 0\nups = ["ups@host"]\n')
        assert "node.toml:2: ups: invalid UPS" in run_doctor(1)["configuration"]["detail"]


def test_top_lists_the_hottest_node_first(cluster):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 2, "dirty", size="1MiB", count=256)
    output = cluster.run("top", "--count", 2, "--interval", "10ms").stdout
    assert output.startswith("UNPROTECTED: no UPS is configured")
    assert re.findall(r"TASKS\n +(\d+) ", output) == ["2", "2"]


def test_the_status_lists_at_most_20_regions(cluster):
    cluster.create(1)
    for index in range(22):
        cluster.run("import", f"region{index}", __file__)
    output = cluster.run("status").stdout
    assert output.count("\nregion ") == 20 and "\n2 more; --json lists all\n" in output
    assert len(cluster.get_status()["regions"]) == 22


def test_control_characters_in_names_and_paths_stay_text(cluster, tmp_path):
    name, escaped_name = 'é"\x1b[2J\nSAFE', 'é"\\x1b[2J\\nSAFE'
    (tmp_path / name).write_text("bytes")
    cluster.create(1)
    results = [
        cluster.run("import", name, tmp_path / name),
        cluster.run("export", name, tmp_path / name),
        cluster.run("status"),
    ]
    assert all(escaped_name in result.stdout and "\x1b" not in result.stdout for result in results)
    assert "\x1b" not in cluster.run("import", name, tmp_path / name, exit_code=1).stderr
    assert [region["name"] for region in cluster.get_status()["regions"]] == [name]


def test_a_node_notifies_systemd_and_serves_the_metrics_that_the_alert_rules_use(tmp_path):
    with Machines() as machines, MockApcupsd() as ups, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(tmp_path / "notify"))
        systemd.settimeout(60)
        machines.initialize(2, ups=ups.url)
        machines.start(1, NOTIFY_SOCKET=str(tmp_path / "notify"))
        assert systemd.recv(1024).startswith(b"READY=1\n")  # Without node 0.
        machines.start(0)
        machines.wait_for_active_nodes(2)
        wait_until(lambda: machines.get_status()["protected"], "the cluster is protected")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        leader_text, other_text = (
            opener.open(f"http://{machines.get_host(node)}:{machines.port + 5}/metrics").read().decode()
            for node in range(2)
        )
    assert 'floe_state{state="running"} 1\n' in leader_text and "\nfloe_protected 1\n" in leader_text
    assert "\nfloe_leader 0\n" in other_text and "floe_state" not in other_text
    rule_metrics = set(re.findall(r"floe_\w+", (PACKAGING_DIRECTORY / "examples/alerts.yml").read_text()))
    assert rule_metrics <= set(re.findall(r"# TYPE (\w+)", leader_text))


def test_the_man_page_and_the_completion_know_every_command():
    def complete(*words: str) -> list[str]:
        script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _floe "$1"; echo "${COMPREPLY[@]}"'
        command = ["bash", "-c", script, PACKAGING_DIRECTORY / "floe.bash", get_program("floe"), *words]
        return subprocess.check_output(command, text=True).split()

    headings = re.findall(r"^\.TP\n\.BR? (.*)", (PACKAGING_DIRECTORY / "floe.1").read_text(), re.MULTILINE)
    assert set(list_commands()) <= set(" ".join(headings).replace("\\-", "-").split())
    assert complete("") == list_commands() and "wait-safe" in list_commands()
    assert complete("freeze", "--a") == ["--alarm"]
