"""time_calls.c through the package floe."""

import sys
import time

import numpy as np
from numpy.typing import NDArray

import floe

operation, value_count, repeat_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
client = floe.connect()
shared = client.open_array(sys.argv[2], value_count)
local = np.zeros(value_count)
start_time = 0.0


def list_faces(first: int, second: int) -> list[tuple[int, NDArray[np.float64]]]:
    tile = shared.reshape(30, 22, 22)
    return [(0, face) for index in (first, second) for face in (tile[:, index, 1:-1], tile[:, 1:-1, index])]


def run_step(task: floe.Task) -> floe.Step:
    global start_time
    if task.step_index == 0:
        shared[:] = 0
        start_time = time.perf_counter()
    if operation == "step":
        if task.step_index < repeat_count:
            return floe.Step.NEXT
    elif operation == "yield":
        for _ in range(repeat_count):
            task.should_yield()
    elif operation == "allreduce":
        for _ in range(repeat_count):
            task.allreduce(local) if value_count > 1 else task.allreduce(0.0)
    elif operation == "exchange":
        for _ in range(repeat_count):
            task.exchange(list_faces(1, 20), list_faces(21, 0))
    elif operation == "exchange-kept":
        exchange = floe.Exchange(list_faces(1, 20), list_faces(21, 0))
        for _ in range(repeat_count):
            task.exchange(exchange)
    elif operation == "read":
        for _ in range(repeat_count):
            client.read(shared, out=local)
    else:
        for _ in range(repeat_count):
            np.add(shared, 1, out=shared)
        assert shared[0] == repeat_count
    print((time.perf_counter() - start_time) / repeat_count)
    return floe.Step.DONE


client.run_task(run_step)
