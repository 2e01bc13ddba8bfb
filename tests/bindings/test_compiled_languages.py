"""C, C++ and Fortran programs, built outside the checkout against an installed copy."""

from pathlib import Path

import numpy as np
import pytest

DIRECTORY = Path(__file__).parent
VALUES = np.arange(100000.0)


@pytest.fixture(scope="module")
def project(installation):
    return installation.build_project(DIRECTORY / "project")


def test_cpp_client(installation, project, shared_cluster):
    installation.run(project / "cpp_program", "client", socket=shared_cluster.get_socket(1))


def test_cpp_job(installation, project, shared_cluster):
    result = installation.run_job(shared_cluster.directory, "--name=cpp", "--tasks=3", "--", project / "cpp_program")
    assert result.stdout == "0 6 2 -3\n1 6 2 -3\n"


def test_cpp_exception_fails_the_job_and_reaches_the_caller(installation, project, shared_cluster):
    arguments = ("--name=throw", "--tasks=3", "--", project / "cpp_program", "throw")
    errors = installation.run_job(shared_cluster.directory, *arguments, exit_code=1).stderr
    assert "thrown in a step" in errors and "task 1" in errors


def start_ring(installation, project, cluster, language, *arguments):
    """Each of 3 tasks keeps one page live and one dead, checks its neighbour's live page, and ends after a discard."""
    script = DIRECTORY / "project" / "python_ring.py"
    program = [installation.python, script] if language == "python" else [project / f"{language}_ring"]
    cluster.create(2, checkpoint_interval="off")
    installation.run_job(cluster.directory, "--name=ring", "--tasks=3", "--background", "--", *program, *arguments)
    cluster.wait_for_step("ring", 20)


@pytest.mark.parametrize("language", ["cpp", "fortran", "python"])
def test_neighbors_and_cut_callback(installation, project, cluster, language):
    start_ring(installation, project, cluster, language)
    assert cluster.run_json("checkpoint")["flushed_bytes"] == 3 * 4096
    cluster.run("wait", "ring")


@pytest.mark.parametrize("language", ["cpp", "python"])
def test_exception_in_a_cut_callback_fails_the_job(installation, project, cluster, language):
    start_ring(installation, project, cluster, language, "misaligned")
    cluster.run("checkpoint")
    cluster.run("wait", "ring", exit_code=1)
    logs = cluster.run("logs", "ring")
    assert "multiples of the page size" in logs.stdout + logs.stderr


def test_fortran_array_is_read_by_python(installation, project, shared_cluster):
    socket = shared_cluster.get_socket(1)
    installation.run(project / "fortran_program", "client", socket=socket)
    script = "import floe; print(floe.connect().open_array('fortran_cube', (2, 3, 4), 'i4', 'F')[1, 0].tolist())"
    assert installation.run(installation.python, "-c", script, socket=socket).stdout == "[2, 8, 14, 20]\n"
    script = "import floe; print(floe.connect().open_array('fortran_cube')[1, 0].tolist())"
    assert installation.run(installation.python, "-c", script, socket=socket).stdout == "[2, 8, 14, 20]\n"


def test_fortran_job_built_with_pkg_config(installation, shared_cluster):
    program = installation.compile_program(DIRECTORY / "project" / "fortran_program.f90")
    result = installation.run_job(shared_cluster.directory, "--name=fortran", "--tasks=3", "--", program)
    assert result.stdout == "0 6\n2 -3\n1 6\n2 -3\n"


def test_fortran_stops_with_the_message_when_status_is_absent(installation, project):
    assert "FLOE_SOCKET is not set" in installation.run(project / "fortran_program", exit_code=1).stderr


def test_system_calls_and_netcdf_accept_region_pointers(installation, shared_cluster, tmp_path):
    VALUES.tofile(tmp_path / "source")
    for kind in ("system_call", "netcdf"):
        shared_cluster.run("import", f"{kind}_source", tmp_path / "source")
    program = installation.compile_program(DIRECTORY / "ordinary_program.c", "-lnetcdf")
    installation.run(program, "io", socket=shared_cluster.get_socket(2))
    for kind in ("system_call", "netcdf"):
        shared_cluster.run("export", f"{kind}_copy", tmp_path / kind)
        assert np.array_equal(np.fromfile(tmp_path / kind), VALUES)


def test_child_processes_run_and_cannot_write_to_the_space(installation, shared_cluster):
    program = installation.compile_program(DIRECTORY / "ordinary_program.c", "-lnetcdf")
    installation.run(program, "processes", socket=shared_cluster.get_socket(0))


def test_sanitizer_build_runs_and_still_finds_bugs(installation, shared_cluster):
    flags = ("-fsanitize=address,undefined", "-fno-sanitize-recover=all", "-lnetcdf")
    program = installation.compile_program(DIRECTORY / "ordinary_program.c", *flags)
    socket = shared_cluster.get_socket(0)
    installation.run(program, "processes", socket=socket)
    assert "heap-buffer-overflow" in installation.run(program, "overflow", socket=socket, exit_code=1).stderr


def test_fortran_exchanges_array_sections(installation, project, shared_cluster):
    installation.run_job(shared_cluster.directory, "--name=sections", "--tasks=4", "--", project / "fortran_exchange")
