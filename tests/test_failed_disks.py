"""Disks that fail, or lose their files, while their nodes run."""

import pytest

from harness import get_build_directory, wait_until
from test_disk_faults import check_region, corrupt_running_disks, import_region


def create_with_preload(cluster, monkeypatch, library_name, node_count=3):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / f"lib/lib{library_name}.so"))
        cluster.create(node_count, checkpoint_interval="off", deadline="20s")


def test_freeze_completes_without_one_failed_disk_of_three(cluster, monkeypatch):
    create_with_preload(cluster, monkeypatch, "failing_sync")
    (cluster.get_node_directory(2) / "fail-syncs").touch()
    import_region(cluster, "data")
    assert cluster.run_json("freeze", "--alarm")["redundancy"] == 1
    cluster.run("thaw")
    assert "the disk of node 2 has failed" in cluster.get_status()["unprotected_reason"]
    cluster.cut_power()
    cluster.power_on()
    check_region(cluster, "data")


def test_one_failed_directory_sync_does_not_disable_the_disk(cluster, monkeypatch):
    create_with_preload(cluster, monkeypatch, "failing_directory_sync")
    trigger = cluster.get_node_directory(2) / "fail-next-sync"
    trigger.touch()
    import_region(cluster, "data")
    wait_until(lambda: cluster.run_json("checkpoint")["redundancy"] == 2, "a cut is on all three disks")
    assert not trigger.exists()


def create_with_checkpoint(cluster):
    cluster.create(3, checkpoint_interval="off")
    import_region(cluster, "data")
    cluster.run("checkpoint")


def test_moved_fragment_files_count_as_lost_until_they_are_back(cluster):
    create_with_checkpoint(cluster)
    paths = list(cluster.get_disk_directory(1).glob("fragments-*"))
    for path in paths:
        path.rename(cluster.directory / path.name)
    wait_until(lambda: cluster.get_status()["redundancy"] == 1, "the disk of node 1 counts as lost")
    assert cluster.run_json("verify")["redundancy"] == 1
    for path in paths:
        (cluster.directory / path.name).rename(path)
    wait_until(lambda: cluster.get_status()["redundancy"] == 2, "the disk of node 1 counts again")


@pytest.mark.parametrize("command", ["verify", "down"])
def test_cut_that_needs_deleted_files_is_refused(cluster, command):
    create_with_checkpoint(cluster)
    for path in cluster.directory.glob("node*/disk/fragments-*"):
        path.unlink()
    wait_until(lambda: cluster.get_status()["redundancy"] == 0, "the leader learns of the deletion")
    assert "deleted or moved" in cluster.run(command, exit_code=1).stdout
    assert cluster.get_status()["state"] == "running"
    check_region(cluster, "data")


@pytest.mark.xfail(reason="H20: a first write stalls while the disks of most controllers have failed", strict=False)
def test_write_continues_without_the_disk_of_the_only_controller(cluster, monkeypatch, tmp_path):
    create_with_preload(cluster, monkeypatch, "hanging_sync", node_count=2)
    (cluster.get_node_directory(cluster.get_status()["leader"]) / "hang-syncs").touch()
    (tmp_path / "input").write_bytes(b"page")
    assert cluster.start("import", "data", tmp_path / "input").wait(timeout=20) == 0


@pytest.mark.xfail(reason="L67: a restore only counts disks if its cut needs a dropped node that answers", strict=False)
def test_restore_checks_the_disk_of_a_dropped_node(cluster):
    cluster.create(2, checkpoint_interval="off", node_timeout="3s")
    import_region(cluster, "data")
    cluster.run("checkpoint")
    cluster.set_rates(0, disk_rate="1MB/s")  # The rebuild outlasts the corruption.
    cluster.pause_nodes(1)
    wait_until(lambda: "dropped" in cluster.run("status").stdout, "node 1 is dropped")
    corrupt_running_disks(cluster, [0])
    cluster.run("detach", 1, "--deadline", "1s", exit_code=1)  # It then answers, but does not rejoin.
    corrupt_running_disks(cluster, [1])
    cluster.set_rates(0, disk_rate="100MB/s")
    assert cluster.run("restore", "--yes", exit_code=None, timeout=25).stderr.endswith("nothing was discarded\n")
