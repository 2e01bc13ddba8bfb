"""Once a machine has been told that it may halt, no thaw or restore admits a write."""

import os
import signal
import subprocess
import time

import pytest

from harness.cluster import LocalCluster
from harness.processes import get_program, list_live_groups, wait_until
from harness.workload import run_workload, start_workload


def run_wait_safe(cluster: LocalCluster, node: int, *options: str) -> None:
    environment = {**os.environ, "FLOE_SOCKET": str(cluster.get_socket(node))}
    subprocess.run([get_program("floe"), "wait-safe", "--timeout=1m", *options], env=environment, check=True)


def start_writer(cluster: LocalCluster, node: int):
    writer = start_workload(cluster, node, "dirty", size="1MiB")
    writer.wait_for_count(300)
    return writer


def assert_power_on_has_every_write(cluster: LocalCluster, writer) -> None:
    writer.process.kill()
    writer.process.wait()
    cluster.power_on()
    # The writer counts a write after making it.
    assert run_workload(cluster, 0, "verify")["versions"][0] - writer.get_count() in (0, 1)


@pytest.mark.parametrize("delay_seconds", [0.005, 0.02, 0.04])
def test_thaws_that_race_down_lose_no_write(cluster, delay_seconds):
    cluster.create(4, checkpoint_interval="off")
    writer = start_writer(cluster, 1)
    down = cluster.start("down")
    thaws = []
    while down.poll() is None and len(thaws) < 12:
        time.sleep(delay_seconds)
        thaws.append(cluster.start("thaw"))
    assert down.wait(120) == 0, down.communicate()
    for thaw in thaws:
        thaw.wait(120)
    assert_power_on_has_every_write(cluster, writer)


def test_thaws_that_race_sigterm_lose_no_write(cluster):
    cluster.create(4, checkpoint_interval="off")
    writer = start_writer(cluster, 1)
    groups = {cluster.get_process_group(node) for node in range(4)}
    for group in groups:
        os.kill(group, signal.SIGTERM)
    thaws = []
    for _ in range(12):
        time.sleep(0.02)
        thaws.append(cluster.start("thaw"))
    wait_until(lambda: groups.isdisjoint(list_live_groups()), "every node exits")
    for thaw in thaws:
        thaw.wait(120)
    assert_power_on_has_every_write(cluster, writer)


@pytest.mark.parametrize("command", ["thaw", "restore"])
def test_a_halt_permit_refuses_the_command_until_it_is_cancelled(cluster, command):
    cluster.create(3, checkpoint_interval="off")
    cluster.run("freeze")
    run_wait_safe(cluster, 2, "--halt")
    assert "node 2 may halt" in cluster.run(command, exit_code=1).stderr
    assert cluster.get_status()["state"] == "frozen"
    run_wait_safe(cluster, 1)
    run_wait_safe(cluster, 2, "--cancel")
    cluster.run(command)
    assert cluster.get_status()["state"] == "running"
    cluster.run("wait-safe", "--timeout=100ms", exit_code=1)


def test_a_halt_permit_outlasts_the_leader_and_ends_with_a_restart(cluster):
    leader = cluster.create(5, checkpoint_interval="off")["leader"]
    halting_node = (leader + 1) % 5
    run_workload(cluster, halting_node, "dirty", size="1MiB", count=256)
    cluster.run("freeze")
    run_wait_safe(cluster, halting_node, "--halt")
    cluster.pause_nodes(leader)
    wait_until(lambda: cluster.get_status()["leader"] not in (leader, None), "another node leads")
    cluster.resume_nodes(leader)
    assert f"node {halting_node} may halt" in cluster.run("thaw", exit_code=1).stderr
    cluster.kill_nodes(halting_node)
    cluster.run("up", "--node", halting_node)
    cluster.run("thaw")
    assert run_workload(cluster, 0, "verify")["versions"] == [256]
