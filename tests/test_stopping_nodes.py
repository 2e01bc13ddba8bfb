"""Commands and signals that end nodes lose no acknowledged write."""

import json
import os
import signal
import time

import pytest

from harness.membership import list_nodes
from harness.processes import find_processes_using, list_live_groups, run_floe, wait_until
from harness.workload import run_workload, start_workload_job


def terminate_node(cluster, node):
    group = cluster.get_process_group(node)
    os.kill(group, signal.SIGTERM)
    wait_until(lambda: group not in list_live_groups(), f"node {node} exits")


def test_down_loses_no_write_of_a_cluster_whose_directory_was_renamed(cluster):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 1, "dirty", size="1MiB", count=256)
    renamed_directory = cluster.directory.rename(f"{cluster.directory}-renamed")

    def get_unprotected_reason(directory):
        return json.loads(run_floe("--cluster", directory, "--json", "status").stdout)["unprotected_reason"]

    try:
        wait_until(lambda: "was moved" in get_unprotected_reason(renamed_directory), "the nodes see the move")
        assert "deleted or moved" in run_floe("--cluster", renamed_directory, "down", exit_code=1).stdout
    finally:
        renamed_directory.rename(cluster.directory)
    assert list_nodes(cluster, "active") == [0, 1, 2]
    wait_until(lambda: "was moved" not in get_unprotected_reason(cluster.directory), "the disks are back")
    cluster.run("down")
    assert find_processes_using(cluster.directory) == []
    cluster.power_on()
    assert run_workload(cluster, 0, "verify")["versions"] == [256]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_up_keeps_the_writes_of_a_node_that_already_serves(cluster, signal_number):
    cluster.create(5, checkpoint_interval="off")
    cluster.run("detach", 3)
    cluster.run("revoke", 4)  # It cannot join, so `floe up` keeps waiting.
    up = cluster.start("up", "--node", "3-4")
    wait_until(lambda: 3 in list_nodes(cluster, "active"), "node 3 joins")
    run_workload(cluster, 3, "dirty", size="1MiB", count=256)
    groups = {cluster.get_process_group(node) for node in (3, 4)}
    up.send_signal(signal_number)
    assert up.wait(120) != 0
    wait_until(lambda: groups.isdisjoint(list_live_groups()), "nodes 3 and 4 exit")
    cluster.run("freeze", "--deadline", "30s")
    assert run_workload(cluster, 0, "verify")["versions"] == [256]


def test_job_survives_the_sighup_of_a_login_session_that_ends(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_workload_job(cluster, "job", 3, "dirty", size="3MiB", steps=300, count=8, step_seconds="0.01")
    cluster.wait_for_step("job", 5)
    groups = {cluster.get_process_group(node) for node in range(3)}
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        for group in groups:
            os.killpg(group, signal_number)
    wait_until(lambda: groups.isdisjoint(list_live_groups()), "every process exits")
    cluster.power_on()
    cluster.run("wait", "job")
    assert run_workload(cluster, 0, "verify", slices=3)["versions"] == [2400] * 3


def test_detach_does_not_leave_the_cuts_on_a_lost_disk_alone(cluster):
    cluster.create(3)
    run_workload(cluster, 0, "dirty", size="1MiB", count=256)
    cluster.run("checkpoint")
    cluster.get_disk_directory(0).rename(cluster.directory / "moved")
    assert "not durable, of node 0" in cluster.run("detach", "1,2", exit_code=1).stdout
    assert len(list_nodes(cluster, "active")) == 2


@pytest.mark.parametrize("nodes", ["0-3", "1-3"])
def test_refused_restart_leaves_every_node_active(cluster, nodes):
    cluster.create(4)
    cluster.run("checkpoint")
    cluster.run("up", "--node", 0, "--disk-size", "16MiB")  # Too small to hold the region alone.
    run_workload(cluster, 1, "dirty", size="12MiB", count=3072)
    assert "cannot be restarted" in cluster.run("up", "--node", nodes, exit_code=1).stderr
    assert list_nodes(cluster, "active") == [0, 1, 2, 3]


def test_interrupted_restart_leaves_every_node_active(cluster):
    cluster.create(4)
    run_workload(cluster, 0, "dirty", size="1MiB", count=256)
    cluster.run("checkpoint")
    cluster.run("up", "--node", "1-3", "--timeout", "50ms", exit_code=1)
    wait_until(lambda: list_nodes(cluster, "active") == [0, 1, 2, 3], "every node is active")


def test_sigint_during_the_detach_of_a_restart_leaves_every_node_active(cluster):
    cluster.create(5, node_timeout="2m")
    run_workload(cluster, 0, "dirty", size="1MiB", count=256)
    cluster.pause_nodes(1)  # The detach waits for it.
    up = cluster.start("up", "--node", "3-4")
    wait_until(lambda: list_nodes(cluster, "leaving") == [3, 4], "nodes 3 and 4 are leaving")
    up.send_signal(signal.SIGINT)
    cluster.resume_nodes(1)
    assert up.wait(120) == 1
    wait_until(lambda: list_nodes(cluster, "active") == [0, 1, 2, 3, 4], "every node is active")


def test_restart_of_an_idle_node_of_three_leaves_a_long_step_running(cluster):
    cluster.create(3, deadline="6s", checkpoint_interval="off")
    start_workload_job(cluster, "job", 1, "dirty", "--on=0", size="4KiB", count=1, steps=2, step_seconds=600)
    wait_until(lambda: cluster.get_status()["nodes"][0]["task_count"], "the task runs")
    terminate_node(cluster, 2)
    assert cluster.run_json("up", "--node", 2)["state"] == "running"
    assert cluster.get_job("job")["state"] == "running"


@pytest.mark.parametrize("node_count", [2, 3])
def test_down_ends_a_frozen_cluster_whose_controllers_have_exited(cluster, node_count):
    cluster.create(node_count, deadline="20s")
    run_workload(cluster, 1, "dirty", size="1MiB", count=256)
    for node in range(node_count - 1):
        terminate_node(cluster, node)
    assert cluster.run_json("down")["result"] == "completed"
    cluster.power_on()
    assert run_workload(cluster, 0, "verify")["versions"] == [256]


def test_down_without_a_leader_counts_a_wiped_disk(cluster):
    cluster.create(3, deadline="20s")
    for node in (0, 1):
        terminate_node(cluster, node)
    cluster.wipe_disks(0)
    assert cluster.run_json("down")["redundancy"] == 1


def freeze_and_terminate_most_controllers(cluster, node_count):
    cluster.create(node_count, deadline="10s")
    run_workload(cluster, node_count - 1, "dirty", size="1MiB", count=256)
    cluster.run("freeze")
    controllers = [node["id"] for node in cluster.get_status()["nodes"] if node["controller"]]
    nodes = controllers[: len(controllers) // 2 + 1]
    for node in nodes:
        terminate_node(cluster, node)
    return nodes


@pytest.mark.parametrize("node_count", [3, 6])
def test_down_ends_an_operator_freeze_whose_controllers_have_exited(cluster, node_count):
    freeze_and_terminate_most_controllers(cluster, node_count)
    cluster.run("down")
    assert find_processes_using(cluster.directory) == []
    cluster.power_on()
    assert run_workload(cluster, 0, "verify")["versions"] == [256]


def test_down_without_a_leader_refuses_an_unreadable_freeze(cluster):
    cluster.wipe_disks(*freeze_and_terminate_most_controllers(cluster, 6))
    assert "the cluster keeps running" in cluster.run("down", exit_code=1).stderr
    assert cluster.get_process_group(5) in list_live_groups()


def test_down_beside_a_dead_node_refuses_an_unreadable_freeze(cluster):
    cluster.create(6, deadline="15s", checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="4MiB")
    cluster.run("freeze")
    cluster.kill_nodes(2)
    for node in (3, 4, 5):
        for path in cluster.get_disk_directory(node).rglob("fragments-*.data"):
            path.unlink()
    wait_until(lambda: cluster.run("freeze", exit_code=None).returncode != 0, "the loss is noticed", timeout=60)
    cluster.run("down", exit_code=1)


def test_halt_waits_for_its_timeout_if_the_directory_is_inaccessible(tmp_path):
    (tmp_path / "loop").symlink_to("loop")  # Unlike a lack of permission, this also stops root.
    start_time = time.monotonic()
    run_floe("wait-safe", "--cluster", tmp_path / "loop", "--halt", "--timeout", "2s", exit_code=1)
    assert time.monotonic() - start_time >= 2
