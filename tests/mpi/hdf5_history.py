"""An mpi4py program that never flushes its open files, and adds a record to each in every step.

Usage: hdf5_history.py serial|parallel|mpi-io. With `serial` each rank has an HDF5 file, and otherwise they share one.
"""

import os
import sys
import time

import h5py
import numpy as np
from mpi4py import MPI

import floe

communicator = MPI.COMM_WORLD
restart_directory = floe.get_restart_directory()
assert restart_directory is not None
path = restart_directory / "step"
step = int(path.read_text()) if path.exists() else 0
mode = sys.argv[1]
if mode == "mpi-io":
    raw_file = MPI.File.Open(communicator, "history", MPI.MODE_CREATE | MPI.MODE_WRONLY)
else:
    options = {"driver": "mpio", "comm": communicator} if mode == "parallel" else {}
    file = h5py.File("history" if options else f"history{communicator.rank}", "a" if step > 0 else "w", **options)
    if step == 0:
        file.create_dataset("step", (0, communicator.size), "i8", maxshape=(None, communicator.size))
    records = file["step"]
while not communicator.bcast(os.path.exists("stop")):
    if floe.should_save(step):
        path.write_text(str(step))
        floe.complete_save()
    if mode == "mpi-io":
        raw_file.Write_at_all(8 * (step * communicator.size + communicator.rank), np.array([step]))
    else:
        records.resize(len(records) + 1, axis=0)
        records[-1, communicator.rank] = step
    time.sleep(0.005)
    step += 1
raw_file.Close() if mode == "mpi-io" else file.close()
if communicator.rank == 0:
    print("step count", step)
