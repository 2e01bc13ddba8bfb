"""Where tasks run: across jobs, after a change of nodes, and under uneven load. floe-bands fails on any wrong word."""

import collections
import contextlib
import os
import re
import shutil
import subprocess
import sys

import pytest

from harness import get_program, wait_until
from harness.step_gate import StepGate

needs_cores = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs 2 cores")
UNEVEN_WORK = ("--cpu-microseconds", 500, "--heavy-tasks", 4)


def start_bands(cluster, task_count, *arguments, run_options=(), program=None, command_prefix=()):
    command = [*command_prefix, program or get_program("floe-bands"), *arguments]
    cluster.run("run", "--name", "bands", "--tasks", task_count, "--background", *run_options, "--", *command)
    cluster.wait_for_step("bands", 1)


def list_task_nodes(cluster, name="bands"):
    return [task["node"] for task in cluster.run_json("tasks", name)["tasks"]]


def run_steps(cluster, step_count):
    cluster.wait_for_step("bands", cluster.get_job("bands")["step_index"] + step_count)


@contextlib.contextmanager
def occupy_node_core(cluster, node):
    with subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True) as competitor:
        try:
            os.sched_setaffinity(competitor.pid, os.sched_getaffinity(cluster.get_process_group(node)))
            yield
        finally:
            competitor.kill()


def test_jobs_that_start_together_spread_over_the_nodes(cluster):
    cluster.create(4, checkpoint_interval="off")
    names = [f"job{index}" for index in range(16)]
    commands = [cluster.start("run", "--name", name, "--tasks=1", "--background", "--", "sleep", 600) for name in names]
    assert [command.wait(60) for command in commands] == [0] * 16
    wait_until(lambda: sum(node["task_count"] for node in cluster.get_status()["nodes"]) == 16, "all tasks are placed")
    assert collections.Counter(list_task_nodes(cluster, name)[0] for name in names) == {0: 4, 1: 4, 2: 4, 3: 4}


def list_moves(cluster, old_nodes):
    return [(old, new) for old, new in zip(old_nodes, list_task_nodes(cluster), strict=True) if old != new]


def test_only_the_necessary_tasks_move_after_a_join_a_detach_and_a_crash(cluster):
    cluster.create(4, checkpoint_interval="off")
    start_bands(cluster, 12)
    old_nodes = list_task_nodes(cluster)
    cluster.run("up", "--node", "4-5")
    expected_nodes = sorted([0, 1, 2, 3, 4, 5] * 2)
    wait_until(lambda: sorted(list_task_nodes(cluster)) == expected_nodes, "the tasks use the new nodes")
    run_steps(cluster, 3)
    assert sorted(new for _, new in list_moves(cluster, old_nodes)) == [4, 4, 5, 5]

    old_nodes = list_task_nodes(cluster)
    cluster.run("detach", "1,4")
    assert sorted(old for old, _ in list_moves(cluster, old_nodes)) == [1, 1, 4, 4]
    assert sorted(list_task_nodes(cluster)) == sorted([0, 2, 3, 5] * 3)
    run_steps(cluster, 3)

    old_nodes = list_task_nodes(cluster)
    cluster.run("checkpoint")
    cluster.cut_power()
    cluster.power_on(without=3)
    run_steps(cluster, 3)
    assert sorted(list_moves(cluster, old_nodes)) == [(3, 0), (3, 2), (3, 5)]


def test_written_and_read_only_pages_follow_their_task_without_a_flush(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_bands(cluster, 1, "--pages", 4096, run_options=("--on", "1,2"))
    run_steps(cluster, 2)
    cluster.run("detach", 1)
    run_steps(cluster, 2)
    wait_until(lambda: cluster.get_status()["nodes"][2]["owned_pages"] == 8192, "node 2 owns both bands")


@needs_cores
def test_heavy_tasks_spread_and_keep_their_nodes_across_a_power_on(cluster):
    cluster.create(2, cores_per_node=1, checkpoint_interval="off")
    start_bands(cluster, 8, *UNEVEN_WORK)
    wait_until(lambda: list_task_nodes(cluster).count(0) < 4, "node 0 gives up heavy tasks")
    run_steps(cluster, 10)
    cluster.run("pause", "bands")
    task_nodes = list_task_nodes(cluster)
    cluster.run("down")
    cluster.power_on()
    cluster.run("resume", "bands")
    assert list_task_nodes(cluster) == task_nodes == sorted(task_nodes)
    run_steps(cluster, 10)


@needs_cores
def test_tasks_leave_a_node_whose_core_another_program_uses(cluster):
    cluster.create(2, cores_per_node=1, checkpoint_interval="off")
    with occupy_node_core(cluster, 1):
        start_bands(cluster, 6, "--cpu-microseconds", 5000)
        wait_until(lambda: list_task_nodes(cluster).count(1) < 3, "node 1 gives up tasks")
    run_steps(cluster, 10)


@needs_cores
def test_no_balance_keeps_the_placement(cluster):
    cluster.create(2, cores_per_node=1, checkpoint_interval="off")
    start_bands(cluster, 8, *UNEVEN_WORK, run_options=["--no-balance"])
    run_steps(cluster, 300)
    assert list_task_nodes(cluster) == sorted([0, 1] * 4)


@needs_cores
def test_balancing_does_not_pause_a_job_whose_program_was_rebuilt(cluster, tmp_path):
    cluster.create(2, cores_per_node=1, checkpoint_interval="off")
    program = shutil.copy(get_program("floe-bands"), tmp_path)
    gate = StepGate(tmp_path, 1)  # The balancer must not move the tasks before the rebuild.
    start_bands(cluster, 8, *UNEVEN_WORK, program=program, command_prefix=gate.command_prefix)
    os.replace(shutil.copy("/bin/true", tmp_path), program)
    gate.open()
    wait_until(lambda: "its tasks stay on their nodes" in cluster.format_logs(), "the home declines a move")
    run_steps(cluster, 10)
    assert cluster.get_job("bands")["state"] == "running"


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="needs 4 cores")
def test_displaced_task_gets_a_free_core_although_a_busy_node_seems_faster(cluster, tmp_path):
    cluster.create(4, cores_per_node=1, checkpoint_interval="off")
    program = shutil.copy(get_program("floe-bands"), tmp_path)
    gate = StepGate(tmp_path, 1)
    work = ("--cpu-microseconds", 10000, "--heavy-tasks", 2)
    start_bands(cluster, 3, *work, program=program, command_prefix=gate.command_prefix)
    # With another program file the balancer moves nothing, so it never learns that node 2 only has the light task.
    os.replace(shutil.copy("/bin/true", tmp_path), program)
    gate.open()
    wait_until(lambda: "its tasks stay on their nodes" in cluster.format_logs(), "the home declines a move")
    cluster.run("freeze")
    os.replace(shutil.copy(get_program("floe-bands"), tmp_path / "original"), program)
    assert list_task_nodes(cluster) == [0, 1, 2]
    cluster.run("detach", 0)
    assert list_task_nodes(cluster) == [3, 1, 2]
    cluster.run("thaw")
    run_steps(cluster, 3)


@needs_cores
def test_ocean_is_bit_identical_after_balancing(cluster):
    data_directory = "/usr/share/ferret-vis/data"
    command = [get_program("floe-ocean"), f"--relief={data_directory}/etopo20.cdf", "--steps=1500"]
    command += [f"--winds={data_directory}/coads_climatology.cdf", f"--output={cluster.directory / 'ocean.nc'}"]
    cluster.create(2, cores_per_node=1)
    with contextlib.ExitStack() as competitors:
        competitor_count = 0

        def add_load_until_task_moves():
            # Other programs may load node 0's core too, so node 1's load grows with the job's progress.
            nonlocal competitor_count
            job = cluster.get_job("ocean")
            assert job["step_index"] < 1400, "no task has left node 1"
            while competitor_count < 3 + job["step_index"] // 50:
                competitors.enter_context(occupy_node_core(cluster, 1))
                competitor_count += 1
            return list_task_nodes(cluster, "ocean").count(0) > 4

        cluster.run("run", "--name", "ocean", "--tasks", 8, "--background", "--", *command)
        wait_until(add_load_until_task_moves, "node 1 gives up tasks")
    cluster.run("wait", "ocean")
    output = cluster.run("logs", "ocean").stdout
    assert "moving tasks" in cluster.format_logs(1000)
    reference = subprocess.run([*command, "--reference"], check=True, stdout=subprocess.PIPE, text=True).stdout
    assert re.search(r"sha256=\w+", output)[0] == re.search(r"sha256=\w+", reference)[0]
