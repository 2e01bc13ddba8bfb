"""Writes the index of each step to the file sys.argv[2] in the way that sys.argv[1] names, until "done" exists."""

import contextlib
import ctypes
import hashlib
import importlib
import os
import sqlite3
import subprocess
import sys
import threading
import time
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import floe

way, path = sys.argv[1:]
open_files = contextlib.ExitStack()
Writer = Callable[[int], object]


def open_text_file() -> Writer:
    file = open_files.enter_context(importlib.import_module(way).open(path, "at"))
    return lambda index: print(f"{index:300}", file=file)


def open_zip_archive() -> Writer:
    archive = open_files.enter_context(zipfile.ZipFile(path, "a"))
    return lambda index: archive.writestr(str(index), "record")


def open_zlib_file() -> Writer:
    zlib = ctypes.CDLL("libz.so.1")
    zlib.gzopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(zlib.gzopen(path.encode(), b"a"))
    open_files.callback(zlib.gzclose, file)
    return lambda index: zlib.gzputs(file, b"%d\n" % index)


def open_netcdf_dataset() -> Writer:
    """It appends after the last record, as a program must that does not know the step."""
    file_format = "NETCDF4" if way == "netcdf4" else "NETCDF3_CLASSIC"
    mode = "a" if os.path.exists(path) else "w"
    netcdf = importlib.import_module("netCDF4")
    dataset = open_files.enter_context(netcdf.Dataset(path, mode, format=file_format))
    if mode == "w":
        dataset.createVariable("steps", "i4", [dataset.createDimension("time").name], zlib=True)
    if way == "netcdf3_beside_thread":
        threading.Thread(target=hash_for_ever, daemon=True).start()
    return lambda index: dataset["steps"].__setitem__(len(dataset["steps"]), index)


def open_diskless_dataset() -> Writer:
    """netCDF4 persists only a dataset that it creates, so the first step of each process copies the earlier records."""
    netcdf = importlib.import_module("netCDF4")
    variables: list[Any] = []

    def append_record(index: int) -> None:
        if index > 0 and not variables:
            with netcdf.Dataset(path) as dataset:
                records = dataset["steps"][:].tolist()
        else:
            records = []
        if not variables:
            dataset = netcdf.Dataset(path, "w", format="NETCDF3_CLASSIC", diskless=True, persist=True)
            dataset.createDimension("time")
            variables.append(open_files.enter_context(dataset).createVariable("steps", "i4", ["time"]))
        for record in [*records, index]:
            variables[0][len(variables[0])] = record

    return append_record


def hash_for_ever() -> None:
    while hashlib.sha256(bytes(4096)):
        time.sleep(0.001)


def open_hdf5_file() -> Writer:
    """As h5py.File(path, "a", libver="latest"), which refuses a file that was not closed."""
    hdf5, default = ctypes.CDLL(importlib.import_module("netCDF4._netCDF4").__file__), ctypes.c_int64(0)
    hdf5.H5Pcreate.restype = hdf5.H5Fcreate.restype = hdf5.H5Fopen.restype = hdf5.H5Gcreate2.restype = ctypes.c_int64
    hdf5.H5open()
    access = ctypes.c_int64(hdf5.H5Pcreate(ctypes.c_int64.in_dll(hdf5, "H5P_CLS_FILE_ACCESS_ID_g")))
    assert hdf5.H5Pset_libver_bounds(access, 2, 2) == 0
    name = path.encode()
    file = hdf5.H5Fopen(name, 1, access) if os.path.exists(path) else hdf5.H5Fcreate(name, 0, default, access)

    def create_group(index: int) -> None:
        assert hdf5.H5Gcreate2(ctypes.c_int64(file), b"%d" % index, default, default, default) > 0

    return create_group


def open_binary_file() -> Writer:
    file = open_files.enter_context(open(path, "wb"))
    file.write(b"header\0\0")
    return lambda index: file.write(index.to_bytes(8, "little"))


def open_descriptor() -> Writer:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    return lambda index: os.write(descriptor, b"%d\n" % index)


def open_truncated_gzip_file() -> Writer:
    file = open_files.enter_context(importlib.import_module("gzip").open(path, "wt"))
    return lambda index: print(index, file=file)


def open_database() -> Writer:
    database = open_files.enter_context(contextlib.closing(sqlite3.connect(path, isolation_level=None)))
    database.execute(f"pragma journal_mode = {'wal' if way == 'sqlite_wal' else 'delete'}")
    database.execute("pragma synchronous = off")
    database.execute("create table if not exists steps (step)")
    return lambda index: database.execute("insert into steps values (?)", [index])


def open_h5py_file() -> Writer:
    options = {"driver": "stdio"} if way == "h5py_stdio" else {"libver": "latest"}
    file = open_files.enter_context(importlib.import_module("h5py").File(path, "a", **options))
    steps = file["steps"] if "steps" in file else file.create_dataset("steps", (0,), "i8", maxshape=(None,))

    def append_record(index: int) -> None:
        steps.resize((len(steps) + 1,))
        steps[-1] = index

    return append_record


def append_and_close(index: int) -> None:
    with importlib.import_module("gzip" if way == "reopened_gzip" else "io").open(path, "at") as file:
        print(index, file=file)


def replace_file(index: int) -> None:
    earlier_text = Path(path).read_text() if index > 0 else ""
    Path(path + ".new").write_text(f"{earlier_text}{index}\n")
    os.rename(path + ".new", path)


def create_record_file(index: int) -> None:
    os.makedirs(path, exist_ok=True)
    with open(f"{path}/{index}", "x") as file:
        print(index, file=file)


def append_in_shell(index: int) -> None:
    subprocess.run(["sh", "-c", 'echo "$1" >> "$0"', path, str(index)], check=True, env={"LC_ALL": "C"})


OPENERS: dict[str, Callable[[], Writer]] = {
    **dict.fromkeys(["io", "_pyio", "gzip", "bz2", "lzma"], open_text_file),
    **dict.fromkeys(["netcdf3", "netcdf4", "netcdf3_beside_thread"], open_netcdf_dataset),
    **dict.fromkeys(["reopened", "reopened_gzip"], lambda: append_and_close),
    **dict.fromkeys(["sqlite", "sqlite_wal"], open_database),
    **dict.fromkeys(["h5py", "h5py_stdio"], open_h5py_file),
    "binary": open_binary_file,
    "os_descriptor": open_descriptor,
    "truncated_gzip": open_truncated_gzip_file,
    "diskless": open_diskless_dataset,
    "zip": open_zip_archive,
    "zlib": open_zlib_file,
    "hdf5": open_hdf5_file,
    "renamed": lambda: replace_file,
    "file_per_step": lambda: create_record_file,
    "shell": lambda: append_in_shell,
}
write_record = OPENERS[way]()


def run_step(task: floe.Task) -> floe.Step:
    write_record(task.step_index)
    time.sleep(0.05)
    return floe.Step.DONE if os.path.exists("done") else floe.Step.NEXT


with open_files:
    floe.connect().run_task(run_step)
