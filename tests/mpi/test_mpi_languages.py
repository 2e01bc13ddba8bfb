"""Fortran and Python programs, whose history files stay open, survive a restore, a detach and a power cut."""

import sys
from pathlib import Path

import netCDF4

from harness import wait_until
from harness.installation import Installation
from harness.mpi import CHECKOUT
from harness.processes import get_build_directory


def wait_for_steps(cluster, step_count):
    cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + step_count)


def interrupt_job(cluster, step_count):
    """Each interruption follows `step_count` new steps. The job then ends."""
    wait_for_steps(cluster, step_count)
    cluster.run("checkpoint")
    wait_for_steps(cluster, step_count)
    cluster.run("restore", "--yes")
    wait_for_steps(cluster, step_count)
    cluster.run("detach", "1")
    wait_for_steps(cluster, step_count)
    assert cluster.run_json("freeze")["interrupted_jobs"] == []
    cluster.cut_power()
    cluster.power_on()
    wait_for_steps(cluster, step_count)
    (cluster.working_directory / "stop").touch()
    assert cluster.run_json("wait", "model")["untruncated_files"] == []


def test_fortran_example_equals_a_plain_run(cluster, tmp_path):
    (tmp_path / "installation").mkdir()
    program = Installation(tmp_path / "installation").build_project(CHECKOUT / "examples" / "mpi_heat") / "mpi_heat"
    cluster.create(4, checkpoint_interval="off")
    cluster.run("mpirun", "--name=model", "--ranks=3", "--state-size=1MiB", "--background", "--", program, 96, 10**9)
    interrupt_job(cluster, 200)
    history = (tmp_path / "history.txt").read_text()
    for name in "history.txt", "stop":
        (tmp_path / name).unlink()
    cluster.run_program("mpirun", "-n", 3, program, 96, history.split()[-2])
    assert history == (tmp_path / "history.txt").read_text()


def test_python_program_has_each_record_once(cluster, tmp_path):
    cluster.create(4, checkpoint_interval="off")
    cluster.environment.update(
        PYTHONPATH=str(CHECKOUT / "bindings" / "python"), FLOE_LIBRARY=str(get_build_directory() / "lib" / "libfloe.so")
    )
    script = Path(__file__).with_name("counter.py")
    cluster.run("mpirun", "--name=model", "--ranks=3", "--state-size=1kB", "--background", "--", sys.executable, script)
    wait_for_steps(cluster, 1)
    (tmp_path / "invalid").touch()
    cluster.run("checkpoint", exit_code=1)
    wait_until(lambda: cluster.run("logs", "model").stdout.count("passed is_valid = 0") == 3, "each rank has raised")
    (tmp_path / "invalid").unlink()
    interrupt_job(cluster, 10)
    steps = list(range(int(cluster.run("logs", "model").stdout.split()[-1])))
    assert list(map(int, (tmp_path / "history.txt").read_text().split())) == steps
    with netCDF4.Dataset(tmp_path / "history.nc") as dataset:
        assert dataset["step"][:].tolist() == steps
