"""Jobs whose tasks wait only for their neighbours. The program fails if a task sees a wrong step of a neighbour."""

import collections
import struct

import pytest

from harness import get_program, wait_until

TASK_COUNT = 6
PAGE_SIZE = 4096


def run_job(cluster, *arguments, options=(), exit_code=0):
    command = [get_program("floe-neighbor-job"), *arguments]
    return cluster.run("run", "--name", "job", "--tasks", TASK_COUNT, *options, "--", *command, exit_code=exit_code)


def start_job(cluster, *arguments):
    run_job(cluster, *arguments, options=["--background", "--restartable"])


def read_step_counts(cluster, *options):
    """Returns the number of steps that each task has ended."""
    path = cluster.directory / "chain.bin"
    path.unlink(missing_ok=True)
    cluster.run("export", "chain", path, *options)
    counts = [struct.unpack_from("<Q", path.read_bytes(), page * PAGE_SIZE)[0] for page in range(2 * TASK_COUNT)]
    return list(map(max, counts[::2], counts[1::2]))


def wait_for_drift(cluster, step_index):
    """Waits until task 0 is held in step `step_index`, and each other task is one step ahead of the previous one."""
    cluster.wait_for_step("job", step_index)
    expected_counts = list(range(step_index, step_index + TASK_COUNT))
    wait_until(lambda: read_step_counts(cluster) == expected_counts, f"the step counts are {expected_counts}")


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("arguments", [[], ["--in-place", "--allreduce-period=7"]])
def test_tasks_see_their_neighbors_previous_step(cluster, node_count, arguments):
    cluster.create(node_count)
    run_job(cluster, "--steps=2000", *arguments)
    assert read_step_counts(cluster) == [2000] * TASK_COUNT
    assert cluster.get_job("job")["step_index"] == 1999


def test_drifting_job_stops_at_one_step_for_cuts_and_moves(cluster):
    cluster.create(4, checkpoint_interval="off")
    start_job(cluster, "--step-seconds=0.005")
    wait_until(lambda: cluster.get_job("job")["step_index"] > 0 and len(set(read_step_counts(cluster))) > 2, "drift")
    cluster.run("detach", 2)
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 1)  # The callbacks print different steps.
    assert cluster.run_json("freeze")["interrupted_jobs"] == []
    step_index = cluster.get_job("job")["step_index"]
    assert read_step_counts(cluster) == [step_index] * TASK_COUNT
    cluster.run("thaw")
    cluster.wait_for_step("job", step_index + 10)
    logs = cluster.run("logs", "job")
    callback_counts = collections.Counter((logs.stdout + logs.stderr).splitlines())
    assert callback_counts[f"cut {step_index}"] == TASK_COUNT and len(callback_counts) >= 2
    cluster.cut_power()
    cluster.power_on()
    cluster.wait_for_step("job", step_index + 100)


def test_cut_at_a_yield_keeps_the_step_of_each_task(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_job(cluster, "--steps=1100", "--yield-step=1000")
    wait_for_drift(cluster, 1000)
    assert cluster.run_json("freeze")["interrupted_jobs"] == []
    assert read_step_counts(cluster)[:3] == [1000, 1001, 1002]
    cluster.cut_power()
    cluster.power_on()
    cluster.run("wait", "job")
    assert read_step_counts(cluster) == [1100] * TASK_COUNT


def test_cut_inside_different_steps_interrupts_a_restartable_job(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_job(cluster, "--stuck-step=1000")
    wait_for_drift(cluster, 1000)
    assert cluster.run_json("freeze", "--deadline", "20s")["interrupted_jobs"] == ["job"]


def test_missing_neighbor_barrier_fails_the_job(cluster):
    cluster.create(1)
    result = run_job(cluster, "--in-place", "--mismatch-step=50", exit_code=1)
    assert "floe_neighbor_barrier, but its neighbour, task 0, ended its step instead, in step 50" in result.stderr


def test_plain_client_has_no_task_identity(cluster):
    cluster.create(1)
    assert cluster.start_client(0, get_program("floe-neighbor-job")).wait(timeout=60) == 1


def test_top_names_the_pages_that_move(cluster):
    cluster.create(3, checkpoint_interval="off")
    assert cluster.run_json("top", "--pages", "--interval=10ms")["ranges"] == []
    start_job(cluster, "--steps=1000000000")
    cluster.wait_for_step("job", 20)

    def sample_pushes():
        report = cluster.run_json("top", "--pages", "--interval=200ms")
        return report if any(row["pushes_per_second"] > 0 for row in report["ranges"]) else None

    report = wait_until(sample_pushes, "a halo is pushed")
    assert [region["name"] for region in report["regions"]] == ["chain"] and report["missing_nodes"] == []
    # Each task has two pages, and only those of a task with a neighbour on another node move.
    nodes = [task["node"] for task in cluster.run_json("tasks", "job")["tasks"]]
    for row in report["ranges"]:
        index = row["offset"] // (2 * PAGE_SIZE)
        assert row["nodes"] and set(row["nodes"]) <= set(nodes[max(index - 1, 0):index + 2]) - {nodes[index]}
    wait_until(lambda: "\nchain " in cluster.run("top", "--pages", "--interval=200ms").stdout, "the table has a row")
    assert "at most 60 s" in cluster.run("top", "--pages", "--interval=2m", exit_code=None).stderr
