"""Snapshots and exports whose node leaves the cluster."""

import os

from harness.battery import wait_for_node_states
from harness.workload import run_workload


def test_snapshot_that_a_restore_has_ended_reports_the_rollback(cluster, run_script):
    cluster.create(1)
    run_workload(cluster, 0, "fill", region="data", size="4KiB")
    cluster.run("checkpoint")
    run_script("""
        with floe.open_snapshot("data") as snapshot:
            run_floe("restore")
            with pytest.raises(floe.RolledBackError):
                snapshot.read()
    """, cluster)


def test_snapshot_outlasts_a_drop_of_its_node(cluster, installation):
    cluster.create(4, node_timeout="3s")
    run_workload(cluster, 0, "fill", region="data", size="4KiB")
    cluster.run("checkpoint")
    script = "import floe; snapshot = floe.open_snapshot('data'); print('open', flush=True); input(); snapshot.read()"
    environment = ("env", "PATH=" + installation.environment["PATH"])
    reader = cluster.start_client(3, *environment, installation.python, "-c", script)
    assert reader.stdout.readline() == "open\n"
    cluster.pause_nodes(3)
    wait_for_node_states(cluster, [3], "detached")
    cluster.resume_nodes(3)
    wait_for_node_states(cluster, [3], "active")
    errors = reader.communicate("\n", timeout=60)[1]
    assert reader.returncode == 0, errors


def test_export_outlasts_a_detach_of_its_node(cluster, tmp_path):
    cluster.create(4)
    run_workload(cluster, 1, "fill", region="data", size="128MiB", page_count=16)
    os.mkfifo(tmp_path / "pipe")
    export = cluster.start("export", "data", tmp_path / "pipe")
    with open(tmp_path / "pipe", "rb") as pipe:
        size = len(pipe.read(1))
        cluster.run("detach", 0)
        size += len(pipe.read())
    assert (export.wait(60), size) == (0, 128 << 20), export.stderr.read()
