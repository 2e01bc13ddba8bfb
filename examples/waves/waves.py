"""Waves from a drop in a square basin, in NumPy, with history files that a restore neither duplicates nor loses.

    floe run --name waves --tasks 4 --restartable -- python3 waves.py --size 512 --steps 1000 --history history

Each task owns a block of rows, and reads its neighbours' edge rows in place.
"""

import argparse
import os
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import floe

COURANT_NUMBER = 0.5
STEPS_PER_RECORD = 100

Field = NDArray[np.float64]


def make_drop(size: int, first: int, end: int) -> Field:
    """Returns the interior of rows `first` to `end` of the initial surface."""
    rows, columns = np.ogrid[first:end, 1:size - 1]
    squared_distance = ((rows - 0.4 * size) ** 2 + (columns - 0.3 * size) ** 2) / (0.1 * size) ** 2
    return np.asarray(np.maximum(1 - squared_distance, 0) ** 2)


def advance_rows(previous: Field, current: Field, first: int, end: int) -> Field:
    """Returns the interior of rows `first` to `end` of the next surface."""
    centre = current[first:end, 1:-1]
    neighbours = current[first - 1:end - 1, 1:-1] + current[first + 1:end + 1, 1:-1]
    neighbours += current[first:end, :-2] + current[first:end, 2:]
    return np.asarray(2 * centre - previous[first:end, 1:-1] + COURANT_NUMBER**2 * (neighbours - 4 * centre))


def write_record(path: Path, surface: Field) -> None:
    """Replaces `path` atomically and durably, so a repeated step writes the same file and a later cut implies it."""
    temporary_path = path.with_suffix(".partial")
    with open(temporary_path, "wb") as file:
        np.save(file, surface)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def run_step(task: floe.Task, levels: Field, options: argparse.Namespace) -> floe.Step:
    """Reads two time levels and writes the third, so that the step can be repeated from its start."""
    size, step = options.size, task.step_index
    first, end = (1 + (size - 2) * index // task.count for index in (task.index, task.index + 1))
    previous, current, following = (levels[(step + offset) % 3] for offset in (-1, 0, 1))
    if step == 0:
        current[first:end, 1:-1] = following[first:end, 1:-1] = make_drop(size, first, end)
    else:
        following[first:end, 1:-1] = advance_rows(previous, current, first, end)
    if step > 0 and step % STEPS_PER_RECORD == 0:
        amplitude = task.allreduce(float(np.abs(current[first:end]).max(initial=0)), floe.Reduction.MAX)
        if task.index == 0:
            print(f"step {step} amplitude {amplitude!r}")
            if options.history:
                write_record(options.history / f"step-{step:08}.npy", current)
    return floe.Step.DONE if step + 1 >= options.steps else floe.Step.NEXT


def main() -> None:
    parser = argparse.ArgumentParser(description="Waves from a drop in a square basin.")
    parser.add_argument("--size", type=int, default=512, help="grid points along each side")
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--history", type=Path, help=f"a directory for the surface of every {STEPS_PER_RECORD}th step")
    options = parser.parse_args()
    if options.history:
        options.history.mkdir(parents=True, exist_ok=True)
    with floe.connect() as client:
        levels = client.open_array("surface", (3, options.size, options.size))
        client.run_task(lambda task: run_step(task, levels, options))


if __name__ == "__main__":
    main()
