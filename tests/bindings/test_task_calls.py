"""Calls whose outcome could depend on the state of a task's process."""

from pathlib import Path

import pytest


def test_allreduce_ignores_the_floating_point_environment_of_a_task(installation, cluster):
    source = Path(__file__).parent / "client_calls" / "floating_point_modes.c"
    # -ffast-math links the code that enables flush-to-zero.
    program = installation.compile_program(source, "-D_GNU_SOURCE", "-ffast-math", "-fno-finite-math-only", "-lm")
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=2", "--", program)


def test_checkpoint_after_the_last_step_is_refused(installation, cluster):
    cluster.create(1, deadline="10s")
    script = """
import floe, pytest
client = floe.connect()
assert client.run_task(lambda task: floe.Step.DONE)
pytest.raises(floe.InvalidArgumentError, client.checkpoint)
"""
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--", installation.python, "-c", script)


def check_output_of_every_frozen_step(installation, cluster, *command):
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command)
    cluster.wait_for_step("job", 5)
    cluster.run("freeze")
    step_count = cluster.get_job("job")["step_index"]
    assert cluster.run("logs", "job").stdout.split() == [str(index) for index in range(step_count)]


@pytest.mark.parametrize("source_name, arguments", [("history.c", []), ("stream_history.cc", ["plain"])])
def test_second_stream_on_stdout_is_flushed(installation, cluster, source_name, arguments):
    program = installation.compile_program(Path(__file__).parent / "file_buffers" / source_name, "-fopenmp")
    check_output_of_every_frozen_step(installation, cluster, program, *arguments, "/dev/stdout")


@pytest.mark.parametrize("statement", [
    "output = open('/dev/stdout', 'w')", "output = open(1, 'w', closefd=False)",
    "output = io.TextIOWrapper(sys.stdout.buffer)", "output, sys.stdout = sys.stdout, io.StringIO()",
    "output = sys.stdout = io.TextIOWrapper(sys.stdout.detach())", "output, sys.__stdout__ = sys.stdout, object()",
])
def test_second_python_stream_on_stdout_is_flushed(installation, cluster, statement):
    script = f"""
import floe, io, sys, time
{statement}
floe.connect().run_task(lambda task: print(task.step_index, file=output) or time.sleep(0.01) or floe.Step.NEXT)
"""
    command = [installation.python, "-c", script]
    check_output_of_every_frozen_step(installation, cluster, "env", "-u", "PYTHONUNBUFFERED", *command)
