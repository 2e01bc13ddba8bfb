"""An MPI model for `floe mpirun`. Its arguments are a signal's name or "call", and code that replaces its functions.

Rank 0 appends each step to `history`, and each start to `.cache/starts`, which no restore rolls back. The model ends
once the file `stop` exists.
"""

import os
import signal
import sys
import time
from pathlib import Path

import floe
from mpi4py import MPI

world, signals = MPI.COMM_WORLD, []
rank, directory = world.rank, Path(os.environ["FLOE_RESTART_DIRECTORY"])


def append_line(path: str, *values: object) -> None:
    with open(path, "a") as file:
        file.write(" ".join(map(str, values)) + "\n")


def wait_for_file(path: str) -> None:
    while not os.path.exists(path):
        time.sleep(0.005)


def load_state() -> int:
    return int((directory / "step").read_text()) if (directory / "step").exists() else 0


def save_state(step: int) -> None:
    (directory / "step").write_text(str(step))


def is_call_due(step: int) -> bool:
    return True


def advance_model(step: int) -> None:
    time.sleep(0.005)


def finish_model(step: int) -> None:
    pass


exec(sys.argv[2])
step = load_state()
uses_signal = sys.argv[1] != "call"
if uses_signal:
    signal.signal(getattr(signal, f"SIG{sys.argv[1]}"), lambda *_: signals.append(1))
world.Barrier()
if rank == 0:
    append_line(".cache/starts", step)
while not world.bcast(os.path.exists("stop")):
    if uses_signal and world.allreduce(len(signals)):
        save_state(step)
        sys.exit(0)
    if not uses_signal and is_call_due(step) and floe.should_save(step):
        save_state(step)
        floe.complete_save()
    advance_model(step)
    if rank == 0:
        append_line("history", step)
    step += 1
finish_model(step)
