#!/usr/bin/python3
"""Measures the rate and the nodes' processor time of a freeze of incompressible pages, and of reading them back after a
power cut, with no limiters. A --directory on tmpfs removes the disk's limit too, but adds its copies to the time."""

import argparse
import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from cluster_options import add_cluster_options, create_cluster
from freeze import get_page_counts
from harness.cluster import LocalCluster
from harness.workload import PAGE_SIZE, DeferredWorkloadProcess, start_workload


def get_processor_seconds(stat_file: Path) -> float:
    user_ticks, system_ticks = stat_file.read_text().rpartition(")")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def measure_phase(name: str, cluster: LocalCluster, arguments: argparse.Namespace, size: int) -> Iterator[None]:
    process_ids = [cluster.get_process_group(node) for node in range(arguments.nodes)]
    files = [Path(f"/proc/{process_id}/stat") for process_id in process_ids]
    files.append(Path(f"/proc/{process_ids[-1]}/task/{process_ids[-1]}/stat"))
    with contextlib.ExitStack() as stack:
        if arguments.profile:
            options = ["--quiet", "-g", "--event=cpu-clock", f"--output={arguments.profile / name}.perf"]
            command = ["perf", "record", *options, "--pid", ",".join(map(str, process_ids))]
            stack.callback(stack.enter_context(subprocess.Popen(command)).send_signal, signal.SIGINT)
            time.sleep(1)
        initial_seconds = [get_processor_seconds(file) for file in files]
        start_time = time.monotonic()
        yield
        rate = size / (time.monotonic() - start_time) / 1e9
        costs = [(get_processor_seconds(file) - initial) * 1e9 / size for file, initial in zip(files, initial_seconds)]
    print(
        f"{name}: {rate:.2f} GB/s; CPU seconds a GB: {sum(costs[:-1]):.2f} on all nodes, "
        f"{costs[-2]:.2f} on the hottest, {costs[-1]:.2f} on its event loop",
        flush=True,
    )


def pin_nodes(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    """Gives the last node the first `hot_cores` cores of this process, and the other nodes the rest."""
    cores = sorted(os.sched_getaffinity(0))
    for node in range(arguments.nodes):
        own_cores = cores[:arguments.hot_cores] if node == arguments.nodes - 1 else cores[arguments.hot_cores:]
        for thread_id in os.listdir(f"/proc/{cluster.get_process_group(node)}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), own_cores)


def run_benchmark(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    create_cluster(cluster, arguments)
    slices = []
    page_count = 0
    for node, count in get_page_counts(arguments).items():
        for _ in range(arguments.clients):
            slices.append((node, {"first_page": page_count, "page_count": count // arguments.clients}))
            page_count += count // arguments.clients
    size = page_count * PAGE_SIZE
    for writer in [start_workload(cluster, node, "fill", size=size, **pages) for node, pages in slices]:
        writer.wait()
    time.sleep(1)  # The status shows the previous heartbeat.
    dirty_size = sum(node["dirty_bytes"] for node in cluster.get_status()["nodes"])
    if arguments.hot_cores:
        pin_nodes(cluster, arguments)
    with measure_phase("freeze", cluster, arguments, dirty_size):
        cluster.run("freeze", "--alarm")
    cluster.cut_power()
    readers = [DeferredWorkloadProcess(cluster, node, "verify", **pages) for node, pages in slices]
    cluster.power_on()
    with measure_phase("read", cluster, arguments, size):
        for reader in readers:
            reader.start()
        assert sum(reader.wait()["filled_page_count"] for reader in readers) == page_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=12, deadline=240)
    parser.set_defaults(disk_rate=0, network_rate=0, hot_nodes=1)
    parser.add_argument("--dirty", type=float, default=4096, help="the bytes written before the alarm, in MiB")
    parser.add_argument("--skew", choices=["hot", "even"], default="hot", help="whether one node writes them, or all")
    parser.add_argument("--clients", type=int, default=8, help="the writers, and then readers, on each such node")
    parser.add_argument("--hot-cores", type=int, help="during the freeze, the hot node has this many cores to itself")
    parser.add_argument("--profile", type=Path, help="a directory for a `perf` profile of the nodes in each phase")
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        run_benchmark(cluster, arguments)


if __name__ == "__main__":
    main()
