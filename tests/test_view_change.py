"""Nodes die during a detach, or after their writes have reached the disks. The alarm's freeze must complete."""

import time

import pytest

from harness.processes import wait_until
from harness.workload import run_workload

OPTIONS = {"node_timeout": "10m", "deadline": "60s", "checkpoint_interval": "off"}


def freeze_and_verify(cluster, wiped_nodes):
    assert cluster.run_json("freeze", "--alarm")["result"] == "completed"
    cluster.cut_power()
    cluster.wipe_disks(*wiped_nodes)
    cluster.power_on()
    run_workload(cluster, 0, "verify", seed=2)


def start_with_unsaved_writes(cluster, writer):
    cluster.create(7, **OPTIONS)
    run_workload(cluster, 1, "fill", size="16MiB", seed=1)
    cluster.run("checkpoint")
    run_workload(cluster, writer, "fill", size="16MiB", seed=2)


def test_idle_home_dies_during_the_stop_of_a_detach(cluster):
    start_with_unsaved_writes(cluster, 6)
    detach = cluster.start("detach", 6)
    leader_log = cluster.get_node_directory(0) / "log"
    deadline = time.monotonic() + 60
    while "stopped the nodes to change the view" not in leader_log.read_text():
        assert time.monotonic() < deadline
    cluster.kill_nodes(5)
    freeze_and_verify(cluster, [5, 6])
    detach.kill()
    detach.wait()


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes"])
def test_writer_fails_after_its_pages_were_written_back(cluster, fault, tmp_path):
    start_with_unsaved_writes(cluster, 6)
    cluster.run("export", "workload", tmp_path / "image")  # It writes the dirty pages back, but is no cut.
    wait_until(lambda: "published the manifests of node 6" in cluster.format_logs(1000), "the writer is idle")
    getattr(cluster, fault)(6)
    freeze_and_verify(cluster, [6])
