"""A task's process that has not reached floe_run_task."""

import fcntl
import os
import signal

import pytest

from harness.processes import list_live_groups, wait_until
from harness.workload import make_workload_command


def test_sigterm_to_a_machine_during_the_start_of_a_resumed_task_keeps_the_job(cluster, tmp_path):
    cluster.create(4)
    script = 'cd "$0"; if [ -e is_slow ]; then mv is_slow is_starting; exec sleep 1000; fi; exec "$@"'
    program = make_workload_command("dirty", size="1MiB", count=1, steps=10**6, step_seconds=0.02)
    options = ["--background", "--name=job", "--tasks=1", "--on=3"]
    cluster.run("run", *options, "--", "sh", "-c", script, tmp_path, *program)
    cluster.wait_for_step("job", 1)
    cluster.run("pause", "job")
    (tmp_path / "is_slow").touch()
    cluster.run("resume", "job")
    wait_until((tmp_path / "is_starting").exists, "the task starts")
    group = cluster.get_process_group(3)
    cluster.signal_machines(signal.SIGTERM, 3)
    wait_until(lambda: group not in list_live_groups(), "node 3 exits")
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 5)


def test_sigterm_to_a_machine_during_the_first_start_of_a_model_keeps_the_job(installation, cluster, tmp_path):
    cluster.create(4)
    marker = tmp_path / "has_started"
    source = """if True:
        import os, sys, time
        import floe
        open(sys.argv[1], "w")
        while not os.path.exists(os.environ["FLOE_EXIT_MARKER"]):
            time.sleep(0.01)
        floe.connect().run_task(lambda task: floe.Step.DONE)
    """
    options = ["--background", "--name=job", "--tasks=1", "--on=3"]
    installation.run_job(cluster.directory, *options, "--", installation.python, "-c", source, marker)
    wait_until(marker.exists, "the task starts")
    cluster.signal_machines(signal.SIGTERM, 3)
    cluster.run("wait", "job")


def test_failed_restart_of_a_task_after_sigterm_ends_its_job_and_its_node(cluster, tmp_path):
    cluster.create(4)
    program = tmp_path / "model"
    program.write_text('#!/bin/sh\nrm "$0"\nexec sleep 1000\n')
    program.chmod(0o755)
    cluster.run("run", "--background", "--name=job", "--tasks=1", "--on=3", "--restartable", "--", program)
    wait_until(lambda: not program.exists(), "the task starts")
    group = cluster.get_process_group(3)
    cluster.signal_machines(signal.SIGTERM, 3)
    assert "could not be started" in cluster.run("wait", "job", exit_code=1).stderr
    wait_until(lambda: group not in list_live_groups(), "node 3 exits")
    cluster.run("checkpoint")


def test_sigterm_to_a_node_group_during_the_first_start_of_a_task_keeps_the_job(cluster, tmp_path):
    cluster.create(4)
    marker = tmp_path / "starts"
    script = 'echo started >> "$0"; until [ -e "$FLOE_EXIT_MARKER" ]; do sleep 0.05; done'
    cluster.run("run", "--background", "--name=job", "--tasks=1", "--on=3", "--", "sh", "-c", script, marker)
    wait_until(marker.exists, "the task starts")
    os.killpg(cluster.get_process_group(3), signal.SIGTERM)
    cluster.run("wait", "job")
    assert marker.read_text() == "started\n"


@pytest.mark.parametrize("command", [["restore", "--paused"], ["cancel", "job"]], ids=" ".join)
def test_killed_task_has_released_its_locks_when_the_command_returns(installation, cluster, tmp_path, command):
    cluster.create(2, checkpoint_interval="off")
    source = """if True:
        import fcntl, mmap, os, sys, time
        import floe
        file = open(sys.argv[1], "w")
        fcntl.flock(file, fcntl.LOCK_EX)
        # The kernel unmaps these before it closes the file. They all share 64 MiB.
        memory = os.memfd_create("memory")
        os.ftruncate(memory, 64 << 20)
        mappings = [mmap.mmap(memory, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE) for _ in range(400)]
        floe.connect().run_task(lambda task: time.sleep(0.02) or floe.Step.NEXT)
    """
    program = ["sh", "-c", '"$@"; true', "-", installation.python, "-c", source, tmp_path / "lock"]
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--on=1", "--background", "--", *program)
    cluster.wait_for_step("job", 1)
    cluster.run("checkpoint")
    with (tmp_path / "lock").open() as file:
        cluster.run(*command)
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
