"""Appends the index of each step to the file sys.argv[2], through a buffer that sys.argv[1] makes hard to find."""

import bz2
import ctypes
import gc
import gzip
import io
import lzma
import os
import sys
import time

import floe


class HistoryFile(io.TextIOWrapper):
    pass


mode, path = sys.argv[1:]
descriptor = os.open(path if mode == "late_object" else os.devnull, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
binary_file = open(path if mode == "late_wrapper" else os.devnull, "ab")
histories = [open(path, "a")] if mode == "frozen" else []
if mode == "frozen":
    gc.freeze()
if mode == "gzip":
    histories.append(io.TextIOWrapper(gzip.GzipFile(path, "ab")))  # type: ignore[arg-type]
if mode == "bz2":
    histories.append(io.TextIOWrapper(bz2.BZ2File(path, "ab")))
if mode == "lzma":
    histories.append(io.TextIOWrapper(lzma.LZMAFile(path, "ab")))
if mode == "closed_gzip_reader":
    with open(__file__, "rb") as source:
        reader = gzip.GzipFile(fileobj=source)
if mode == "subclass":
    histories.append(HistoryFile(open(path, "ab")))


def run_step(task: floe.Task) -> floe.Step:
    if task.step_index == 2 and mode == "reused_descriptor":
        os.close(descriptor)
        histories.append(open(path, "a"))
    if task.step_index == 2 and mode == "late_object":
        histories.append(open(descriptor, "a"))
    if task.step_index == 2 and mode == "late_wrapper":
        histories.append(io.TextIOWrapper(binary_file))
    if mode.endswith(".so"):
        ctypes.CDLL(mode).append_record(path.encode(), len(path.encode()), task.step_index)
    elif histories:
        print(task.step_index, file=histories[0])
    else:
        with open(path, "a") as history:
            print(task.step_index, file=history)
    time.sleep(0.01)
    return floe.Step.NEXT


floe.connect().run_task(run_step)
