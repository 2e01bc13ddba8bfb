"""An mpi4py program. Rank 0 keeps a text file and a NetCDF file open, and adds a record to each in every step."""

import os
import time

import netCDF4
from mpi4py import MPI

import floe

communicator = MPI.COMM_WORLD
restart_directory = floe.get_restart_directory()
assert restart_directory is not None
path = restart_directory / "step"
step = int(path.read_text()) if path.exists() else 0
if communicator.rank == 0:
    text_file = open("history.txt", "a")
    dataset = netCDF4.Dataset("history.nc", "a" if step > 0 else "w")
    if step == 0:
        dataset.createDimension("time", None)
        dataset.createVariable("step", "i8", ["time"])
while not communicator.bcast(os.path.exists("stop")):
    if floe.should_save(step):
        path.write_text(str(step))
        try:
            floe.complete_save(not os.path.exists("invalid"))
        except floe.InvalidArgumentError as error:
            print(error)
    if communicator.rank == 0:
        print(step, file=text_file)
        dataset["step"][len(dataset["step"])] = step
    time.sleep(0.005)
    step += 1
if communicator.rank == 0:
    dataset.close()
    print("step count", step)
