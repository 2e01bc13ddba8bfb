#!/usr/bin/python3
"""Measures the longest time for which a node with many writable pages answers nothing, in each kind of operation.

It needs --size of memory, and twice that for "checkpoint" and "move". The pages compress to almost nothing,
but the file system must have five times the size of their region free."""

import argparse
import os
import time
from collections.abc import Callable
from pathlib import Path

from cluster_options import time_call
from harness.cluster import LocalCluster
from harness.large_state import DelayMeter, LargeWriters
from harness.processes import get_program
from harness.workload import PAGE_SIZE

NODE = 3
TIMEOUT_SECONDS = 900
OPERATIONS = ("checkpoint", "freeze", "restore", "exit", "detach", "delete", "move")


def measure_operation(cluster: LocalCluster, name: str, action: Callable[[], object]) -> None:
    dirty_bytes = cluster.get_status()["nodes"][NODE]["dirty_bytes"]
    with DelayMeter(cluster, NODE) as meter:
        _, seconds = time_call(action)
        time.sleep(1)
    print(
        f"{name} with {dirty_bytes / 2**30:.1f} GiB dirty: {seconds:.1f} s, "
        f"longest delay {meter.longest_seconds * 1000:.0f} ms, "
        f"most processor time in a delay {meter.longest_processor_seconds * 1000:.0f} ms, "
        f"load average {os.getloadavg()[0]:.0f}",
        flush=True,
    )


def measure_move(cluster: LocalCluster, page_count: int, arguments: argparse.Namespace) -> None:
    command = (get_program("floe-large-writer"), "task", page_count, arguments.stride)
    cluster.run("run", "--name", "job", "--tasks", arguments.clients, "--on", NODE, "--background", "--", *command)
    cluster.wait_for_step("job", 3)
    measure_operation(cluster, "move", lambda: cluster.run("detach", NODE, timeout=TIMEOUT_SECONDS))


def measure_writers(cluster: LocalCluster, page_count: int, arguments: argparse.Namespace) -> None:
    commands = {"freeze": ("freeze", "--alarm"), "detach": ("detach", str(NODE)), "delete": ("delete", "state")}
    writers = None
    for name in arguments.operations:
        if writers is None:
            writers = LargeWriters(cluster, NODE, page_count, arguments.stride, arguments.clients)
            writers.wait_for_pass(3)
        if name == "exit":
            measure_operation(cluster, name, writers.kill)
        else:
            command = commands.get(name, (name,))
            measure_operation(cluster, name, lambda: cluster.run(*command, timeout=TIMEOUT_SECONDS))
        if name in ("restore", "exit", "detach", "delete"):
            writers.kill()
            if name == "restore":
                print(f"verified {min(writers.verify(NODE))} whole passes", flush=True)
            writers = None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--size", type=float, default=8, help="of the writable pages, in GiB")
    parser.add_argument("--clients", type=int, default=1, help="among which the pages are divided")
    parser.add_argument("--stride", type=int, default=1, help="in pages; above 1 the pages are scattered")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    parser.add_argument("operations", nargs="+", choices=OPERATIONS, help='in order; "move" stands alone')
    arguments = parser.parse_args()

    page_count = int(arguments.size * 2**30) // PAGE_SIZE
    with LocalCluster(arguments.directory) as cluster:
        memory = f"{int(2048 * arguments.size * arguments.stride)}MiB"
        cluster.create(5, memory=memory, checkpoint_interval="off", deadline="600s")
        (measure_move if arguments.operations == ["move"] else measure_writers)(cluster, page_count, arguments)


if __name__ == "__main__":
    main()
