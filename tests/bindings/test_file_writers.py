"""However a task writes a file, it has each record exactly once after a power cut, a rollback and a move."""

import bz2
import contextlib
import gzip
import lzma
import shutil
import sqlite3
import subprocess
import zipfile
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest

from harness import wait_until

DIRECTORY = Path(__file__).parent / "file_writers"


def read_text(path, open_file=open):
    with open_file(path, "rt") as file:
        return [int(word) for word in file.read().split()]


def read_dataset(path):
    with netCDF4.Dataset(shutil.copy(path, f"{path}.copy")) as dataset:
        return dataset["steps"][:].tolist() if dataset.variables else sorted(map(int, dataset.groups))


def read_zarr_dataset(path):
    with netCDF4.Dataset(f"file://{path}#mode=nczarr,file") as dataset:
        return [value for value in dataset["steps"][:1000].filled(-1).tolist() if value >= 0]


def read_gzip_file(path):
    return read_text(path, gzip.open)


def read_zip_archive(path):
    with zipfile.ZipFile(path) as archive:
        return [int(name) for name in archive.namelist()]


def read_integers(path, offset=0):
    return np.fromfile(path, "<i8", offset=offset).tolist()


def read_fortran_records(path):
    records = np.fromfile(path, [("length", "<i4"), ("values", "<i8", 20000), ("end", "<i4")])
    assert (records["length"] == 160000).all() and (records["end"] == 160000).all()
    return records["values"][:, -1].tolist()


def read_database(path):
    for name in path.parent.glob(f"{path.name}-wal"):
        shutil.copy(name, f"{path}.copy-wal")
    with contextlib.closing(sqlite3.connect(shutil.copy(path, f"{path}.copy"))) as database:
        return [step for step, in database.execute("select step from steps")]


def read_h5py_file(path):
    with h5py.File(shutil.copy(path, f"{path}.copy")) as file:
        return file["steps"][:].tolist()


def read_directory(path):
    return sorted(index for entry in path.iterdir() for index in read_text(entry))


# By name: the shell command, in which $0 is the file, and the function that reads the records.
COMPILED_WRITERS = {
    "stdio": ('exec "$C" a "$0"', read_text),
    "stdio_truncating": ('exec "$C" w "$0"', read_text),
    "descriptor": ('exec "$C" descriptor "$0"', read_text),
    "zarr": ('exec "$C" zarr "$0"', read_zarr_dataset),
    "redirection": ('"$C" stdout - > "$0"', read_text),
    "tee": ('"$C" stdout - | tee -a "$0"', read_text),
    "gzip_filter": ('"$C" stdout - | gzip >> "$0"', read_gzip_file),
    "ofstream": ('exec "$CPP" appending "$0"', read_text),
    "ofstream_truncating": ('exec "$CPP" truncating "$0"', read_text),
    "ofstream_leaked": ('exec "$CPP" leaked "$0"', read_text),
    "fortran": ('exec "$FORTRAN" sequential "$0"', read_text),
    "fortran_direct": ('exec "$FORTRAN" direct "$0"', read_text),
}
# Their starts truncate their files, or leave the position at the beginning.
STREAM_WRITERS = {
    "stdio_binary": ('exec "$C" wb "$0"', read_integers),
    "stdio_readable": ('exec "$C" w+ "$0"', read_text),
    "positioned_descriptor": ('exec "$C" positioned "$0"', read_text),
    "tee_truncating": ('"$C" stdout - | tee "$0"', read_text),
    "gzip_truncating": ('"$C" stdout - | gzip > "$0"', read_gzip_file),
    **{f"fortran_{way}": (f'exec "$FORTRAN" {way} "$0"', read_text)
       for way in ["replace", "rewound", "header", "stream"]},
    "fortran_binary": ('exec "$FORTRAN" binary "$0"', read_integers),
    "fortran_unformatted": ('exec "$FORTRAN" unformatted "$0"', read_fortran_records),
}
LIBRARY_READERS = {
    **dict.fromkeys(["sqlite", "sqlite_wal"], read_database),
    **dict.fromkeys(["h5py", "h5py_stdio"], read_h5py_file),
    "binary": lambda path: read_integers(path, offset=8),
    "os_descriptor": read_text,
    "truncated_gzip": read_gzip_file,
}
PYTHON_READERS = {
    **dict.fromkeys(["io", "_pyio", "reopened", "renamed", "shell"], read_text),
    **dict.fromkeys(["gzip", "zlib", "reopened_gzip"], read_gzip_file),
    **dict.fromkeys(["netcdf3", "netcdf4", "diskless", "netcdf3_beside_thread", "hdf5"], read_dataset),
    "bz2": lambda path: read_text(path, bz2.open),
    "lzma": lambda path: read_text(path, lzma.open),
    "zip": read_zip_archive,
    "file_per_step": read_directory,
}


class Writers:
    """One job on node 3 for each way to write a file."""

    def __init__(self, installation, cluster, directory, variables, writers, is_restartable=False):
        self._cluster, self._directory, self._writers = cluster, directory, writers
        floe = ["env", f"--chdir={directory}", *variables, "floe", "--cluster", cluster.directory]
        for name, (command, _) in writers.items():
            options = [f"--name={name}", "--tasks=1", "--on=3", "--no-balance", "--background"]
            options += ["--restartable"] * is_restartable
            installation.run(*floe, "run", *options, "--", "sh", "-c", command, directory / name)
        if not is_restartable:
            self.wait_for_steps()

    def list_jobs(self):
        return {job["name"]: job for job in self._cluster.get_status()["jobs"]}

    def wait_for_steps(self, step_count=30):
        """30 steps overflow a buffer of 8 KiB."""
        first_jobs = self.list_jobs()

        def have_advanced():
            jobs = self.list_jobs()
            assert {name: job["reason"] for name, job in jobs.items() if job["state"] != "running"} == {}
            return all(jobs[name]["step_index"] >= job["step_index"] + step_count for name, job in first_jobs.items())

        wait_until(have_advanced, f"every job runs {step_count} steps", timeout=120)

    def check_records(self, jobs):
        def read_records(name):
            try:
                return self._writers[name][1](self._directory / name)
            except (OSError, EOFError, zipfile.BadZipFile, subprocess.SubprocessError) as error:
                return error

        counts = {name: job["step_index"] + (job["state"] == "done") for name, job in jobs.items()}
        records = {name: read_records(name) for name in self._writers}
        assert {name: records[name] for name in records if records[name] != list(range(counts[name]))} == {}, counts
        assert {name: job["untruncated_files"] for name, job in jobs.items() if job["untruncated_files"]} == {}

    def finish_and_check(self):
        self.wait_for_steps(3)
        (self._directory / "done").touch()
        for name in self._writers:
            self._cluster.run("wait", name)
        self.check_records(self.list_jobs())


@pytest.fixture(scope="session")
def compiled_programs(installation):
    return [
        f"C={installation.compile_program(DIRECTORY / 'writer.c', '-lnetcdf')}",
        f"CPP={installation.compile_program(DIRECTORY / 'writer.cc')}",
        f"FORTRAN={installation.compile_program(DIRECTORY / 'writer.f90')}",
    ]


@pytest.fixture(params=["compiled", "streams", "python", "libraries"])
def writers(request, installation, cluster, tmp_path):
    cluster.create(4, checkpoint_interval="1h", node_timeout="10s")
    if ways := {"compiled": COMPILED_WRITERS, "streams": STREAM_WRITERS}.get(request.param):
        return Writers(installation, cluster, tmp_path, request.getfixturevalue("compiled_programs"), ways)
    readers = PYTHON_READERS if request.param == "python" else LIBRARY_READERS
    ways = {way: (f'exec "$PYTHON" "$SCRIPT" {way} "$0"', read) for way, read in readers.items()}
    variables = [f"PYTHON={installation.python}", f"SCRIPT={DIRECTORY / 'writer.py'}", "OPENBLAS_NUM_THREADS=1"]
    return Writers(installation, cluster, tmp_path, variables, ways)


def test_checkpoints_erase_no_file_that_a_program_recreates(installation, cluster, tmp_path, compiled_programs):
    cluster.create(4, checkpoint_interval="off")
    commands = {way: f'exec "$FORTRAN" {way} "$0"' for way in ["replace", "rewound", "header"]}
    commands["fort.10"] = 'exec "$FORTRAN" implicit -'
    commands |= {"readable": 'exec "$C" w+ "$0"', "removed": 'rm -f "$0"; exec "$C" w+ "$0"'}
    ways = {name: (command, read_text) for name, command in commands.items()}
    writers = Writers(installation, cluster, tmp_path, compiled_programs, ways)
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    writers.finish_and_check()


def test_records_that_a_unit_of_a_later_step_erases_are_copied(installation, cluster, tmp_path, compiled_programs):
    cluster.create(4, checkpoint_interval="off")
    ways = {"fort.10": ('exec "$FORTRAN" implicit -', read_text)}
    writers = Writers(installation, cluster, tmp_path, compiled_programs, ways)
    cluster.run("detach", 3)
    writers.wait_for_steps(3)
    (tmp_path / "done").touch()
    job = cluster.run_json("wait", "fort.10")
    assert job["untruncated_files"] == [str(tmp_path / "fort.10")]
    records = read_text(tmp_path / "fort.10.floe-1") + read_text(tmp_path / "fort.10")
    assert records == list(range(job["step_index"] + 1))


def test_checkpoint_flushes_a_gzip_file_that_its_process_would_not_close(installation, cluster, tmp_path):
    cluster.create(4, checkpoint_interval="off")
    program = installation.compile_program(DIRECTORY / "unclosed_gzip_writer.c", "-l:libz.so.1")
    writers = Writers(installation, cluster, tmp_path, [], {"log.gz": (f'exec {program} "$0"', read_gzip_file)})
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    writers.wait_for_steps(3)
    cluster.run("restore")
    writers.finish_and_check()


def test_cut_inside_a_restartable_step_holds_the_earlier_records(installation, cluster, tmp_path, compiled_programs):
    cluster.create(4, checkpoint_interval="off", deadline="15s")
    (tmp_path / "hold").touch()  # Step 5 waits after its write.
    ways = {name: COMPILED_WRITERS[name] for name in ["zarr", "ofstream", "fortran", "fortran_direct"]}
    writers = Writers(installation, cluster, tmp_path, compiled_programs, ways, is_restartable=True)
    for name in ways:
        cluster.wait_for_step(name, 5)
    cluster.run("freeze")
    cluster.cut_power()
    assert {name: read(tmp_path / name)[:5] for name, (_, read) in ways.items()} == dict.fromkeys(ways, [0, 1, 2, 3, 4])
    cluster.power_on()
    assert {job["state"] for job in writers.list_jobs().values()} == {"running"}


def test_freeze_and_power_cut(cluster, writers):
    assert cluster.run_json("freeze", "--alarm")["unsynced_files"] == []
    jobs = writers.list_jobs()
    cluster.cut_power()
    writers.check_records(jobs)
    cluster.power_on()
    writers.finish_and_check()


def test_restore_and_power_cut_after_a_checkpoint(cluster, writers):
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    writers.wait_for_steps()
    cluster.run("restore")
    writers.wait_for_steps()
    cluster.cut_power()
    cluster.power_on()
    writers.finish_and_check()


def test_automatic_rollback_after_the_death_of_the_host(cluster, writers):
    cluster.run("checkpoint")
    writers.wait_for_steps()
    generation = cluster.get_status()["generation"]
    cluster.kill_nodes(3)

    def has_rolled_back():
        status = cluster.get_status()
        return status["generation"] > generation and status["state"] == "running"

    wait_until(has_rolled_back, "the cluster rolls back", timeout=120)
    writers.finish_and_check()


def test_move_and_restore_across_it(cluster, writers):
    cut = cluster.run_json("checkpoint")["cut"]
    cluster.run("pin", cut)
    writers.wait_for_steps(3)
    cluster.run("detach", 3)
    writers.wait_for_steps(3)
    cluster.run("freeze")
    writers.check_records(writers.list_jobs())
    cluster.run("restore", "--cut", cut)
    writers.finish_and_check()
