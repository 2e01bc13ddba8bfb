import re
import sys
from pathlib import Path
from textwrap import dedent

import pytest

from harness import wait_until
from harness.mpi import CHECKOUT, IsolatedCluster, compile_mpi_program, select_implementation
from harness.processes import get_build_directory

MASK = 2**64 - 1


def mix(value):
    value = ((value ^ value >> 31) * 0x9E3779B97F4A7C15) & MASK
    return value ^ value >> 29


def compute_ring_result(rank_count, step_count, is_closed):
    values = list(range(1, rank_count + 1))
    for _ in range(step_count):
        message = values[0]
        for rank in range(rank_count):
            message = values[rank] = mix((values[rank] + message) & MASK)
        values[0] ^= message if is_closed and rank_count > 1 else 0
    result = 0
    for value in values:
        result ^= value
    return result


class RingJob:
    """The job `ring`, which runs ring.c in `directory`."""

    def __init__(self, cluster, program, directory):
        self.cluster, self.program, self.directory = cluster, program, directory
        (directory / ".cache").mkdir()

    def start(self, *options, rank_count=4, mode="", rank_bytes=1 << 20, exit_code=0):
        self.rank_count, self.mode = rank_count, mode
        state_size = rank_count * rank_bytes + (64 if mode == "shared" else 0)
        return self.cluster.run(
            "mpirun", "--name=ring", f"--ranks={rank_count}", f"--state-size={state_size}B", "--background", *options,
            "--", self.program, self.directory, rank_bytes, mode, exit_code=exit_code,
        )

    def set_file(self, name, exists=True):
        (self.directory / name).touch() if exists else (self.directory / name).unlink()

    def list_events(self, kind, rank=0):
        """Returns (step, process id) for each "start", or (step, floe_status) for each "save"."""
        path = self.directory / ".cache" / f"events{rank}"
        text = path.read_text() if path.exists() else ""
        return [(int(step), int(value)) for step, value in re.findall(rf"{kind} (\d+) (\d+)\n", text)]

    def wait_for_events(self, kind, count):
        """Returns the step of event number `count`, once every rank has reported the same."""
        ranks = range(self.rank_count)
        wait_until(lambda: all(len(self.list_events(kind, rank)) >= count for rank in ranks), f"{kind} {count}")
        (step,) = {self.list_events(kind, rank)[count - 1][0] for rank in ranks}
        return step

    def get_status(self):
        return self.cluster.get_job("ring")

    def get_saved_step(self):
        return self.get_status()["saves"]["saved_step_index"]

    def wait_for_progress(self):
        self.cluster.wait_for_step("ring", self.get_status()["step_index"] + 20)

    def wait_for_history(self):
        """Waits for rank 0 to flush its buffer, of about 1,000 steps. It needs no status."""
        path = self.directory / "history"
        size = path.stat().st_size if path.exists() else 0
        wait_until(lambda: path.exists() and path.stat().st_size > size, "the history grows")

    def finish(self, must_exit=True):
        """Ends the job, checks its result and its history, and returns its output."""
        self.set_file("stop")
        if must_exit:
            self.cluster.run("wait", "ring")
        else:
            wait_until(lambda: "result" in self.cluster.run("logs", "ring").stdout, "the result")
        output = self.cluster.run_json("logs", "ring")
        # Whether a rollback finds bytes to remove depends on when the history was last flushed.
        output["stderr"] = re.sub(r"\[floe: the bytes that the rollback removed .*\]\n", "", output["stderr"])
        step_count, result = map(int, re.search(r"result (\d+) (\d+)\n$", output["stdout"]).groups())
        assert result == compute_ring_result(self.rank_count, step_count, "drift" not in self.mode)
        assert (self.directory / "history").read_text().split() == list(map(str, range(step_count)))
        assert output["untruncated_files"] == []
        assert re.findall(r"^step (\d+)$", output["stdout"], re.MULTILINE) == list(map(str, range(0, step_count, 100)))
        return output


@pytest.fixture(scope="session")
def build_ring(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ring")

    def build(implementation):
        program = directory / implementation
        source = Path(__file__).with_name("ring.c")
        return program if program.exists() else compile_mpi_program(f"mpicc.{implementation}", [source], program)

    return build


@pytest.fixture
def implementation():
    """A test that runs with both implementations overrides it."""
    return "openmpi"


@pytest.fixture
def cluster(tmp_path, implementation):
    with IsolatedCluster(tmp_path, select_implementation(implementation, tmp_path)) as isolated_cluster:
        yield isolated_cluster
        print(isolated_cluster.format_logs())


@pytest.fixture
def ring(cluster, build_ring, implementation, tmp_path):
    yield RingJob(cluster, build_ring(implementation), tmp_path)
    print(cluster.run("logs", "ring", exit_code=None).stderr)


class ScriptedJob:
    """The job `model`, which runs scripted_model.py in the cluster's working directory."""

    def __init__(self, cluster):
        self.cluster, self.directory = cluster, cluster.working_directory
        (self.directory / ".cache").mkdir(exist_ok=True)
        cluster.environment.update(
            PYTHONPATH=str(CHECKOUT / "bindings" / "python"),
            FLOE_LIBRARY=str(get_build_directory() / "lib" / "libfloe.so"),
        )

    @staticmethod
    def build_arguments(code="", *options, signal=None, rank_count=2, wrapper=None):
        """`wrapper` is a script for bash, in which "$@" runs the model."""
        command = [sys.executable, Path(__file__).with_name("scripted_model.py"), signal or "call", dedent(code)]
        options = ["--name=model", f"--ranks={rank_count}", "--state-size=4MiB", *options]
        options += [f"--save-signal={signal}"] if signal else []
        return ["mpirun", *options, "--", *(["bash", "-c", wrapper, "bash"] if wrapper else []), *command]

    def start(self, code="", *options, **keywords):
        self.cluster.run(*self.build_arguments(code, "--background", *options, **keywords))

    def read_lines(self, name):
        path = self.directory / name
        return path.read_text().splitlines() if path.exists() else []

    def wait_for_start(self, count):
        """Returns the step of start number `count`, once the model has run on from it."""
        wait_until(lambda: len(self.read_lines(".cache/starts")) >= count, f"start {count}")
        step = int(self.read_lines(".cache/starts")[count - 1])
        wait_until(lambda: len(self.read_lines("history")) > step + 5, f"steps after start {count}")
        return step

    def pause_and_resume(self):
        self.cluster.run("pause", "model")
        self.cluster.run("resume", "model")

    def finish(self):
        """Ends the job, checks its history, and returns its output."""
        (self.directory / "stop").touch()
        self.cluster.run("wait", "model")
        steps = self.read_lines("history")
        assert steps == list(map(str, range(len(steps))))
        return self.cluster.run_json("logs", "model")


@pytest.fixture
def model(cluster):
    yield ScriptedJob(cluster)
    print(cluster.run("logs", "model", exit_code=None).stderr)
