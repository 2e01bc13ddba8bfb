"""Runs tests/programs/workload.cc on a LocalCluster. `floe-workload --help` lists the modes and the options.

writer = start_workload(cluster, 1, "dirty", size="8MiB", pattern="zipf")
writer.wait_for_count(1000)
count = writer.stop()["count"]
assert run_workload(cluster, 0, "verify", pattern="zipf")["versions"] == [count]
"""

import json
import os
import tempfile
from pathlib import Path
from typing import Optional

from harness.cluster import Json, LocalCluster, format_options
from harness.processes import COMMAND_TIMEOUT_SECONDS, Argument, get_program, wait_until
from harness.step_gate import StepGate

PAGE_SIZE = 4096


def make_workload_command(mode: str, **options: Argument) -> list[Argument]:
    return [get_program("floe-workload"), mode, *format_options(options)]


class WorkloadProcess:
    """A plain client in the background. The cluster kills it when it is closed."""

    COMMAND_PREFIX: tuple[str, ...] = ()

    def __init__(self, cluster: LocalCluster, node: int, mode: str, **options: Argument) -> None:
        descriptor, path = tempfile.mkstemp(prefix="progress-", dir=cluster.directory)
        os.close(descriptor)
        self._progress_file = Path(path)
        command = make_workload_command(mode, progress_file=path, **options)
        self.process = cluster.start_client(node, *self.COMMAND_PREFIX, *command)

    def get_count(self) -> int:
        """Returns the number of acknowledged writes or increments, also after the process was killed."""
        return int.from_bytes(self._progress_file.read_bytes(), "little")

    def wait_for_count(self, count: int) -> None:
        def has_reached_count() -> bool:
            has_exited = self.process.poll() is not None
            is_reached = self.get_count() >= count
            assert is_reached or not has_exited, f"exit code {self.process.returncode}: {self.process.communicate()}"
            return is_reached

        wait_until(has_reached_count, f"the workload completes {count} operations")

    def wait(self, exit_code: Optional[int] = 0, timeout: float = COMMAND_TIMEOUT_SECONDS) -> Json:
        """Returns the report. Asserts that the process exits with `exit_code`; None accepts any."""
        output, errors = self.process.communicate(timeout=timeout)
        assert exit_code in (None, self.process.returncode), f"exit code {self.process.returncode}: {output}{errors}"
        report: Json = json.loads(output or "{}")
        return report

    def stop(self) -> Json:
        """Ends the loop after the current operation, and returns the report."""
        self.process.terminate()
        return self.wait()


class DeferredWorkloadProcess(WorkloadProcess):
    """A shell that executes the client on `start`, so that hundreds start together and not one fork after another."""

    COMMAND_PREFIX = ("/bin/sh", "-c", 'read -r line && exec "$@"', "sh")

    def start(self) -> None:
        assert self.process.stdin is not None
        print(file=self.process.stdin, flush=True)


def start_workload(cluster: LocalCluster, node: int, mode: str, **options: Argument) -> WorkloadProcess:
    return WorkloadProcess(cluster, node, mode, **options)


def run_workload(cluster: LocalCluster, node: int, mode: str, **options: Argument) -> Json:
    """Runs a plain client to its end, asserts that it succeeds, and returns its report."""
    return start_workload(cluster, node, mode, **options).wait()


def start_workload_job(
    cluster: LocalCluster,
    name: str,
    task_count: int,
    mode: str,
    *run_options: Argument,
    gate: Optional[StepGate] = None,
    **options: Argument,
) -> None:
    """Starts a job in the background. `options` must contain `steps`; `run_options` are for `floe run`."""
    command = [*(gate.command_prefix if gate else []), *make_workload_command(mode, **options)]
    cluster.run("run", "--name", name, "--tasks", task_count, "--background", *run_options, "--", *command)
