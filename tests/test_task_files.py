"""Cuts and detaches make the files of tasks durable, and a disk directory must be on a local disk."""

import ctypes
import os
import shlex
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import LocalCluster, get_program, wait_until
from harness.file_server import run_file_server
from harness.namespaces import create_mount_namespace
from harness.workload import make_workload_command, run_workload

SYS_CACHESTAT = 451
WRITE_COMMAND = "head -c 1M /dev/urandom"
TASK_COMMAND = shlex.join(
    map(str, make_workload_command("dirty", size="1MiB", count=1, steps=10**6, step_seconds=0.02))
)


@pytest.fixture
def server(tmp_path, cluster):
    """Ends before `cluster`, whose processes cannot exit while it stalls them."""
    with run_file_server(tmp_path) as file_server:
        yield file_server


def count_unwritten_pages(path):
    whole_file = (ctypes.c_uint64 * 2)()
    counts = (ctypes.c_uint64 * 5)()
    with open(path, "rb") as file:
        assert ctypes.CDLL(None).syscall(SYS_CACHESTAT, file.fileno(), whole_file, counts, 0) == 0
    cached_count, dirty_count, writeback_count = counts[:3]
    assert cached_count > 0
    return dirty_count + writeback_count


def start_shell_job(cluster, script, node=0):
    """Runs `script` and then, in the same process, a task that never finishes."""
    script += f"\nexec {TASK_COMMAND}"
    cluster.run("run", "--name", "job", "--tasks", 1, "--on", node, "--background", "--", "/bin/sh", "-c", script)
    cluster.wait_for_step("job", 2)


def create_beside_server(cluster, server, node_count):
    command = [get_program("floe"), "up", "--cluster", cluster.directory, f"--nodes={node_count}"]
    subprocess.run([*server.command_prefix, *command, "--checkpoint-interval=off"], check=True)


def start_job_on_server(cluster, server, node=0):
    path = server.mount_point / "history"
    # Each cut replaces the process. A write of the next one would wait for a stalled fsync.
    start_shell_job(cluster, f"exec 7>>{shlex.quote(str(path))}; test -s /dev/fd/7 || echo record >&7", node)
    return str(path)


@pytest.mark.parametrize("command", ["checkpoint", "freeze"])
def test_cut_syncs_open_files_and_those_that_children_have_closed(cluster, tmp_path, command):
    cluster.create(2, checkpoint_interval="off")
    writes = f"{WRITE_COMMAND} >&7; {WRITE_COMMAND} >{tmp_path}/closed"
    # The process that follows a checkpoint must not write them again.
    start_shell_job(cluster, f"exec 7>>{tmp_path}/open; test -e {tmp_path}/closed || ({writes})")
    report = cluster.run_json(command)
    assert [count_unwritten_pages(tmp_path / name) for name in ("open", "closed")] == [0, 0]
    assert report["unsynced_files"] == []


def test_former_host_is_dropped_only_if_its_files_are_synced(cluster, tmp_path):
    cluster.create(5, checkpoint_interval="off", node_timeout="5s")
    script = f"{WRITE_COMMAND} >{tmp_path}/result$FLOE_TASK_INDEX"
    cluster.run("run", "--name", "analysis", "--tasks", 5, "--on", "0-4", "--", "/bin/sh", "-c", script)
    os.killpg(cluster.get_process_group(4), signal.SIGSTOP)  # It must not report a sync that follows the count.
    unwritten_page_count = count_unwritten_pages(tmp_path / "result4")
    cluster.kill_nodes(4)

    def is_node_lost():
        status = cluster.get_status()
        return status["nodes"][4]["dropped"] or status["state"] == "degraded"

    wait_until(is_node_lost, "the loss of node 4")
    assert unwritten_page_count == 0 or cluster.get_status()["state"] == "degraded"


@pytest.mark.parametrize("has_sync_ended", [False, True])
def test_cut_names_the_unsynced_files_of_a_dropped_laptop(cluster, server, has_sync_ended):
    cluster.create(3, checkpoint_interval="off", node_timeout="5s")
    command = [get_program("floe"), "up", "--cluster", cluster.directory, "--node=3", "--battery"]
    subprocess.run([*server.command_prefix, *command], check=True)
    start_job_on_server(cluster, server, node=3)
    server.stall_file.touch()
    assert cluster.run_json("checkpoint")["unsynced_files"] != []
    cluster.run("pause", "job")
    if has_sync_ended:
        server.stall_file.unlink()
        cluster.run("detach", 3)
    else:
        os.kill(cluster.get_process_group(3), signal.SIGKILL)
        wait_until(lambda: cluster.get_status()["nodes"][3]["dropped"], "node 3 is dropped")
    assert (f"{server.mount_point}/" in cluster.run_json("checkpoint")["unsynced_files"]) != has_sync_ended
    assert cluster.run_json("checkpoint")["unsynced_files"] == []


def test_cut_syncs_the_files_of_a_finished_job(cluster, tmp_path):
    cluster.create(2, checkpoint_interval="off")
    task = shlex.join(map(str, make_workload_command("fill", size="1MiB", steps=1)))
    script = f"{task} && {WRITE_COMMAND} >{tmp_path}/result"
    cluster.run("run", "--name", "job", "--tasks", 1, "--", "/bin/sh", "-c", script)
    cluster.run("freeze")
    assert count_unwritten_pages(tmp_path / "result") == 0


def test_detach_syncs_the_files_of_the_tasks_that_it_moves(cluster, tmp_path):
    cluster.create(4, checkpoint_interval="off")
    start_shell_job(cluster, f"test -e {tmp_path}/output || {WRITE_COMMAND} >{tmp_path}/output", node=3)
    cluster.run("detach", 3)
    assert count_unwritten_pages(tmp_path / "output") == 0


def test_cut_syncs_a_closed_file_on_a_fuse_server(cluster, server):
    create_beside_server(cluster, server, 1)
    start_shell_job(cluster, f"echo record >> {shlex.quote(str(server.mount_point / 'history'))}")
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    assert server.sync_log.read_text() == "/history\n"


def test_hung_file_server_delays_no_cut_and_its_files_are_named(cluster, server):
    create_beside_server(cluster, server, 2)
    path = start_job_on_server(cluster, server)
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    assert server.sync_log.read_text() == "/history\n"

    server.stall_file.touch()
    for command in ("checkpoint", "freeze"):
        # A cut that waited for a fraction of this deadline would exceed the command's timeout.
        assert cluster.run_json(command, "--deadline=10h")["unsynced_files"] == [f"{server.mount_point}/", path]
    assert path in cluster.run("freeze").stdout
    assert path in cluster.get_status()["unsynced_files"]
    status_text = cluster.run("status").stdout
    assert path in status_text and "lose nothing" not in status_text

    server.stall_file.unlink()
    wait_until(lambda: cluster.get_status()["unsynced_files"] == [], "the status names no file")
    assert server.sync_log.read_text() == "/history\n" * 3


def test_hung_file_server_that_no_task_uses_is_not_named(cluster, server):
    create_beside_server(cluster, server, 4)
    start_shell_job(cluster, "", node=3)
    os.kill(server.process_id, signal.SIGSTOP)
    assert cluster.run_json("checkpoint", "--deadline=10h")["unsynced_files"] == []
    cluster.run("detach", 3)


def test_failed_sync_stays_named_after_a_later_one_succeeds(cluster, server):
    create_beside_server(cluster, server, 1)
    path = start_job_on_server(cluster, server)
    server.fail_file.touch()
    assert cluster.run_json("checkpoint")["unsynced_files"] == [path]
    server.fail_file.unlink()
    assert cluster.run_json("freeze")["unsynced_files"] == [path]


def test_failed_sync_stays_named_after_the_tasks_have_left_the_node(cluster, server):
    create_beside_server(cluster, server, 4)
    path = start_job_on_server(cluster, server, node=3)
    server.fail_file.touch()
    cluster.run("checkpoint")
    server.fail_file.unlink()
    cluster.run("pause", "job")
    for _ in range(2):
        assert cluster.run_json("checkpoint")["unsynced_files"] == [path]
    assert path in cluster.run_json("detach", 3, "--deadline=10s", exit_code=1)["nodes"][0]["reason"]


def test_failed_sync_stays_named_after_its_node_restarts(cluster, server):
    create_beside_server(cluster, server, 1)
    path = start_job_on_server(cluster, server)
    server.fail_file.touch()
    assert cluster.run_json("freeze")["unsynced_files"] == [path]
    server.fail_file.unlink()
    cluster.cut_power()
    subprocess.run([*server.command_prefix, get_program("floe"), "up", "--cluster", cluster.directory], check=True)
    assert cluster.run_json("checkpoint")["unsynced_files"] == [path]
    assert cluster.get_status()["unsynced_files"] == [path]
    cluster.run("restore")
    cluster.run("checkpoint")
    wait_until(lambda: cluster.get_status()["unsynced_files"] == [], "the status names no file")


def test_node_is_not_detached_until_its_files_are_synced(cluster, server):
    create_beside_server(cluster, server, 4)
    path = start_job_on_server(cluster, server, node=3)
    server.stall_file.touch()
    cluster.run("checkpoint")
    assert path in cluster.run_json("detach", 3, "--deadline=15s", exit_code=1)["nodes"][0]["reason"]
    server.stall_file.unlink()
    cluster.run("detach", 3)


def test_open_file_in_memory_is_named(cluster, tmp_path):
    with create_mount_namespace() as run_command:
        run_command("mount", "-t", "tmpfs", "none", tmp_path)
        run_command(get_program("floe"), "up", "--cluster", cluster.directory, "--nodes=1")
        start_shell_job(cluster, f"exec 7>{tmp_path}/history")
        assert cluster.run_json("freeze")["unsynced_files"] == [str(tmp_path / "history")]


def test_closed_file_in_memory_is_named_by_each_cut_while_its_task_runs(cluster, tmp_path):
    with create_mount_namespace() as run_command:
        run_command("mount", "-t", "tmpfs", "none", tmp_path)
        run_command(get_program("floe"), "up", "--cluster", cluster.directory, "--nodes=1")
        start_shell_job(cluster, f"cd {tmp_path}; echo 1 >> history; echo 1 > scratch; rm scratch")
        for command in ["checkpoint", "freeze"]:
            assert cluster.run_json(command)["unsynced_files"] == [str(tmp_path / "history")]


@pytest.mark.parametrize("link_name, file_name", [("", "link/history"), ("history", "link")])
def test_append_file_behind_a_link_to_memory_is_named(cluster, tmp_path, link_name, file_name):
    cluster.create(1, checkpoint_interval="off")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        (tmp_path / "link").symlink_to(Path(directory) / link_name)
        path = tmp_path / file_name
        command = ["sh", "-c", f'echo record >> "$0"; exec {TASK_COMMAND}', path]
        cluster.run("run", "--name=job", "--tasks=1", "--background", "--append-file", path, "--", *command)
        cluster.wait_for_step("job", 2)
        assert cluster.run_json("freeze")["unsynced_files"] == [str(path.resolve())]


def test_append_file_in_memory_is_not_named_long_after_its_job_has_ended(cluster):
    cluster.create(1, checkpoint_interval="off")
    start_shell_job(cluster, "")
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        cluster.run("run", "--name=short", "--tasks=1", "--append-file", file.name, "--", "true")
        cluster.run("checkpoint")
        assert cluster.run_json("checkpoint")["unsynced_files"] == []


def assert_unprotected(cluster, reason):
    status = cluster.get_status()
    assert not status["protected"] and reason in status["unprotected_reason"]
    status_text = cluster.run("status").stdout
    assert "UNPROTECTED" in status_text and "SAFE" not in status_text


def test_disk_directories_on_tmpfs_protect_nothing():
    with LocalCluster(Path("/dev/shm")) as cluster:
        cluster.create(3, checkpoint_interval="off")
        run_workload(cluster, 0, "fill", size="1MiB")
        assert_unprotected(cluster, "tmpfs")
        assert cluster.run_json("freeze")["redundancy"] == 0
        assert cluster.run_json("verify")["redundancy"] == 0
        assert_unprotected(cluster, "tmpfs")


def test_one_disk_directory_on_tmpfs_costs_one_disk_of_redundancy(cluster):
    cluster.create(4, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="1MiB")
    assert cluster.run_json("down")["redundancy"] == 2
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory:
        subprocess.run(["mv", cluster.get_disk_directory(2), memory_directory], check=True)
        cluster.get_disk_directory(2).symlink_to(f"{memory_directory}/disk")
        cluster.power_on()
        assert cluster.run_json("freeze")["redundancy"] == 1
        assert_unprotected(cluster, memory_directory)


@pytest.mark.parametrize("cause", ["deleted", "moved"])
def test_disk_that_vanishes_under_a_running_node_costs_redundancy(cluster, cause):
    cluster.create(4, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="8MiB")
    cluster.run("checkpoint")
    directory = cluster.get_disk_directory(3)
    if cause == "moved":
        directory.rename(directory.with_name("elsewhere"))
    for path in directory.glob("fragments-*"):
        path.unlink()
    wait_until(lambda: cluster.get_status()["redundancy"] == 1, "the status counts the disk as lost", 20)
    assert cluster.run_json("verify")["redundancy"] == cluster.run_json("freeze")["redundancy"] == 1
    assert_unprotected(cluster, cause)


def test_doctor_names_a_disk_directory_on_a_file_server(cluster, server):
    cluster.create(1)
    cluster.run("down")
    cluster.wipe_disks(0)
    cluster.get_disk_directory(0).symlink_to(server.mount_point)
    command = [get_program("floe"), "doctor", "--config", cluster.get_node_directory(0) / "node.toml"]
    result = subprocess.run([*server.command_prefix, *command], capture_output=True, text=True)
    assert "network or FUSE file system" in result.stdout
