#!/usr/bin/python3
"""Measures what checkpoints cost the three-dimensional floe-ocean on one node, whose tasks use all of its cores.

The other 4 nodes only store fragments, on the remaining cores. At the default rate the 5 disks take the node's pages as
fast as one disk of 150 MB/s does in a large cluster."""

import argparse
import os
import time
from pathlib import Path

from cluster_options import MEGABYTE, format_rate
from harness.cluster import LocalCluster
from harness.processes import get_program, read_memory_size
from ocean_freeze import DATA_DIRECTORY, wait_for_step

NODE = 3
NODE_COUNT = 5
STEP_COUNT = 3


def create_cluster(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[arguments.tasks:])
    memory, disk_rate = f"{arguments.memory}MiB", format_rate(arguments.disk_rate)
    cluster.create(NODE_COUNT, memory=memory, checkpoint_interval="off", deadline="600s", disk_rate=disk_rate)
    cluster.run("freeze")
    cluster.cut_power()
    path = cluster.get_node_directory(NODE) / "node.toml"
    path.write_text(f"cores = {cores[:arguments.tasks]}\n{path.read_text()}")
    cluster.power_on()


def wait_for_steps(cluster: LocalCluster, step_count: int) -> tuple[int, float]:
    """Returns the index and the time of the boundary after `step_count` more steps."""
    status = wait_for_step(cluster, cluster.get_job("ocean")["step_index"] + step_count)
    return status["jobs"][0]["step_index"], time.monotonic()


def measure_checkpoint(cluster: LocalCluster) -> None:
    first_index, first_time = wait_for_steps(cluster, 1)
    start_index, start_time = wait_for_steps(cluster, STEP_COUNT)
    step_seconds = (start_time - first_time) / (start_index - first_index)
    cluster.run("checkpoint")
    seconds = time.monotonic() - start_time
    end_index, end_time = wait_for_steps(cluster, STEP_COUNT)  # Those that make the clean pages dirty again.
    lost_seconds = end_time - start_time - (end_index - start_index) * step_seconds
    peak_size = read_memory_size(cluster.get_process_group(NODE), "VmHWM")
    print(
        f"a checkpoint of {seconds:.2f} s cost {lost_seconds:.2f} s ({lost_seconds / seconds:.2f}); "
        f"a step takes {step_seconds:.2f} s; the node's process has had {peak_size / MEGABYTE:.0f} MB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--tasks", type=int, default=4, help="of the model")
    parser.add_argument("--refine", type=int, default=2, help="the state has 1 GB times its square")
    parser.add_argument("--memory", type=int, default=6144, help="of each node, in MiB")
    parser.add_argument("--disk-rate", type=float, default=40, help="in MB/s")
    parser.add_argument("--checkpoints", type=int, default=2, help="their number")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        cluster.run(
            *("run", "--name", "ocean", "--tasks", arguments.tasks, "--on", NODE, "--background", "--"),
            *(get_program("floe-ocean"), "--relief", DATA_DIRECTORY / "etopo20.cdf", "--refine", arguments.refine),
            *("--winds", DATA_DIRECTORY / "coads_climatology.cdf", "--steps", 10**9, "--levels", 30),
            *("--climatology", DATA_DIRECTORY / "levitus_climatology.cdf", "--output", cluster.directory / "ocean.nc"),
        )
        wait_for_step(cluster, 4)
        for _ in range(arguments.checkpoints):
            measure_checkpoint(cluster)


if __name__ == "__main__":
    main()
