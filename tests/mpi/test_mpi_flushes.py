"""A save writes the records that a library holds above the runtime that libfloe flushes."""

import sys
import textwrap
from pathlib import Path

import h5py
import pytest

from harness.mpi import CHECKOUT, compile_mpi_program
from harness.processes import get_build_directory

PYTHON_TEMPLATE = """
import os, time, floe
path = floe.get_restart_directory() / "step"
step = int(path.read_text()) if path.exists() else 0
{setup}
while not os.path.exists("stop"):
    if floe.should_save(step):
        path.write_text(str(step))
        floe.complete_save()
    {statement}
    step += 1
    time.sleep(0.005)
file.close()
"""
# The statements of the start, and those of each step.
HDF5_PROGRAMS = {
    "pytables": ("""
        import tables
        file = tables.open_file("history", "a")
        table = file.root.steps if step else file.create_table("/", "steps", {"step": tables.Int64Col()})
    """, "table.row['step'] = step; table.row.append()"),
    "latest_format": ("""
        import h5py
        file = h5py.File("history", "a", libver="latest")
        steps = file["steps"] if step else file.create_dataset("steps", (0,), [("step", "i8")], maxshape=(None,))
    """, "steps.resize((len(steps) + 1,)); steps[-1] = (step,)"),
}


def run_with_pause_and_restore(cluster, *command):
    cluster.create(1, checkpoint_interval="off")
    cluster.run("mpirun", "--name=model", "--ranks=1", "--state-size=1kB", "--background", "--", *command)
    for commands in [["pause", "model"], ["resume", "model"]], [["checkpoint"]], [["restore", "--yes"]], []:
        cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 10)
        for arguments in commands:
            cluster.run(*arguments)
    (cluster.working_directory / "stop").touch()
    assert cluster.run_json("wait", "model")["untruncated_files"] == []


def test_non_advancing_fortran_output_has_each_record_once(cluster, tmp_path):
    sources = [CHECKOUT / "bindings/fortran/floe.f90", Path(__file__).with_name("nonadvancing_history.f90")]
    run_with_pause_and_restore(cluster, compile_mpi_program("mpif90.openmpi", sources, tmp_path / "model"))
    steps = list(map(int, (tmp_path / "history").read_text().split()))
    assert steps == list(range(len(steps)))


@pytest.mark.parametrize("program", HDF5_PROGRAMS)
def test_open_hdf5_file_has_each_record_once(cluster, tmp_path, program):
    cluster.environment.update(
        PYTHONPATH=str(CHECKOUT / "bindings" / "python"), FLOE_LIBRARY=str(get_build_directory() / "lib" / "libfloe.so")
    )
    setup, statement = HDF5_PROGRAMS[program]
    source = PYTHON_TEMPLATE.format(setup=textwrap.dedent(setup), statement=statement)
    run_with_pause_and_restore(cluster, sys.executable, "-c", source)
    with h5py.File(tmp_path / "history") as file:
        assert file["steps"]["step"].tolist() == list(range(len(file["steps"])))
