"""The program files and the child processes of a task."""

import contextlib
import os
import select
import signal

import pytest

from harness import wait_until
from harness.workload import make_workload_command


@contextlib.contextmanager
def start_task_child(cluster, pid_path, prefix):
    """Yields a pidfd of a child of a task on node 1. The child's command begins with `prefix`."""
    cluster.create(3)
    script = f"{prefix} sh -c 'echo $$ > {pid_path}; exec sleep 100' & wait"
    cluster.run("run", "--name=model", "--tasks=1", "--on=1", "--background", "--", "sh", "-c", script)
    child = os.pidfd_open(int(wait_until(lambda: pid_path.exists() and pid_path.read_text(), "the child starts")))
    try:
        yield child
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(child, signal.SIGKILL)
        os.close(child)


@pytest.mark.parametrize("prefix", ["timeout 100", "setsid"])
def test_down_kills_the_children_of_tasks(cluster, tmp_path, prefix):
    with start_task_child(cluster, tmp_path / "pid", prefix) as child:
        cluster.run("down", "--force")
        assert select.select([child], [], [], 10)[0]


@pytest.mark.parametrize("prefix", ["", "timeout 100", "setsid", "setsid env -i"])
def test_node_crash_kills_the_children_of_tasks(cluster, tmp_path, prefix):
    with start_task_child(cluster, tmp_path / "pid", prefix) as child:
        os.kill(cluster.get_process_group(1), signal.SIGKILL)
        assert select.select([child], [], [], 10)[0]


def test_script_of_a_python_launcher_is_a_program_file(cluster, tmp_path):
    cluster.create(3)
    launcher, script = tmp_path / "launch.py", tmp_path / "model.py"
    launcher.write_text('#!/bin/sh\nshift\nexec "$@"\n')
    launcher.chmod(0o755)
    script.write_text("version = 1")
    command = make_workload_command("dirty", size="1MiB", steps=10**6, count=10)
    cluster.run("run", "--name=model", "--tasks=1", "--background", "--", launcher, script, *command)
    cluster.wait_for_step("model", 1)
    cluster.run("pause", "model")
    script.write_text("version = 2")
    assert f"{script} has changed" in cluster.run("resume", "model", exit_code=1).stderr


def test_child_that_wakes_before_its_node_writes_nothing_after_a_rollback(cluster, tmp_path):
    cluster.create(4, node_timeout="3s")
    os.mkfifo(tmp_path / "fifo")
    script = """cd "$0"; [ -e pid ] || { sh -c 'echo $$ > pid; read line < fifo; : > record' & }; exec "$@" """
    command = make_workload_command("dirty", size="1MiB", count=1, steps=10**6, step_seconds=0.02)
    options = ["--name=model", "--tasks=1", "--on=3", "--background"]
    cluster.run("run", *options, "--", "sh", "-c", script, tmp_path, *command)
    pid_path = tmp_path / "pid"
    process_id = int(wait_until(lambda: pid_path.exists() and pid_path.read_text(), "the child starts"))
    cluster.wait_for_step("model", 1)
    cluster.run("checkpoint")
    cluster.pause_nodes(3)
    wait_until(lambda: cluster.get_status()["generation"] == 2, "the job is rolled back")
    with open(tmp_path / "fifo", "rb+", buffering=0) as fifo:
        fifo.write(b"\n")
        os.kill(process_id, signal.SIGCONT)
        with contextlib.suppress(TimeoutError):
            wait_until((tmp_path / "record").exists, "the child writes", timeout=20)
    assert not (tmp_path / "record").exists()
