"""The `floe` program: parsing, reports, the life cycle of local clusters, and file transfers."""

import json
import os
import random
import signal
import socket
import subprocess

import pytest

from harness import get_program, run_floe, wait_until
from harness.processes import find_processes_using, list_live_groups
from harness.workload import make_workload_command

VALID_CONFIGURATION = 'id = 0\naddress = "127.0.0.1:7400"\ncluster_id = "test"\n'


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ([], "command"),
        (["frobnicate"], "frobnicate"),
        (["up", "--nodes", "0"], "'0'"),
        (["up", "--nodes", "-1"], "-1"),
        (["up", "--nodes", "4097"], "'4097'"),
        (["up", "--nodes", "2", "--memory", "64"], "'64'"),
        (["up", "--nodes", "2", "--disk-rate", "3MB"], "'3MB'"),
        (["up", "--nodes", "2", "--checkpoint-interval", "never"], "'never'"),
        (["up", "--memory", "64MiB"], "--nodes"),
        (["up", "--disk-rate", "3MB/s"], "--node"),
        (["up", "--nodes", "2", "--without", "1"], "--without"),
        (["freeze", "--deadline", "4"], "'4'"),
        (["detach", "7-3"], "'7-3'"),
        (["pin", "latest"], "'latest'"),
        (["run", "--name", "job", "--tasks", "1"], "PROGRAM"),
        (["export", "region"], "file"),
    ],
)
def test_usage_error_names_the_value(cluster, arguments, expected_text):
    assert expected_text in cluster.run_json(*arguments, exit_code=2)["error"]
    assert list(cluster.directory.iterdir()) == []


def test_cluster_comes_from_the_option_or_the_environment(tmp_path):
    assert "FLOE_CLUSTER" in run_floe("status", exit_code=2).stderr
    for arguments in (["--cluster", tmp_path, "--json", "status"], ["status", "--cluster", tmp_path, "--json"]):
        result = run_floe(*arguments, exit_code=1, environment={"FLOE_CLUSTER": str(tmp_path / "other")})
        assert f"no cluster in {tmp_path};" in json.loads(result.stdout)["error"]
    result = run_floe("status", exit_code=1, environment={"FLOE_CLUSTER": str(tmp_path)})
    assert (result.stdout, f"no cluster in {tmp_path};" in result.stderr) == ("", True)


def test_json_is_valid_for_text_that_is_not_utf8(cluster):
    assert "'\"é\ufffd'" in cluster.run_json("pin", os.fsdecode(b'"\xc3\xa9\xff'), exit_code=2)["error"]


@pytest.mark.parametrize(
    "text, expected_text",
    [
        (VALID_CONFIGURATION + 'memroy = "1GiB"', "node.toml:4: memroy: unknown key"),
        (VALID_CONFIGURATION + '\nmemory = "1 gig"', "node.toml:5: memory: invalid size '1 gig'"),
        (VALID_CONFIGURATION + "deadline = 240", "node.toml:4: deadline: invalid value 240"),
        (VALID_CONFIGURATION + "battery = yes", "node.toml:4:"),
        (VALID_CONFIGURATION.replace("7400", "65533"), "node.toml:2: address: invalid address"),
        (VALID_CONFIGURATION.replace("id = 0", ""), "required key id"),
    ],
)
def test_configuration_error_names_the_line(tmp_path, text, expected_text):
    (tmp_path / "node.toml").write_text(text)
    assert expected_text in run_floe("node", "--config", tmp_path / "node.toml", exit_code=1).stderr


def test_up_and_down(cluster):
    status = cluster.create(3)
    assert (status["state"], status["last_cut"]) == ("running", None)
    assert [(node["id"], node["state"]) for node in status["nodes"]] == [(0, "active"), (1, "active"), (2, "active")]
    groups = {cluster.get_process_group(node) for node in range(3)}
    assert len(groups) == 3 and all(os.getsid(group) == group for group in groups)
    assert "\nrunning: 3 of 3 nodes active" in cluster.run("status").stdout
    assert "already running" in cluster.run("up", exit_code=1).stderr
    assert "already exists" in cluster.run("up", "--nodes", 2, exit_code=1).stderr

    assert cluster.run_json("down")["result"] == "completed"
    assert groups.isdisjoint(list_live_groups())
    assert "no node" in cluster.run("status", exit_code=1).stderr
    assert cluster.run_json("freeze", exit_code=1)["result"] == "failed"
    assert "no node 9" in cluster.run("up", "--without", 9, exit_code=1).stderr
    assert cluster.power_on()["state"] == "running"


def test_concurrent_clusters_have_distinct_loopback_addresses(make_cluster):
    nodes = [node for _ in range(2) for node in make_cluster().create(2)["nodes"]]
    hosts = {node["address"].partition(":")[0] for node in nodes}
    assert len(hosts) == 4 and all(host.startswith("127.") for host in hosts)


def test_nodes_hold_no_descriptor_of_the_caller(cluster):
    read_end, write_end = os.pipe2(os.O_NONBLOCK)
    command = [get_program("floe"), "up", "--nodes", "1", "--cluster", cluster.directory]
    subprocess.run(command, pass_fds=[write_end], check=True)
    os.close(write_end)
    assert os.read(read_end, 1) == b""
    os.close(read_end)


def test_node_that_was_left_out_stays_off(cluster):
    cluster.create(4)
    for options in ({"without": 3}, {}):
        cluster.run("down")
        cluster.power_on(**options)
        assert cluster.list_started_nodes() == [0, 1, 2]


def test_failed_up_quotes_the_log_and_leaves_no_process(cluster):
    cluster.create(3)
    cluster.run("down")
    with open(cluster.get_node_directory(2) / "node.toml", "a") as configuration:
        configuration.write("colour = 1\n")
    error = cluster.run_json("up", exit_code=1)["error"]
    assert "node 2 exited with code 1" in error and "colour: unknown key" in error
    assert find_processes_using(cluster.directory) == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_interrupted_up_leaves_no_process(cluster, signal_number):
    cluster.create(2)
    cluster.run("down")
    # Node 1 blocks forever on its configuration, so `floe up` cannot finish.
    (cluster.get_node_directory(1) / "node.toml").unlink()
    os.mkfifo(cluster.get_node_directory(1) / "node.toml")
    up = cluster.start_client(0, "env", "--default-signal=HUP", get_program("floe"), "up")  # nohup would ignore it.
    wait_until(lambda: cluster.list_started_nodes() == [0, 1], "both nodes are started")
    up.send_signal(signal_number)
    if up.wait() == -signal.SIGKILL:
        wait_until(lambda: not find_processes_using(cluster.directory), "the nodes exit")
    else:
        assert (up.returncode, f"interrupted by {signal_number.name}" in up.stderr.read()) == (1, True)
    assert find_processes_using(cluster.directory) == []


def test_stale_pid_file_causes_no_signal(cluster):
    cluster.create(1)
    cluster.run("down")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as unrelated:
        for command in (["down", "--force"], ["up"]):
            (cluster.get_node_directory(0) / "pid").write_text(f"{unrelated.pid}\n")
            cluster.run(*command)
    assert unrelated.returncode == 0


def test_command_uses_another_node_if_one_is_paused(cluster):
    cluster.create(3)
    cluster.pause_nodes(0)
    assert len(cluster.get_status()["nodes"]) == 3


def test_freeze_fails_if_no_node_responds(cluster):
    cluster.create(1)
    cluster.pause_nodes(0)
    report = cluster.run_json("freeze", "--deadline", "500ms", exit_code=1)
    assert (report["result"], report["reason"]) == ("failed", "node 0 does not respond")


@pytest.mark.parametrize("is_connection_closed", [True, False])
def test_freeze_is_unknown_if_the_node_accepts_it_and_never_replies(cluster, is_connection_closed):
    cluster.create(1)
    cluster.run("down", "--force")
    with socket.create_server(str(cluster.get_socket(0)), family=socket.AF_UNIX) as listener:
        freeze = cluster.start("freeze", "--json", "--deadline", "3s")
        while True:  # The command connects again if the reply to its ping is late.
            with listener.accept()[0] as connection:
                try:
                    connection.sendall(connection.recv(4096))  # Any reply answers the ping.
                    if not connection.recv(4096):
                        continue
                except ConnectionError:
                    continue
                if not is_connection_closed:
                    freeze.wait()
                break
    assert (freeze.wait(), json.load(freeze.stdout)["result"]) == (3, "unknown")


def test_import_and_export_preserve_bytes(cluster, tmp_path):
    cluster.create(3)
    for size in (1, 4096, (20 << 20) + 4097):
        contents = random.Random(size).randbytes(size)
        (tmp_path / "input").write_bytes(contents)
        assert cluster.run_json("import", f"region{size}", tmp_path / "input")["size"] == size
        cluster.run("export", f"region{size}", tmp_path / "output")
        assert (tmp_path / "output").read_bytes() == contents
    assert os.fsencode(cluster.run("export", "region1", "/dev/stdout").stdout) == random.Random(1).randbytes(1)


def test_failed_transfer_changes_nothing(cluster, tmp_path):
    cluster.create(1)
    (tmp_path / "empty").touch()
    (tmp_path / "first").write_text("first")
    (tmp_path / "other").write_text("other")
    cluster.run("import", "region", tmp_path / "first")

    assert "is empty" in cluster.run("import", "new", tmp_path / "empty", exit_code=1).stderr
    assert "No such file" in cluster.run("import", "new", tmp_path / "missing", exit_code=1).stderr
    assert "not a regular file" in cluster.run("import", "new", tmp_path, exit_code=1).stderr
    cluster.run("import", "region", tmp_path / "other", exit_code=1)
    cluster.run("export", "missing", tmp_path / "other", exit_code=1)
    cluster.run("export", "region", tmp_path / "missing" / "output", exit_code=1)

    assert [region["name"] for region in cluster.get_status()["regions"]] == ["region"]
    assert cluster.run("export", "region", "/dev/stdout").stdout == "first"
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {
        "empty": "",
        "first": "first",
        "other": "other",
    }


def test_run_names_a_missing_program(cluster):
    cluster.create(1)
    result = cluster.run("run", "--name", "job", "--tasks", 1, "--", "no-such-program", "--json", exit_code=1)
    assert (result.stdout, "'no-such-program' is not found in PATH" in result.stderr) == ("", True)


def test_progress_names_the_condition_that_blocks_a_request(cluster):
    cluster.create(4)
    cluster.kill_nodes(3)
    checkpoint = cluster.start("checkpoint", "--deadline", "1m")
    assert any("node 3 is unreachable" in line for line in checkpoint.stderr)


def test_client_of_a_detached_node_is_refused_with_the_cause(cluster):
    cluster.create(2)
    cluster.run("detach", 1)
    client = cluster.start_client(1, *make_workload_command("open"))
    assert "node 1 is detached" in client.communicate()[0]


def test_power_on_fails_if_every_disk_is_empty(cluster):
    cluster.create(2)
    cluster.run("down")
    cluster.wipe_disks(0, 1)
    assert "node 0-1 are all missing or empty" in cluster.run("up", exit_code=1).stderr


def test_up_fails_at_once_without_etcd(cluster, tmp_path):
    environment = {"PATH": str(tmp_path), "FLOE_CLUSTER": str(cluster.directory)}
    result = run_floe("up", "--nodes", 1, exit_code=1, environment=environment)
    assert "etcd is not in PATH" in result.stderr


@pytest.mark.parametrize("option", ["--memory=1kB", "--disk-size=1kB", "--node-timeout=1ms"])
def test_up_refuses_limits_with_which_no_node_can_work(cluster, option):
    assert "is below" in cluster.run("up", "--nodes", 1, option, exit_code=2).stderr
