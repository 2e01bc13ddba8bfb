#!/usr/bin/python3
"""Measures the metadata of one region, in memory and on disk, as percentages of its size.

Each node writes its own range in order (dense), random pages of its own range (scattered), or random pages of the whole
region (interleaved). Random writes come in rounds with a checkpoint after each, which splits the manifests' extents."""

import argparse
import dataclasses
import time
from typing import Optional

from cluster_options import MEBIBYTE, add_cluster_options, create_cluster, get_amplification, print_fields
from harness.cluster import LocalCluster
from harness.dirty_load import get_segment_sizes
from harness.processes import Argument, read_memory_size
from harness.workload import PAGE_SIZE, run_workload, start_workload

ROUND_COUNT = 4
WARM_UP_PAGE_COUNT = 4096
# Covers the sweep after a cut, and the next trim of each node's heap.
SETTLE_SECONDS = 6


@dataclasses.dataclass
class Measurement:
    heap_percent: float
    kernel_page_table_percent: float
    first_cut_percent: float
    manifest_percent: float


LABELS = {
    "heap_percent": "The nodes' heaps, % of the region",
    "kernel_page_table_percent": "The kernel's page tables for the nodes, %",
    "first_cut_percent": "Headers, checksums and manifests of the first cut, %",
    "manifest_percent": "Written by a cut with nothing dirty, %",
}


def sum_memory_sizes(cluster: LocalCluster, field: str) -> int:
    return sum(read_memory_size(cluster.get_process_group(node), field) for node in cluster.list_started_nodes())


def allocate_buffers(cluster: LocalCluster) -> None:
    """Saves a small region from every node, so that the links' buffers are not counted as metadata."""
    nodes = cluster.list_started_nodes()
    run_workload(cluster, 0, "open", region="warm-up", size=len(nodes) * WARM_UP_PAGE_COUNT * PAGE_SIZE)
    for node in nodes:
        first_page = node * WARM_UP_PAGE_COUNT
        run_workload(cluster, node, "fill", region="warm-up", first_page=first_page, page_count=WARM_UP_PAGE_COUNT)
    cluster.run("checkpoint")


def write_round(cluster: LocalCluster, arguments: argparse.Namespace, page_count: int, seed: int) -> None:
    """`page_count` is the length of one node's range."""
    writers = []
    for node in range(arguments.nodes):
        options: dict[str, Argument] = {"seed": seed * arguments.nodes + node, "count": page_count}
        if arguments.layout != "dense":
            options.update(pattern="uniform", count=page_count // 2)
        if arguments.layout != "interleaved":
            options.update(first_page=node * page_count, page_count=page_count)
        writers.append(start_workload(cluster, node, "dirty", **options))
    for writer in writers:
        writer.wait()


def measure_cut_overhead(cluster: LocalCluster, arguments: argparse.Namespace) -> float:
    """Returns the bytes that a freeze writes, without parity, beyond the dirty pages."""
    initial_sizes = get_segment_sizes(cluster)
    flushed_bytes: int = cluster.run_json("freeze")["flushed_bytes"]
    written_bytes = sum(size - initial_sizes.get(path, 0) for path, size in get_segment_sizes(cluster).items())
    cluster.run("thaw")
    return written_bytes / get_amplification(arguments) - flushed_bytes


def measure_metadata(arguments: argparse.Namespace) -> Measurement:
    page_count = arguments.size * MEBIBYTE // PAGE_SIZE // arguments.nodes
    size = arguments.nodes * page_count * PAGE_SIZE
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        allocate_buffers(cluster)
        run_workload(cluster, 0, "open", size=size)
        time.sleep(SETTLE_SECONDS)
        initial_sizes = {field: sum_memory_sizes(cluster, field) for field in ("RssAnon", "VmPTE")}
        write_round(cluster, arguments, page_count, 0)
        first_cut_bytes = measure_cut_overhead(cluster, arguments)
        for seed in range(1, 1 if arguments.layout == "dense" else ROUND_COUNT):
            write_round(cluster, arguments, page_count, seed)
            cluster.run("checkpoint")
        time.sleep(SETTLE_SECONDS)
        memory_sizes = [sum_memory_sizes(cluster, field) - initial for field, initial in initial_sizes.items()]
        sizes = [*memory_sizes, first_cut_bytes, measure_cut_overhead(cluster, arguments)]
        return Measurement(*(100 * byte_count / size for byte_count in sizes))


def parse_arguments(words: Optional[list[str]] = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=16, deadline=240)
    parser.set_defaults(disk_rate=150, network_rate=1250)
    parser.add_argument("--size", type=int, default=8192, help="the size of the region, in MiB")
    parser.add_argument("--layout", choices=["dense", "scattered", "interleaved"], default="dense")
    return parser.parse_args(words)


if __name__ == "__main__":
    print_fields(measure_metadata(parse_arguments()), LABELS)
