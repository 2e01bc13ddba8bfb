#!/usr/bin/python3
"""Measures alarm-to-safe time. Each run dirties incompressible pages on a new cluster, times `floe freeze` from
outside, kills every process, wipes up to two disks, powers on and verifies every byte."""

import argparse
import os
import time

from cluster_options import MEBIBYTE, MEGABYTE, add_cluster_options, create_cluster, get_roofline_seconds
from harness.cluster import LocalCluster
from harness.dirty_load import Writers
from harness.workload import PAGE_SIZE


def get_page_counts(arguments: argparse.Namespace) -> dict[int, int]:
    """Divides the dirty pages among the nodes. The hottest are the last, which are not controllers."""
    writer_count = min(arguments.hot_nodes, arguments.nodes) if arguments.skew == "hot" else arguments.nodes
    weights = [1 / (rank + 1) if arguments.skew == "zipf" else 1 for rank in range(writer_count)]
    pages_per_weight = arguments.dirty * MEBIBYTE / PAGE_SIZE / sum(weights)
    return {arguments.nodes - 1 - rank: max(1, round(weight * pages_per_weight)) for rank, weight in enumerate(weights)}


def measure_freeze(arguments: argparse.Namespace) -> float:
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        page_counts = get_page_counts(arguments)
        writers = Writers(cluster, page_counts, is_single_pass=True)
        for process in writers.processes.values():
            process.wait()
        status = cluster.get_status()
        start_time = time.monotonic()
        report = cluster.run_json("freeze", "--alarm")
        seconds = time.monotonic() - start_time
        cluster.cut_power()

        dirty_sizes = [node["dirty_bytes"] for node in status["nodes"]]
        line = (
            f"{seconds:.3f} s for {sum(dirty_sizes) / MEBIBYTE:.1f} MiB dirty at the alarm "
            f"({report['flushed_bytes'] / MEBIBYTE:.1f} flushed); predicted {status['predicted_freeze_seconds']:.3f} s"
        )
        if roofline := get_roofline_seconds(arguments, dirty_sizes):
            line += f"; roofline {roofline:.3f} s, exceeded {seconds / roofline:.2f}x"
        if arguments.disk_rate:
            local_seconds = max(dirty_sizes) / (arguments.disk_rate * MEGABYTE)
            line += f"; local disks alone {local_seconds:.1f} s, {local_seconds / seconds:.2f}x as long"
        print(f"{line}; load average {os.getloadavg()[0]:.0f}", flush=True)

        cluster.wipe_disks(*list(reversed(range(arguments.nodes)))[: report["redundancy"]])
        cluster.power_on()
        writers.verify(page_counts)
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=64, deadline=240)
    parser.add_argument("--dirty", type=float, default=320, help="the bytes written before the alarm, in MiB")
    parser.add_argument("--skew", choices=["hot", "even", "zipf"], default="hot", help="how the nodes share them")
    parser.add_argument("--hot-nodes", type=int, default=4, help="the number of writing nodes with --skew hot")
    parser.add_argument("--runs", type=int, default=3, help="the number of freezes")
    arguments = parser.parse_args()
    times = [measure_freeze(arguments) for _ in range(arguments.runs)]
    print(f"every byte restored; worst of {len(times)}: {max(times):.3f} s")


if __name__ == "__main__":
    main()
