"""Faults of a disk that no operation of the node reports by an error."""

import json
import os
import signal
import subprocess

from harness import get_build_directory, wait_until
from harness.membership import list_nodes
from harness.processes import run_floe
from harness.workload import run_workload
from test_failed_disks import create_with_dedicated_disk


def test_status_names_an_idle_disk_that_has_become_read_only(cluster, tmp_path):
    disk_directory = create_with_dedicated_disk(cluster, tmp_path, node_count=4, node=3)
    prefix = ["nsenter", "--mount", f"--target={cluster.get_process_group(3)}"]
    subprocess.run([*prefix, "mount", "-o", "remount,abort,errors=remount-ro", disk_directory], check=True)
    wait_until(lambda: "node 3 has failed" in cluster.get_status()["unprotected_reason"], "node 3 reports it", 20)


def test_node_exits_while_its_disk_hangs(cluster, monkeypatch):
    cluster.create(4, checkpoint_interval="off")
    cluster.run("detach", 3)
    cluster.kill_nodes(3)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/libhanging_sync.so"))
        node = cluster.start("node", "--config", cluster.get_node_directory(3) / "node.toml")
    wait_until(lambda: 3 in list_nodes(cluster, "active"), "node 3 has rejoined")
    (cluster.get_node_directory(3) / "hang-syncs").touch()
    cluster.run("freeze")
    os.kill(node.pid, signal.SIGTERM)
    assert node.wait(timeout=30) == 0


def test_writer_with_a_hung_disk_saves_its_memory_after_the_others_restart(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/libhanging_sync.so"))
        cluster.create(4, checkpoint_interval="off")
    run_workload(cluster, 3, "increment", size="4KiB", count=10)
    cluster.run("checkpoint")
    run_workload(cluster, 3, "increment", count=5)
    (cluster.get_node_directory(3) / "hang-syncs").touch()
    cluster.kill_nodes(0, 1, 2)
    for node in range(3):
        cluster.start("node", "--config", cluster.get_node_directory(node) / "node.toml")
    freeze = run_floe("--cluster", cluster.get_node_directory(3), "--json", "freeze", "--alarm", "--deadline=60s")
    assert json.loads(freeze.stdout)["result"] == "completed"
    assert run_workload(cluster, 3, "read-counter")["value"] == 15
