"""A shutdown and the power-on after it need no operator."""

import json
import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.machines import Machines
from harness.processes import list_group_members, list_live_groups, run_floe, wait_until
from harness.workload import make_workload_command, run_workload

# Moves the disk directory $1 to a file system of its own, leaves $2 bytes of that free, and runs the other arguments.
FULL_DISK_SCRIPT = """
disk=$1; free_size=$2; shift 2
cp -a "$disk" "$disk.copy" && mount -t tmpfs -o size=32m disk "$disk" || exit
cp -a --sparse=never "$disk.copy/." "$disk"
rm -rf "$disk/etcd"
cat /dev/zero > "$disk/.filler"
truncate --size "-$free_size" "$disk/.filler"
exec "$@"
"""
OLD_ETCD_SCRIPT = """#!/bin/sh
[ "$*" = --version ] && echo 'etcd Version: 3.3.15' && exit
echo 'flag provided but not defined: -unsafe-no-fsync' >&2
exit 2
"""


@pytest.fixture
def machines():
    with Machines() as new_machines:
        yield new_machines


def start_nodes(machines, nodes, expected_nodes=None):
    def is_serving():
        status = json.loads(machines.run("--json", "status", node=nodes[-1], exit_code=None).stdout)
        active_nodes = {node["id"] for node in status.get("nodes", []) if node["state"] == "active"}
        return status.get("state") == "running" and active_nodes >= set(expected_nodes or nodes)

    for node in nodes:
        machines.start(node)
    wait_until(is_serving, f"the cluster of nodes {nodes} serves", timeout=90)


def freeze_region_and_cut_power(machines):
    (machines.directory / "input").write_bytes(os.urandom(1 << 20))
    machines.run("import", "data", machines.directory / "input")
    machines.run("freeze")
    machines.cut_power()


def check_region_and_checkpoint(machines, node):
    machines.run("export", "data", machines.directory / "output", node=node)
    assert (machines.directory / "output").read_bytes() == (machines.directory / "input").read_bytes()
    machines.run("checkpoint", node=node)


def edit_configuration(machines, node, pattern, replacement, file_name="node.toml"):
    path = machines.get_directory(node) / file_name
    text, count = re.subn(pattern, replacement, path.read_text())
    assert count > 0
    path.write_text(text)


@pytest.mark.parametrize(
    "script", ['"$@"; echo ended', 'sh -c \'"$@"; true\' - "$@" | cat', 'trap "exit 1" TERM; "$@" & wait']
)
def test_sigterm_to_every_process_keeps_a_job_with_a_wrapper_script(cluster, script):
    cluster.create(3, checkpoint_interval="off")
    program = make_workload_command("dirty", size="3MiB", steps=300, count=8, step_seconds="0.01")
    cluster.run("run", "--name=job", "--tasks=4", "--background", "--", "sh", "-c", script, "-", *program)
    cluster.wait_for_step("job", 5)
    groups = {cluster.get_process_group(node) for node in range(3)}
    for group in groups:
        os.killpg(group, signal.SIGTERM)
    wait_until(lambda: groups.isdisjoint(list_live_groups()), "every process exits")
    cluster.power_on()
    cluster.run("wait", "job")
    assert run_workload(cluster, 0, "verify", slices=4)["versions"] == [2400] * 4


def test_sigterm_to_one_machine_moves_a_task_with_a_wrapper_script(cluster):
    cluster.create(4)
    program = make_workload_command("dirty", size="3MiB", steps=500, count=8, step_seconds="0.01")
    cluster.run("run", "--name=job", "--tasks=4", "--background", "--", "sh", "-c", '"$@"; true', "-", *program)
    cluster.wait_for_step("job", 5)
    group = cluster.get_process_group(3)
    os.killpg(group, signal.SIGTERM)
    wait_until(lambda: group not in list_live_groups(), "every process exits")
    cluster.run("wait", "job")
    assert run_workload(cluster, 0, "verify", slices=4)["versions"] == [4000] * 4


def test_systemd_waits_longer_than_a_stop_can_take(machines):
    machines.initialize(1, deadline="30m")
    unit = (machines.get_directory(0) / "floe.service").read_text()
    assert int(re.search(r"TimeoutStopSec=(\d+)min", unit)[1]) > 2 * 4
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.settimeout(60)
        systemd.bind(str(machines.directory / "notify"))
        machines.start(0, NOTIFY_SOCKET=systemd.getsockname())
        assert b"READY=1" in systemd.recv(1024)
        machines.send_signal(0, signal.SIGTERM)
        assert int(re.search(rb"EXTEND_TIMEOUT_USEC=(\d+)", systemd.recv(1024))[1]) > 2 * 30 * 60e6


@pytest.mark.parametrize("mains_count, laptop_count", [(3, 3), (5, 6)])
def test_absent_laptops_do_not_block_the_power_on_and_rejoin_later(machines, mains_count, laptop_count):
    nodes = range(mains_count + laptop_count)
    machines.initialize(len(nodes), node_timeout="5s")
    for node in nodes[mains_count:]:
        edit_configuration(machines, node, r"battery = false", "battery = true")
    start_nodes(machines, nodes)
    freeze_region_and_cut_power(machines)
    start_nodes(machines, nodes[:mains_count])
    check_region_and_checkpoint(machines, 0)
    start_nodes(machines, nodes[mains_count:], expected_nodes=nodes)


@pytest.mark.parametrize("free_size", ["0", "32K", "1M"])
@pytest.mark.parametrize("node_count", [3, 5])
def test_a_full_disk_on_node_0_does_not_block_the_power_on(machines, monkeypatch, node_count, free_size):
    nodes = range(node_count)
    machines.initialize(node_count, node_timeout="5s")
    start_nodes(machines, nodes)
    freeze_region_and_cut_power(machines)
    disk = str(machines.get_directory(0) / "disk")
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", FULL_DISK_SCRIPT, "-", disk, free_size]
    monkeypatch.setattr(machines, "get_command_prefix", lambda node: prefix if node == 0 else [])
    start_nodes(machines, nodes, expected_nodes=nodes[1:])
    check_region_and_checkpoint(machines, 1)


@pytest.mark.parametrize("renumbered_nodes", [[0], [1, 2], [0, 1, 2]])
def test_renumbered_machines_power_on_with_their_old_certificates(machines, renumbered_nodes):
    machines.initialize(3)
    start_nodes(machines, range(3))
    freeze_region_and_cut_power(machines)
    for node in renumbered_nodes:
        for file_name, changed_nodes in (("node.toml", [node]), ("seeds.toml", renumbered_nodes)):
            for changed_node in changed_nodes:
                old_host, new_host = machines.get_host(changed_node), machines.get_host(changed_node + 100)
                edit_configuration(machines, node, f"{old_host}:", f"{new_host}:", file_name)
    start_nodes(machines, range(3))
    check_region_and_checkpoint(machines, 0)


@pytest.mark.parametrize("has_group_leader", [True, False])
def test_a_process_that_reuses_the_id_in_a_pid_file_is_no_node_and_is_not_killed(cluster, has_group_leader):
    cluster.create(3)
    cluster.run("freeze")
    cluster.cut_power()
    environment = {**os.environ, "FLOE_SOCKET": str(cluster.get_socket(0))}  # As `floe up` tells users to export it.
    command = ["sh", "-c", "exec cat" if has_group_leader else "exec 3<&0; cat <&3 &"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment, start_new_session=True) as shell:
        (cluster.get_node_directory(0) / "pid").write_text(f"{shell.pid}\n")
        cluster.power_on()
        assert shell.pid in list_live_groups()


def test_doctor_and_up_name_an_etcd_that_is_too_old(cluster, tmp_path):
    (tmp_path / "etcd").write_text(OLD_ETCD_SCRIPT)
    (tmp_path / "etcd").chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    for arguments in (["doctor"], ["up", "--nodes=1", "--timeout=20s"]):
        result = run_floe("--cluster", cluster.directory, *arguments, environment=environment, exit_code=1)
        assert re.search(r"version 3\.3\.15, cannot run.*-unsafe-no-fsync", result.stdout + result.stderr)


def test_etcd_gets_its_revocation_lists_in_der(cluster):
    cluster.create(1)
    members = list_group_members(cluster.get_process_group(0))
    commands = [Path(f"/proc/{member}/cmdline").read_text() for member in members]
    paths = re.findall(r"-crl-file=([^\0]+)", "".join(commands))
    assert len(paths) == 2
    for path in paths:
        assert Path(path).read_bytes().startswith(b"\x30")  # An ASN.1 sequence, where PEM has dashes.
