#!/usr/bin/python3
"""Takes many checkpoints under load, and prints the disk use and the memory as they go.

One writer per node dirties random pages. A second one writes in a round-robin order that is agreed outside the space,
so a cut that is merely causal, and not one instant in real time, breaks the order. Every cut is checked for that."""

import argparse
import os
import statistics
from pathlib import Path

import numpy

from cluster_options import MEBIBYTE
from harness.cluster import LocalCluster
from harness.processes import list_group_members, read_memory_size
from harness.workload import PAGE_SIZE, WorkloadProcess, run_workload, start_workload

ORDERED_PAGE_COUNT = 4
REPORT_COUNT = 5
MEMORY_SAMPLE_COUNT = 10  # For each report.


def start_writers(
    cluster: LocalCluster, node_count: int, region: str, page_count: int, is_ordered: bool, **options: str
) -> list[WorkloadProcess]:
    order = {"turn_file": str(cluster.directory / "turn"), "turn_count": str(node_count)}
    return [
        start_workload(
            cluster,
            node,
            "dirty",
            region=region,
            size=node_count * page_count * PAGE_SIZE,
            first_page=node * page_count,
            page_count=page_count,
            **({**order, "turn_index": str(node)} if is_ordered else {}),
            **options,
        )
        for node in range(node_count)
    ]


def take_checked_checkpoint(cluster: LocalCluster, writers: list[WorkloadProcess]) -> float:
    """Returns the duration of the checkpoint."""
    low_count = writers[-1].get_count()
    report = cluster.run_json("checkpoint")
    high_count = writers[0].get_count() + 1
    image = cluster.directory / "image"
    cluster.run("export", "ordered", image, "--cut", report["cut"])
    pages = numpy.fromfile(image, "<u8").reshape(len(writers), ORDERED_PAGE_COUNT, -1)
    versions = pages[:, :, 0].max(axis=1).tolist()
    assert versions == sorted(versions, reverse=True) and versions[0] - versions[-1] <= 1, versions
    assert low_count <= versions[-1] and versions[0] <= high_count, (low_count, versions, high_count)
    return float(report["seconds"])


def measure_memory(cluster: LocalCluster, node_count: int) -> tuple[int, int]:
    """Returns the highest resident sizes of a node process and of an etcd member."""
    groups = [cluster.get_process_group(node) for node in range(node_count)]
    members = [member for group in groups for member in list_group_members(group) if member != group]
    node_size, etcd_size = (
        max(read_memory_size(process, "VmRSS") for process in processes) for processes in (groups, members)
    )
    return node_size, etcd_size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--checkpoints", type=int, default=200)
    parser.add_argument("--size", type=int, default=8, help="each node's part of the region, in MiB")
    parser.add_argument("--rate", default="2000", help="each node's page writes per second")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()

    with LocalCluster(arguments.directory) as cluster:
        cluster.create(arguments.nodes, checkpoint_interval="off")
        page_count = arguments.size * MEBIBYTE // PAGE_SIZE
        load = start_writers(
            cluster, arguments.nodes, "load", page_count, False, pattern="uniform", rate=arguments.rate
        )
        ordered = start_writers(cluster, arguments.nodes, "ordered", ORDERED_PAGE_COUNT, True)
        ordered[-1].wait_for_count(1)
        batch_size = arguments.checkpoints // REPORT_COUNT
        for batch_index in range(REPORT_COUNT):
            durations, disk_sizes, memory_sizes = [], [], []
            for index in range(batch_size):
                durations.append(take_checked_checkpoint(cluster, ordered))
                disk_sizes.append(sum(node["disk_used_bytes"] for node in cluster.get_status()["nodes"]) / MEBIBYTE)
                if index % max(1, batch_size // MEMORY_SAMPLE_COUNT) == 0:
                    memory_sizes.append(measure_memory(cluster, arguments.nodes))
            node_size, etcd_size = (statistics.median(sizes) for sizes in zip(*memory_sizes))
            print(
                f"{(batch_index + 1) * batch_size} checkpoints: median {statistics.median(durations):.3f} s; "
                f"disks {statistics.mean(disk_sizes):.0f} MiB, peak {max(disk_sizes):.0f}; "
                f"node {node_size / MEBIBYTE:.0f} MiB; etcd {etcd_size / MEBIBYTE:.0f} MiB; "
                f"load average {os.getloadavg()[0]:.0f}",
                flush=True,
            )
        reports = [writer.stop() for writer in load]
        print(f"longest write: {max(report['max_latency_seconds'] for report in reports):.3f} s")
        cluster.run("checkpoint")
        cluster.cut_power()
        cluster.power_on()
        restored = run_workload(cluster, 0, "verify", region="load", slices=arguments.nodes, pattern="uniform")
        assert restored["versions"] == [report["count"] for report in reports]


if __name__ == "__main__":
    main()
