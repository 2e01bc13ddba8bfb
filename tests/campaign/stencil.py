"""Runs campaign_stencil and checks its output against a computation that does not use Floe."""

import contextlib
import itertools
from collections.abc import Iterator, Sequence

from campaign.history import ViolationError
from campaign.job import MULTIPLIER
from campaign.recording import format_nodes
from harness import LocalCluster, get_program

TASK_COUNT = 12
REPORT_PERIOD = 16


def mix_bits(value: int) -> int:
    value = value * MULTIPLIER % 2**64
    return value ^ value >> 29


def compute_expected_rows(step_count: int) -> Iterator[tuple[int, ...]]:
    """Yields the step index, the task index and the value of each line of output, in ascending order."""
    values = [mix_bits(index + 1) for index in range(TASK_COUNT)]
    for step_index in range(1, step_count):
        triples = zip(values, values[-1:] + values[:-1], values[1:] + values[:1])
        values = [mix_bits(mix_bits(own + step_index + left) + right) for own, left, right in triples]
        if (step_index + 1) % REPORT_PERIOD == 0:
            yield from ((step_index, index, value) for index, value in enumerate(values))


@contextlib.contextmanager
def run_stencil(cluster: LocalCluster, name: str, hosts: Sequence[int]) -> Iterator[None]:
    """Runs the job during the body. It must then finish, and have printed each expected line exactly once."""
    stop_path = cluster.directory / f"{name}.stop"
    options = [f"--name={name}", f"--tasks={TASK_COUNT}", f"--on={format_nodes(hosts)}", "--background"]
    cluster.run("run", *options, "--", get_program("campaign_stencil"), stop_path, timeout=60)
    cluster.wait_for_step(name, 2)
    yield
    stop_path.touch()
    report = cluster.run_json("wait", name, exit_code=None, timeout=90)
    output = cluster.run_json("logs", name)
    if report.get("state") != "done":
        raise ViolationError("wrong-result", f"job {name} ended with {report}: {output['stderr']}")
    rows = sorted(tuple(map(int, line.split())) for line in output["stdout"].splitlines())
    step_count = max(REPORT_PERIOD, report["step_index"] + 1)
    for row, expected_row in itertools.zip_longest(rows, compute_expected_rows(step_count)):
        if row != expected_row:
            raise ViolationError("wrong-result", f"job {name} printed {row}, expected {expected_row}")
