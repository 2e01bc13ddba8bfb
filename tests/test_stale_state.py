"""Stopped clients, paused nodes and old disks must not make Floe serve or report a state that has been replaced."""

import os
import shutil
import signal

import pytest

from harness.processes import wait_until
from harness.workload import run_workload, start_workload


def pause_majority(cluster):
    cluster.create(3, node_timeout="3s")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    cluster.run("checkpoint")
    cluster.pause_nodes(1, 2)


def save_two_cuts(cluster, backup_directory):
    """Leaves the cluster off, with a count of 10 on the disks of nodes 0 and 1, and of 15 on that of node 2."""
    cluster.create(3, node_timeout="2s")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    cluster.run("down")
    for node in (0, 1):
        ignore = shutil.ignore_patterns("socket", "etcd")
        shutil.copytree(cluster.get_node_directory(node), backup_directory / str(node), ignore=ignore)
    cluster.power_on()
    run_workload(cluster, 0, "increment", count=5)
    cluster.run("down")
    cluster.wipe_disks(0, 1)
    for node in (0, 1):
        shutil.copytree(backup_directory / str(node) / "disk", cluster.get_disk_directory(node))


def start_old_disks(cluster, expected_reason="the disks of node 2"):
    """Starts nodes 0 and 1, and returns the status once they serve or wait for a disk."""

    def get_decided_status():
        status = cluster.run_json("status", exit_code=None)
        is_waiting = expected_reason in status.get("reason", "")  # Until node 1 is up, it is named too.
        return status if status.get("state") == "running" or is_waiting else None

    for node in (0, 1):
        cluster.start("node", "--config", cluster.get_node_directory(node) / "node.toml")
    return wait_until(get_decided_status, "the power-on has decided")


def test_client_that_is_stopped_across_a_power_on_cannot_use_the_ended_generation(cluster):
    cluster.create(3)
    cluster.run("checkpoint")
    clients = [start_workload(cluster, index % 3, "increment", size="4KiB", region=f"r{index}") for index in range(6)]
    for client in clients:
        client.wait_for_count(1000)
        client.process.send_signal(signal.SIGSTOP)
        os.waitpid(client.process.pid, os.WUNTRACED)
    counts = [client.get_count() for client in clients]
    cluster.cut_power()
    cluster.power_on()
    for client, count in zip(clients, counts):
        client.process.send_signal(signal.SIGCONT)
        client.wait(exit_code=-signal.SIGBUS)
        assert client.get_count() <= count + 1  # One increment may have preceded the stop.


def test_node_without_a_leader_does_not_call_its_freeze_safe(cluster):
    cluster.create(3)
    cluster.run("freeze")
    cluster.kill_nodes(0, 1)
    assert cluster.run("status").stdout.startswith("UNKNOWN")
    assert not cluster.get_status()["protected"]


def test_restore_without_a_silent_majority_of_the_controllers_needs_confirmation(cluster):
    pause_majority(cluster)
    assert "--powered-off" in cluster.run("restore", "--without", "1,2", exit_code=1).stderr
    cluster.run("restore", "--without", "1,2", "--powered-off")
    cluster.kill_nodes(1, 2)
    assert run_workload(cluster, 0, "read-counter")["value"] == 10


def test_a_crashed_controller_counts_towards_a_silent_majority(cluster):
    pause_majority(cluster)
    cluster.kill_nodes(1)  # It is known to be stopped, but could restart.
    assert "--powered-off" in cluster.run("restore", "--without", "1,2", exit_code=1).stderr


def test_restore_without_a_majority_whose_processes_are_gone_needs_no_confirmation(cluster):
    pause_majority(cluster)
    cluster.kill_nodes(1, 2)
    cluster.run("restore", "--without", "1,2")
    assert run_workload(cluster, 0, "read-counter")["value"] == 10


def test_old_disks_restore_an_earlier_cut_only_if_the_operator_omits_the_newer_disk(cluster, tmp_path):
    save_two_cuts(cluster, tmp_path)
    assert "waiting for the disks of node 2" in start_old_disks(cluster)["reason"]
    cluster.run("restore", "--without", 2)
    assert run_workload(cluster, 0, "read-counter")["value"] == 10


@pytest.mark.parametrize("is_member_file_lost", [False, True])
def test_majority_from_a_backup_waits_for_the_node_with_the_last_cut(cluster, tmp_path, is_member_file_lost):
    save_two_cuts(cluster, tmp_path)
    for node in (0, 1):
        shutil.copy(tmp_path / str(node) / "members.json", cluster.get_node_directory(node))
        if is_member_file_lost:
            (cluster.get_node_directory(node) / "members.json").unlink()
    assert "nodes 0, 1 were copied" in start_old_disks(cluster, "nodes 0, 1 were copied").get("reason", "")
    cluster.start("node", "--config", cluster.get_node_directory(2) / "node.toml")
    wait_until(lambda: cluster.run_json("status", exit_code=None).get("state") == "running", "the cluster runs")
    assert run_workload(cluster, 0, "read-counter")["value"] == 15


@pytest.mark.parametrize("options", [{}, {"without": 2}], ids=["all nodes", "without one"])
def test_copy_of_a_whole_cluster_powers_on(cluster, tmp_path, options):
    cluster.create(3, node_timeout="2s")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    cluster.run("down")
    shutil.copytree(cluster.directory, tmp_path / "copy")
    shutil.rmtree(cluster.directory)
    shutil.copytree(tmp_path / "copy", cluster.directory)
    cluster.power_on(**options)
    assert run_workload(cluster, 0, "read-counter")["value"] == 10
