"""C++, Fortran and Python programs, whose history files stay open, survive a restore, a detach and a power cut."""

import lzma
import sys
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest

from harness import wait_until
from harness.installation import Installation
from harness.mpi import CHECKOUT, compile_mpi_program
from harness.processes import get_build_directory


def wait_for_steps(cluster, step_count):
    cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + step_count)


def start_python_job(cluster, rank_count, *arguments):
    cluster.create(4, checkpoint_interval="off")
    cluster.environment.update(
        PYTHONPATH=str(CHECKOUT / "bindings" / "python"), FLOE_LIBRARY=str(get_build_directory() / "lib" / "libfloe.so")
    )
    options = ["--name=model", f"--ranks={rank_count}", "--state-size=64MiB", "--background"]
    cluster.run("mpirun", *options, "--", sys.executable, *arguments)


def interrupt_job(cluster, step_count, named_files=()):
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
    assert cluster.run_json("wait", "model")["untruncated_files"] == list(map(str, named_files))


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


def test_cpp_stream_has_each_record_once(cluster, tmp_path):
    program = compile_mpi_program("mpicxx.openmpi", [Path(__file__).with_name("stream_history.cc")], tmp_path / "model")
    cluster.create(4, checkpoint_interval="off")
    cluster.run("mpirun", "--name=model", "--ranks=1", "--on=1", "--state-size=1kB", "--background", "--", program)
    interrupt_job(cluster, 10)
    steps = list(map(int, (tmp_path / "history.txt").read_text().split()))
    assert steps == list(range(len(steps)))


def test_python_program_has_each_record_once(cluster, tmp_path):
    start_python_job(cluster, 3, Path(__file__).with_name("counter.py"))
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


@pytest.mark.parametrize("mode", ["serial", "parallel", "mpi-io"])
def test_open_hdf5_or_mpi_io_file_has_each_record_once(cluster, tmp_path, mode):
    start_python_job(cluster, 2, Path(__file__).with_name("hdf5_history.py"), mode)
    interrupt_job(cluster, 10, [tmp_path / "history"] if mode == "mpi-io" else [])
    steps = list(range(int(cluster.run("logs", "model").stdout.split()[-1])))
    for rank in range(2):
        if mode == "mpi-io":
            assert np.fromfile(tmp_path / "history", np.int64)[rank::2].tolist() == steps
        else:
            with h5py.File(tmp_path / ("history" if mode == "parallel" else f"history{rank}")) as file:
                assert file["step"][:, rank].tolist() == steps


def test_restart_names_only_the_recreated_files_that_have_records_of_steps(cluster, tmp_path):
    script = """if True:
        import itertools, time, floe
        from pathlib import Path
        Path("grid").write_text("1")
        path = floe.get_restart_directory() / "step"
        first_step = int(path.read_text()) if path.exists() else 0
        for step in itertools.count(first_step):
            if floe.should_save(step):
                path.write_text(str(step))
                floe.complete_save()
            Path("latest").write_text("header")
            with open("latest", "a") as latest:
                print(step, file=latest)
            if step == first_step:
                Path("log").write_text(str(step))
            time.sleep(0.005)"""
    start_python_job(cluster, 1, "-c", script)
    wait_for_steps(cluster, 5)
    cluster.run("pause", "model")
    cluster.run("resume", "model")
    wait_for_steps(cluster, 5)
    cluster.run("pause", "model")
    assert cluster.get_job("model")["untruncated_files"] == [str(tmp_path / "log")]
    assert [(path.name, path.read_text()) for path in tmp_path.glob("*.floe-*")] == [("log.floe-1", "0")]


def test_open_file_that_libfloe_cannot_flush_is_named(cluster, tmp_path):
    script = """if True:
        import ctypes, gzip, itertools, mmap, tarfile, time, floe
        files = gzip.open("log.gz", "wt"), open("text", "w"), tarfile.open("archive", "w")
        ctypes.CDLL(None).creat(b"descriptor", 0o600)
        with open("mapping", "w+b") as file:
            file.truncate(4096)
            mapping = mmap.mmap(file.fileno(), 4096)
        for step in itertools.count():
            if floe.should_save(step):
                floe.complete_save()
            time.sleep(0.005)"""
    start_python_job(cluster, 1, "-c", script)
    wait_for_steps(cluster, 1)
    cluster.run("checkpoint")
    expected_paths = [str(tmp_path / name) for name in ["archive", "descriptor"]]
    assert sorted(cluster.get_job("model")["untruncated_files"]) == expected_paths


@pytest.mark.parametrize("access", ["descriptor", "link"])
def test_rank_cannot_change_its_save_after_the_call(cluster, access):
    script = """if True:
        import itertools, os, sys, time, floe
        path, size = floe.get_restart_directory() / "state", 48 << 20
        if path.exists():
            sys.exit(path.read_bytes() != b"x" * size)
        link = path.parents[1] / "link"
        for step in itertools.count():
            if floe.should_save(step):
                path.write_bytes(b"x" * size)
                file = os.link(path, link) if sys.argv[1] == "link" else open(path, "r+b")
                floe.complete_save()
                os.pwrite((file or (file := open(link, "r+b"))).fileno(), b"y", size - 1)
            time.sleep(0.005)"""
    start_python_job(cluster, 1, "-c", script, access)
    wait_for_steps(cluster, 1)
    cluster.run("checkpoint")
    cluster.run("restore", "--yes")
    cluster.run("wait", "model")


def test_open_compressed_file_has_each_record_once(cluster, tmp_path):
    script = """if True:
        import lzma, os, time, floe
        path = floe.get_restart_directory() / "step"
        step = int(path.read_text()) if path.exists() else 0
        with lzma.open("history.xz", "at") as history:
            while not os.path.exists("stop"):
                if floe.should_save(step):
                    path.write_text(str(step))
                    floe.complete_save()
                print(step, file=history)
                step += 1
                time.sleep(0.005)"""
    start_python_job(cluster, 1, "-c", script)
    wait_for_steps(cluster, 1)
    cluster.run("pause", "model")
    cluster.run("resume", "model")
    wait_for_steps(cluster, 1)
    (tmp_path / "stop").touch()
    cluster.run("wait", "model")
    assert lzma.decompress((tmp_path / "history.xz").read_bytes()).startswith(b"0\n")
