#!/usr/bin/python3
"""Measures the longest time for which a node with many writable pages answers nothing, in each kind of operation.

It needs up to --memory of RAM. The pages compress to almost nothing, but the file system must have five times the size
of their region free."""

import argparse
import os
import time
from collections.abc import Callable
from pathlib import Path

from cluster_options import time_call
from harness.cluster import LocalCluster
from harness.large_state import DelayMeter, LargeWriters
from harness.processes import get_program, wait_until
from harness.workload import PAGE_SIZE

NODE = 3
TIMEOUT_SECONDS = 900
NODE_TIMEOUT = "10s"
OPERATIONS = ("checkpoint", "freeze", "restore", "exit", "detach", "delete")
JOB_OPERATIONS = ("checkpoint", "freeze", "restore", "power-on", "death", "detach")  # The last two remove the node.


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


def measure_job(cluster: LocalCluster, page_count: int, arguments: argparse.Namespace) -> None:
    def wait_for_steps(description: str) -> None:
        step_index = cluster.get_job("job")["step_index"] + 2

        def has_reached_step() -> bool:
            return bool(cluster.get_job("job")["step_index"] >= step_index)

        _, seconds = time_call(lambda: wait_until(has_reached_step, f"two steps end {description}", TIMEOUT_SECONDS))
        print(f"  two steps {description}: {seconds:.1f} s", flush=True)

    def lose_node() -> None:
        generation = cluster.get_status()["generation"]
        cluster.kill_nodes(NODE)

        def is_restored() -> bool:
            status = cluster.get_status()
            return bool(status["generation"] > generation and status["state"] == "running")

        wait_until(is_restored, "the cut is restored", TIMEOUT_SECONDS)

    command = (get_program("floe-large-writer"), "task", page_count, arguments.stride)
    cluster.run("run", "--name", "job", "--tasks", arguments.clients, "--on", NODE, "--background", "--", *command)
    wait_for_steps("after the start")
    wait_for_steps("at full speed")
    commands = {"freeze": ("freeze", "--alarm"), "detach": ("detach", str(NODE))}
    for name in arguments.operations:
        if name == "power-on":
            cluster.cut_power()
            print(f"power-on: {time_call(cluster.power_on)[1]:.1f} s", flush=True)
        elif name == "death":
            print(f"death, with a node timeout of {NODE_TIMEOUT}: {time_call(lose_node)[1]:.1f} s", flush=True)
        else:
            measure_operation(cluster, name, lambda: cluster.run(*commands.get(name, (name,)), timeout=TIMEOUT_SECONDS))
        if name != "freeze":
            wait_for_steps(f"after the {name}")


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
    parser.add_argument("--memory", type=float, help="of each node, in GiB; by default twice the region")
    parser.add_argument("--job", action="store_true", help=f"the clients are tasks, for {', '.join(JOB_OPERATIONS)}")
    parser.add_argument("operations", nargs="+", choices=sorted({*OPERATIONS, *JOB_OPERATIONS}), help="in order")
    arguments = parser.parse_args()
    if invalid_names := set(arguments.operations) - set(JOB_OPERATIONS if arguments.job else OPERATIONS):
        parser.error(f"{', '.join(sorted(invalid_names))}: only {'without' if arguments.job else 'with'} --job")

    page_count = int(arguments.size * 2**30) // PAGE_SIZE
    with LocalCluster(arguments.directory) as cluster:
        memory = f"{int(1024 * (arguments.memory or 2 * arguments.size * arguments.stride))}MiB"
        cluster.create(5, memory=memory, checkpoint_interval="off", deadline="600s", node_timeout=NODE_TIMEOUT)
        (measure_job if arguments.job else measure_writers)(cluster, page_count, arguments)


if __name__ == "__main__":
    main()
