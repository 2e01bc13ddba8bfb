"""A cut includes the records that its steps left in the buffers of C, Fortran or Python files."""

from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent / "file_buffers"


@pytest.mark.parametrize("source_name", ["history.c", "history.f90", "history.py"])
def test_file_has_a_record_of_every_frozen_step(installation, cluster, tmp_path, source_name):
    source = DIRECTORY / source_name
    command = [installation.python, source] if source.suffix == ".py" else [installation.compile_program(source)]
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command, tmp_path / "log")
    cluster.wait_for_step("job", 5)
    cluster.run("freeze")
    step_count = cluster.get_job("job")["step_index"]
    cluster.cut_power()
    assert (tmp_path / "log").read_text().split() == [str(index) for index in range(step_count)]


def test_failed_flush_fails_the_job(installation, cluster, tmp_path):
    program = installation.compile_program(DIRECTORY / "history.c")
    command = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh", program, tmp_path / "log"]
    cluster.create(1)
    result = installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--", *command, exit_code=1)
    assert "cannot flush the stream" in result.stderr
