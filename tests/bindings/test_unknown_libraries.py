"""A checkpoint names a file only if a library or a thread may really hold its records."""

import gzip
import pickle
from pathlib import Path

import numpy as np
import pytest

DIRECTORY = Path(__file__).parent / "file_buffers"
LIBPNG_FLAGS = ["-Wl,--no-as-needed", "-lpng", "-Wl,--as-needed"]


def start_binary_writers(installation, cluster, directory, ways, library_name="libjpeg.so"):
    """The default `library_name` is on libfloe's allow list of libraries that are no streaming encoders."""
    library = directory / library_name
    installation.run("cc", "-shared", "-fPIC", "-o", library, DIRECTORY / "binary_buffer.c")
    program = installation.compile_program(DIRECTORY / "binary_history.cc", library, *LIBPNG_FLAGS)
    cluster.create(1, checkpoint_interval="off")
    for way in ways:
        options = [f"--name={way}", "--tasks=1", "--background"]
        installation.run_job(cluster.directory, *options, "--", program, way, directory / way)
        cluster.wait_for_step(way, 6)


def test_program_that_writes_its_file_beside_a_library_runs_on_after_a_power_cut(installation, cluster, tmp_path):
    ways = ["stream", "words", "ofstream", "descriptor"]
    start_binary_writers(installation, cluster, tmp_path, ways)
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    cluster.cut_power()
    cluster.power_on()
    for way in ways:
        cluster.wait_for_step(way, cluster.get_job(way)["step_index"] + 5)
        cluster.run("pause", way)
        path = tmp_path / way
        records = np.frombuffer(path.read_bytes(), "S4" if way == "words" else np.int32).astype(int)
        assert records.tolist() == list(range(cluster.get_job(way)["step_index"])), way


def test_checkpoint_names_a_file_whose_records_pass_through_a_library(installation, cluster, tmp_path):
    ways = ["callback", "header", "library", "mixed"]
    start_binary_writers(installation, cluster, tmp_path, ways)
    assert sorted(cluster.run_json("checkpoint")["unsynced_files"]) == [str(tmp_path / way) for way in ways]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H911: a library may continue after one step's header")
def test_checkpoint_does_not_name_a_file_that_only_one_step_has_written(installation, cluster, tmp_path):
    start_binary_writers(installation, cluster, tmp_path, ["once"])
    assert cluster.run_json("checkpoint")["unsynced_files"] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H911: any unlisted library may be a streaming encoder")
def test_checkpoint_does_not_name_a_file_beside_an_unlisted_library(installation, cluster, tmp_path):
    start_binary_writers(installation, cluster, tmp_path, ["stream"], library_name="libbinary.so")
    assert cluster.run_json("checkpoint")["unsynced_files"] == []


@pytest.mark.parametrize("flags", [
    ["-DUSE_ZSTD", "-lzstd"], ["-DUSE_OPENSSL", "-lcrypto"], ["-lz", *LIBPNG_FLAGS]
], ids=["zstd", "openssl", "zlib_beside_libpng"])
def test_checkpoint_names_the_file_of_a_streaming_encoder(installation, cluster, tmp_path, flags):
    program = installation.compile_program(DIRECTORY / "encoded_history.cc", *flags)
    cluster.create(1, checkpoint_interval="off")
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", program, tmp_path / "log")
    cluster.wait_for_step("job", 6)
    assert cluster.run_json("checkpoint")["unsynced_files"] == [str(tmp_path / "log")]


def read_pickles(path):
    with open(path, "rb") as file:
        unpickler = pickle.Unpickler(file)
        return [unpickler.load() for _ in iter(lambda: file.peek(1), b"")]


@pytest.mark.parametrize("setup, step, read_records", [
    pytest.param(
        "log = gzip.open('log', 'at')", "print(index, file=log)", lambda path: gzip.open(path).read().split(),
        marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="H911: the thread may use the compressor"),
    ),
    ("log = pickle.Pickler(open('log', 'ab'))", "log.dump(index)", read_pickles),
], ids=["gzip", "pickle"])
def test_checkpoint_flushes_a_library_beside_a_sleeping_thread(cluster, jobs, setup, step, read_records):
    cluster.create(1, checkpoint_interval="off")
    setup = f"""
        import gzip, pickle, threading
        {setup}
        threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step=f"index = task.step_index; {step}")
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    jobs.wait_for_progress("job")
    cluster.run("restore")
    jobs.create_files("job.done")
    step_count = cluster.run_json("wait", "job")["step_index"] + 1
    assert list(map(int, read_records(jobs.directory / "log"))) == list(range(step_count))


def test_checkpoint_names_a_compressed_file_that_another_thread_flushes(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    setup = """
        import gzip, threading
        log = gzip.open("log", "at")
        threading.Thread(target=lambda: [(time.sleep(0.05), log.flush()) for _ in range(10**6)], daemon=True).start()
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="print(task.step_index, file=log)")
    assert cluster.run_json("checkpoint")["unsynced_files"] == [str(jobs.directory / "log")]
