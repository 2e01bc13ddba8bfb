"""Disks that fail, or lose their files, while their nodes run."""

import fcntl
import os
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from harness import get_build_directory, get_program, wait_until
from harness.workload import run_workload
from test_disk_faults import check_region, corrupt_running_disks, import_region
from test_task_files import start_shell_job

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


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


def kill_etcd_member(cluster, node):
    """Kills the children of `node`, which must run no task."""
    process_id = cluster.get_process_group(node)
    for child_id in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split():
        os.kill(int(child_id), signal.SIGKILL)


def test_node_answers_while_its_new_etcd_member_waits_for_a_hung_disk(cluster, monkeypatch):
    create_with_preload(cluster, monkeypatch, "hanging_sync", node_count=5)
    import_region(cluster, "data")
    node = (cluster.get_status()["leader"] + 1) % 5
    trigger = cluster.get_node_directory(node) / "hang-mkdir"
    trigger.touch()
    try:
        kill_etcd_member(cluster, node)
        wait_until(trigger.with_name("mkdir-blocked").exists, "the node prepares a new etcd member")
        cluster.run("freeze", "--alarm")
        assert "dropped" not in cluster.run("status").stdout
    finally:
        trigger.unlink()


def test_writer_whose_log_is_blocked_completes_a_freeze(cluster):
    cluster.create(3, checkpoint_interval="off")
    cluster.run("detach", 2)
    cluster.kill_nodes(2)
    node = cluster.start("node", "--config", cluster.get_node_directory(2) / "node.toml")
    wait_until(lambda: cluster.get_status()["nodes"][2]["state"] == "active", "node 2 has rejoined")
    run_workload(cluster, 2, "fill", size="1MiB")
    with open(os.open(f"/proc/{node.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as log_pipe:
        while log_pipe.write(b"\n"):
            pass
    node.send_signal(signal.SIGHUP)  # Logs the reloaded rates.
    assert cluster.run_json("freeze", "--alarm", "--deadline=20s", exit_code=None)["result"] == "completed"
    assert any("reloaded the rates" in line for line in node.stderr)


def create_with_dedicated_disk(cluster, tmp_path, node_count, node):
    """Puts the disk directory of `node` on an ext4 image, and preloads failing_sync."""
    cluster.create(node_count, deadline="20s", checkpoint_interval="off")
    cluster.run("down")
    image, disk_directory = tmp_path / "image", cluster.get_disk_directory(node)
    script = 'mkfs.ext4 -qF -d "$1" "$0" 2G && mount -o loop "$0" "$1" && shift && exec "$@"'
    # The mount ends with the last process of its namespace.
    command_prefix = ["unshare", "--mount", "sh", "-c", script]
    if subprocess.run([*command_prefix, tmp_path / "probe", disk_directory, "true"], check=False).returncode != 0:
        pytest.skip("needs a loop device")
    preload = f"LD_PRELOAD={get_build_directory()}/lib/libfailing_sync.so"
    command = ["env", preload, get_program("floe"), "up", "--cluster", cluster.directory]
    subprocess.run([*command_prefix, image, disk_directory, *command], check=True)
    return disk_directory


def test_host_of_a_task_is_detached_after_its_dedicated_disk_fails(cluster, tmp_path):
    disk_directory = create_with_dedicated_disk(cluster, tmp_path, node_count=4, node=3)
    start_shell_job(cluster, "", node=3)
    (cluster.get_node_directory(3) / "fail-syncs").touch()
    import_region(cluster, "data")
    assert f"{disk_directory}/" not in cluster.run_json("checkpoint")["unsynced_files"]
    cluster.run("detach", 3, "--deadline=50s")


def test_freeze_completes_without_the_disk_of_the_only_controller(cluster, tmp_path):
    disk_directory = create_with_dedicated_disk(cluster, tmp_path, node_count=2, node=0)
    import_region(cluster, "data")
    with open(f"/proc/{cluster.get_process_group(0)}/root{disk_directory}/shutdown", "wb") as file:
        fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    assert cluster.run_json("freeze", "--alarm", exit_code=None)["result"] == "completed"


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


def test_write_continues_without_the_disk_of_the_only_controller(cluster, monkeypatch, tmp_path):
    create_with_preload(cluster, monkeypatch, "hanging_sync", node_count=2)
    (cluster.get_node_directory(cluster.get_status()["leader"]) / "hang-syncs").touch()
    (tmp_path / "input").write_bytes(b"page")
    assert cluster.start("import", "data", tmp_path / "input").wait(timeout=35) == 0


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
