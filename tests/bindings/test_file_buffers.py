"""A cut includes the records that its steps left in the buffers of C, C++, Fortran or Python files."""

import bz2
import gzip
import lzma
import tarfile
from pathlib import Path

import pytest

from harness import wait_until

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


@pytest.mark.parametrize("mode", ["plain", "moved", "wide", "beside_unencodable_text", "beside_freed_stream"])
def test_cpp_stream_is_flushed_beside_idle_threads(installation, cluster, tmp_path, mode):
    program = installation.compile_program(DIRECTORY / "stream_history.cc", "-fopenmp")
    check_record_of_every_frozen_step(installation, cluster, tmp_path, ["env", "OMP_WAIT_POLICY=active", program, mode])


def test_checkpoint_flushes_a_cpp_stream_in_a_large_object(installation, cluster, tmp_path):
    command = [installation.compile_program(DIRECTORY / "large_object_history.cc")]
    cluster.create(1, checkpoint_interval="off")
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command, tmp_path / "log")
    cluster.wait_for_step("job", 5)
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    cluster.cut_power()
    assert (tmp_path / "log").read_text().startswith("0\n1\n2\n3\n4\n")


@pytest.mark.parametrize("flags", [[], ["-static-libgfortran"]], ids=["shared", "static"])
def test_fortran_unit_from_newunit_is_flushed(installation, cluster, tmp_path, flags):
    program = installation.compile_program(DIRECTORY / "new_unit_history.f90", DIRECTORY / "history_kernel.f90", *flags)
    check_record_of_every_frozen_step(installation, cluster, tmp_path, [program])


def test_fortran_library_that_is_loaded_in_a_step_is_flushed(installation, cluster, tmp_path):
    installation.run("gfortran", "-shared", "-fPIC", "-o", tmp_path / "kernel.so", DIRECTORY / "history_kernel.f90")
    command = [installation.python, DIRECTORY / "hidden_history.py", tmp_path / "kernel.so"]
    check_record_of_every_frozen_step(installation, cluster, tmp_path, command)


def test_flush_keeps_no_library_loaded(installation, cluster, tmp_path):
    plugin = tmp_path / "plugin.so"
    flags = ["-shared", "-fPIC", "-Wl,--no-as-needed", "-lnetcdf"]
    installation.run("gfortran", "-o", plugin, DIRECTORY / "history_kernel.f90", *flags)
    program = installation.compile_program(DIRECTORY / "plugin_history.c")
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--", program, plugin, tmp_path / "log")
    assert (tmp_path / "log").read_text().split() == ["0", "3", "6"]


def test_fortran_file_with_several_units_is_flushed(installation, cluster, tmp_path):
    sources = [DIRECTORY / "new_unit_history.f90", DIRECTORY / "reread_kernel.f90"]
    program = installation.compile_program(*sources, "-std=gnu")
    check_record_of_every_frozen_step(installation, cluster, tmp_path, [program])


def test_fortran_file_with_several_units_and_a_record_length_is_flushed(installation, cluster, tmp_path):
    kernel = tmp_path / "kernel.f90"
    kernel.write_text((DIRECTORY / "reread_kernel.f90").read_text().replace("'append'", "'append', recl=80"))
    program = installation.compile_program(DIRECTORY / "new_unit_history.f90", kernel, "-std=gnu")
    check_record_of_every_frozen_step(installation, cluster, tmp_path, [program])


def test_flush_leaves_a_fortran_unit_that_reads_a_pipe_alone(installation, cluster):
    program = installation.compile_program(DIRECTORY / "pipe_reader.f90")
    command = ["bash", "-c", 'exec "$0" <(printf abcdefghijkl)', program]
    cluster.create(1)
    result = installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--", *command)
    assert result.stdout == "abcd\nefgh\nijkl\n"


@pytest.mark.parametrize("flags", [[], ["-static-libgfortran"]], ids=["shared", "static"])
@pytest.mark.parametrize("unit", ["14", "new"])
@pytest.mark.parametrize("script", [
    'exec "$0" "$1" <(yes)', 'yes | "$0" "$1" /dev/stdin', 'exec "$0" "$1" /dev/zero',
    'mkfifo "$2"; yes > "$2" & echo | "$0" "$1" "$2" new',
])
def test_fortran_stream_unit_of_stdout_is_flushed_beside_an_input_unit(
    installation, cluster, tmp_path, flags, unit, script
):
    program = installation.compile_program(DIRECTORY / "stream_writer.f90", *flags)
    cluster.create(1)
    options = ["--name=job", "--tasks=1", "--background"]
    installation.run_job(cluster.directory, *options, "--", "bash", "-c", script, program, unit, tmp_path / "pipe")
    cluster.wait_for_step("job", 5)
    cluster.run("freeze")
    step_count = cluster.get_job("job")["step_index"]
    assert cluster.run("logs", "job").stdout.split() == [str(index) for index in range(step_count)]


@pytest.mark.parametrize("flags", [[], ["-static-libgfortran"]], ids=["shared", "static"])
def test_flush_leaves_the_status_of_an_asynchronous_read_to_the_program(installation, cluster, tmp_path, flags):
    program = installation.compile_program(DIRECTORY / "asynchronous_history.f90", "-pthread", *flags)
    check_record_of_every_frozen_step(installation, cluster, tmp_path, [program])


def test_flush_leaves_a_numbered_fortran_unit_of_a_named_pipe_alone(installation, cluster, tmp_path):
    program = installation.compile_program(DIRECTORY / "stream_writer.f90")
    command = ["bash", "-c", 'mkfifo "$1"; yes > "$1" & exec "$0" 14 "$1" numbered', program, tmp_path / "pipe"]
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command)
    wait_until(
        lambda: (job := cluster.get_job("job"))["state"] != "running" or job["step_index"] >= 5,
        "the job fails or ends five steps",
    )
    assert cluster.get_job("job")["state"] == "running"


def test_static_libgfortran_in_a_c_program_loses_no_record(installation, cluster, tmp_path):
    sources = [DIRECTORY / "kernel_history.c", DIRECTORY / "history_kernel.f90"]
    libraries = installation.run("pkg-config", "--cflags", "--libs", "floe").stdout.split()
    installation.run("gfortran", "-static-libgfortran", *sources, *libraries, "-o", tmp_path / "program")
    check_record_of_every_frozen_step(installation, cluster, tmp_path, [tmp_path / "program"])


@pytest.mark.parametrize(
    "mode", ["reused_descriptor", "late_object", "late_wrapper", "frozen", "subclass", "closed_gzip_reader"]
)
def test_hidden_python_file_is_flushed(installation, cluster, tmp_path, mode):
    command = [installation.python, DIRECTORY / "hidden_history.py", mode]
    check_record_of_every_frozen_step(installation, cluster, tmp_path, command)


@pytest.mark.parametrize("codec", [gzip, bz2, lzma])
def test_open_compressed_file_is_readable_after_a_power_cut(installation, cluster, tmp_path, codec):
    command = [installation.python, DIRECTORY / "hidden_history.py", codec.__name__]
    check_record_of_every_frozen_step(installation, cluster, tmp_path, command, codec.decompress)


@pytest.mark.parametrize("codec, options", [(gzip, ""), (bz2, ""), (lzma, ""), (lzma, "format=lzma.FORMAT_ALONE")])
def test_compressed_file_is_whole_after_its_close(cluster, jobs, codec, options):
    cluster.create(1)
    setup = f"import {codec.__name__}; log = {codec.__name__}.open('log', 'wt', {options})"
    step = """
        if task.step_index == 9:
            log.close()
            return floe.Step.DONE
        if task.step_index % 2:
            print(task.step_index, file=log, flush=task.step_index == 3)
    """
    assert jobs.start_job("job", "--tasks=1", setup=setup, step=step).wait(60) == 0
    assert codec.decompress((jobs.directory / "log").read_bytes()) == b"1\n3\n5\n7\n"


def test_compressed_tar_archive_stays_one_member(cluster, jobs):
    cluster.create(1)
    step = """
        archive.addfile(tarfile.TarInfo(str(task.step_index)))
        if task.step_index == 2:
            archive.close()
            return floe.Step.DONE
    """
    setup = "import tarfile; archive = tarfile.open('archive', 'w:gz')"
    assert jobs.start_job("job", "--tasks=1", setup=setup, step=step).wait(60) == 0
    with tarfile.open(jobs.directory / "archive", "r|gz") as archive:
        assert [member.name for member in archive] == ["0", "1", "2"]


def test_thread_may_close_its_compressed_file_after_the_step(cluster, jobs):
    cluster.create(1)
    setup = """
        import concurrent.futures, gzip
        writer = concurrent.futures.ThreadPoolExecutor(1)

        def finish_file(file):
            time.sleep(0.03)
            file.write(b"record")
            file.close()
    """
    step = """
        writer.submit(int).result()
        if task.step_index == 20:
            return floe.Step.DONE
        writer.submit(finish_file, gzip.open("log", "ab"))
        return floe.Step.NEXT
    """
    assert jobs.start_job("job", "--tasks=1", setup=setup, step=step).wait(60) == 0
    assert gzip.decompress((jobs.directory / "log").read_bytes()) == b"record" * 20


def test_failed_flush_fails_the_job(installation, cluster, tmp_path):
    program = installation.compile_program(DIRECTORY / "history.c")
    command = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh", program, tmp_path / "log"]
    cluster.create(1)
    result = installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--", *command, exit_code=1)
    assert "cannot flush the stream" in result.stderr
