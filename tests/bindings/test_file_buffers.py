"""A cut includes the records that its steps left in the buffers of C, Fortran or Python files."""

import bz2
import gzip
import lzma
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent / "file_buffers"


def check_record_of_every_frozen_step(installation, cluster, tmp_path, command, decode=bytes):
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command, tmp_path / "log")
    cluster.wait_for_step("job", 5)
    cluster.run("freeze")
    step_count = cluster.get_job("job")["step_index"]
    cluster.cut_power()
    assert decode((tmp_path / "log").read_bytes()).decode().split() == [str(index) for index in range(step_count)]


@pytest.mark.parametrize("source_name", ["history.c", "history.f90", "history.py"])
def test_file_has_a_record_of_every_frozen_step(installation, cluster, tmp_path, source_name):
    source = DIRECTORY / source_name
    command = [installation.python, source] if source.suffix == ".py" else [installation.compile_program(source)]
    check_record_of_every_frozen_step(installation, cluster, tmp_path, command)


@pytest.mark.parametrize("flags", [[], ["-static-libgfortran"]], ids=["shared", "static"])
def test_fortran_unit_from_newunit_is_flushed(installation, cluster, tmp_path, flags):
    program = installation.compile_program(DIRECTORY / "new_unit_history.f90", DIRECTORY / "history_kernel.f90", *flags)
    check_record_of_every_frozen_step(installation, cluster, tmp_path, [program])


def test_fortran_library_that_is_loaded_in_a_step_is_flushed(installation, cluster, tmp_path):
    installation.run("gfortran", "-shared", "-fPIC", "-o", tmp_path / "kernel.so", DIRECTORY / "history_kernel.f90")
    command = [installation.python, DIRECTORY / "hidden_history.py", tmp_path / "kernel.so"]
    check_record_of_every_frozen_step(installation, cluster, tmp_path, command)


@pytest.mark.parametrize(
    "mode", ["reused_descriptor", "late_object", "late_wrapper", "frozen", "subclass", "closed_gzip_reader"]
)
def test_hidden_python_file_is_flushed(installation, cluster, tmp_path, mode):
    command = [installation.python, DIRECTORY / "hidden_history.py", mode]
    check_record_of_every_frozen_step(installation, cluster, tmp_path, command)


@pytest.mark.xfail(reason="L84: a compressed file that stays open loses its records at a power cut", strict=True)
@pytest.mark.parametrize("codec", [gzip, bz2, lzma])
def test_open_compressed_file_is_readable_after_a_power_cut(installation, cluster, tmp_path, codec):
    command = [installation.python, DIRECTORY / "hidden_history.py", codec.__name__]
    check_record_of_every_frozen_step(installation, cluster, tmp_path, command, codec.decompress)


@pytest.mark.parametrize(
    "source_name, message", [("history.c", "cannot flush the stream"), ("history.f90", "cannot flush a Fortran unit")]
)
def test_failed_flush_fails_the_job(installation, cluster, tmp_path, source_name, message):
    flags = ["-fno-backtrace"] if source_name.endswith(".f90") else []  # Otherwise libgfortran handles SIGXFSZ.
    program = installation.compile_program(DIRECTORY / source_name, *flags)
    command = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh", program, tmp_path / "log"]
    cluster.create(1)
    result = installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--", *command, exit_code=1)
    assert message in result.stderr
