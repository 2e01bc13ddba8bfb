"""Calls whose outcome could depend on the state of a task's process."""

from pathlib import Path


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
