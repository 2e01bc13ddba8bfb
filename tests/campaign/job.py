"""Runs campaign_job and checks its output against a computation that does not use Floe."""

from collections.abc import Sequence

from harness import LocalCluster, get_program
from harness.processes import Argument

TASK_COUNT = 6
MULTIPLIER = 6364136223846793005


def compute_expected_lines(step_count: int) -> list[str]:
    values = [index + 1 for index in range(TASK_COUNT)]
    for step_index in range(step_count):
        if step_index > 0:
            successors = values[1:] + values[:1]
            values = [(own * MULTIPLIER + other + step_index) % 2**64 for own, other in zip(values, successors)]
        values = [value ^ value >> 29 for value in values]
    return [f"{index} {value}" for index, value in enumerate(values)]


def start_job(cluster: LocalCluster, name: str, step_count: int, command_prefix: Sequence[Argument] = ()) -> None:
    options = [f"--name={name}", f"--tasks={TASK_COUNT}", "--restartable", "--background"]
    cluster.run("run", *options, "--", *command_prefix, get_program("campaign_job"), step_count, timeout=60)
    cluster.wait_for_step(name, 2)


def check_job_result(cluster: LocalCluster, name: str, step_count: int) -> None:
    cluster.run("wait", name, timeout=90)
    lines = sorted(cluster.run_json("logs", name)["stdout"].splitlines())
    expected_lines = compute_expected_lines(step_count)
    assert lines == expected_lines, f"job {name} printed {lines}, expected {expected_lines}"
