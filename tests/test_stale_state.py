"""Stopped clients, paused nodes and old disks must not make Floe serve or report a state that has been replaced."""

import os
import shutil
import signal

from harness.processes import wait_until
from harness.workload import run_workload, start_workload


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
    cluster.create(3, node_timeout="3s")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    cluster.run("checkpoint")
    cluster.pause_nodes(1, 2)
    assert "--powered-off" in cluster.run("restore", "--without", "1,2", exit_code=1).stderr
    cluster.run("restore", "--without", "1,2", "--powered-off")
    cluster.kill_nodes(1, 2)
    assert run_workload(cluster, 0, "read-counter")["value"] == 10


def test_old_disks_restore_an_earlier_cut_only_if_the_operator_omits_the_newer_disk(cluster, tmp_path):
    cluster.create(3, node_timeout="2s")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    cluster.run("down")
    for node in (0, 1):
        shutil.copytree(cluster.get_disk_directory(node), tmp_path / str(node))
    cluster.power_on()
    run_workload(cluster, 0, "increment", count=5)
    cluster.run("down")
    cluster.wipe_disks(0, 1, 2)
    for node in (0, 1):
        shutil.copytree(tmp_path / str(node), cluster.get_disk_directory(node))

    power_on = cluster.start("up")
    log = cluster.get_node_directory(0) / "log"
    wait_until(lambda: "waiting for the disks of node 2" in log.read_text() or power_on.poll() == 0, "node 0 decides")
    assert power_on.poll() is None
    power_on.terminate()
    power_on.wait()
    cluster.run("down", "--force", exit_code=None)
    cluster.power_on(without=2)
    assert run_workload(cluster, 0, "read-counter")["value"] == 10
