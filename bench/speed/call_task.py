"""Repeats one kind of call, as a task of a job or as a rank of mpirun, and prints the microseconds for each.

Usage: call_task.py OPERATION BYTE_COUNT REPEAT_COUNT
"""

import importlib
import os
import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np

OPERATION, BYTE_COUNT, REPEAT_COUNT = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
WARM_UP_COUNT = 2
IS_TASK = "FLOE_TASK_INDEX" in os.environ
INDEX = int(os.environ["FLOE_TASK_INDEX" if IS_TASK else "OMPI_COMM_WORLD_RANK"])
library = importlib.import_module("floe" if IS_TASK else "mpi4py.MPI")
sent = np.ones((2, max(BYTE_COUNT // 8, 1)))
received = np.ones_like(sent)
open_descriptor = -1


def write_file(path: str, flags: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    assert os.write(descriptor, sent[0].data) == sent[0].nbytes
    os.close(descriptor)


def extend_file(_task: Any, _number: int) -> None:
    global open_descriptor
    if open_descriptor < 0:
        open_descriptor = os.open(f"log-{INDEX}", os.O_WRONLY | os.O_CREAT)
    assert os.write(open_descriptor, sent[0].data) == sent[0].nbytes


def replace_file(_task: Any, _number: int) -> None:
    write_file(f"new-{INDEX}", os.O_TRUNC)
    os.rename(f"new-{INDEX}", f"restart-{INDEX}")


def exchange_rows(task: Any, number: int) -> None:
    count = task.count if IS_TASK else task.size
    peers = [(INDEX - 1) % count, (INDEX + 1) % count]
    sent.fill(number)
    if IS_TASK:
        task.exchange(zip(peers, sent), zip(peers, received))
    else:
        library.Request.Waitall([*map(task.Irecv, received, peers), *map(task.Isend, sent, peers)])
    assert received[0, -1] == received[1, -1] == number


def reduce_row(task: Any, number: int) -> None:
    sent[0].fill(number)
    if not IS_TASK:
        task.Allreduce(sent[0], received[0])
    result = task.allreduce(sent[0]) if IS_TASK else received[0]
    assert result[-1] == number * (task.count if IS_TASK else task.size)


OPERATIONS: dict[str, Callable[[Any, int], None]] = {
    "step": lambda task, number: None if IS_TASK else task.Barrier(),
    "exchange": exchange_rows,
    "allreduce": reduce_row,
    "extend": extend_file,
    "overwrite": lambda task, number: write_file(f"restart-{INDEX}", 0),
    "create": lambda task, number: write_file(f"part-{INDEX}-{number}", 0),
    "replace": replace_file,
}
call_count = 0
start_time = 0.0


def make_call(task: Any) -> bool:
    """Returns whether it was the last."""
    global call_count, start_time
    if call_count == WARM_UP_COUNT:
        start_time = time.perf_counter()
    OPERATIONS[OPERATION](task, call_count)
    call_count += 1
    if call_count == WARM_UP_COUNT + REPEAT_COUNT and INDEX == 0:
        print(1e6 * (time.perf_counter() - start_time) / REPEAT_COUNT)
    return call_count == WARM_UP_COUNT + REPEAT_COUNT


def run_step(task: Any) -> Any:
    while not make_call(task):
        if OPERATION == "step":
            return library.Step.NEXT
    return library.Step.DONE


if IS_TASK:
    library.connect().run_task(run_step)
else:
    while not make_call(library.COMM_WORLD):
        pass
