#!/usr/bin/python3
"""Measures alarm-to-safe time. Each run dirties incompressible pages on a new cluster, times `floe freeze` from
outside, kills every process, wipes up to two disks, powers on and verifies every byte."""

import argparse
import dataclasses
import os
import sys
import time
from typing import Optional

from cluster_options import MEBIBYTE, MEGABYTE, add_cluster_options, create_cluster, format_rate
from cluster_options import get_roofline_seconds, time_call
from harness.cluster import LocalCluster
from harness.dirty_load import Writers, get_segment_sizes
from harness.workload import PAGE_SIZE, start_workload

SCATTER_FACTOR = 4
LOCAL_FLUSH_SECONDS = 4


@dataclasses.dataclass
class Measurement:
    writer_count: int
    dirty_bytes: int
    hottest_bytes: int
    seconds: float
    predicted_seconds: float
    roofline_seconds: float
    written_bytes: int
    power_on_seconds: float = 0
    read_seconds: float = 0
    read_roofline_seconds: float = 0
    local_seconds: float = 0


def get_page_counts(arguments: argparse.Namespace) -> dict[int, int]:
    """Divides the dirty pages among the nodes. The hottest are the last, which are not controllers."""
    writer_count = min(arguments.hot_nodes, arguments.nodes) if arguments.skew == "hot" else arguments.nodes
    weights = [1 / (rank + 1) if arguments.skew == "zipf" else 1 for rank in range(writer_count)]
    pages_per_weight = arguments.dirty * MEBIBYTE / PAGE_SIZE / sum(weights)
    return {arguments.nodes - 1 - rank: max(1, round(weight * pages_per_weight)) for rank, weight in enumerate(weights)}


def write_pages(cluster: LocalCluster, page_counts: dict[int, int], is_scattered: bool = False) -> Writers:
    """Makes `page_counts` writes; if `is_scattered`, to random pages of equal ranges that are several times larger."""
    if is_scattered:
        count = max(page_counts.values())
        writers = Writers(cluster, dict.fromkeys(page_counts, SCATTER_FACTOR * count), count=count, pattern="uniform")
    else:
        writers = Writers(cluster, page_counts, is_single_pass=True)
    for process in writers.processes.values():
        process.wait()
    return writers


def add_clean_pages(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    """Fills a second region evenly from all nodes, and saves it in a checkpoint."""
    page_count = round(arguments.clean * MEBIBYTE / PAGE_SIZE / arguments.nodes)
    size = arguments.nodes * page_count * PAGE_SIZE
    fillers = [
        start_workload(cluster, node, "fill", region="clean", size=size, first_page=page, page_count=page_count)
        for node, page in enumerate(range(0, arguments.nodes * page_count, page_count))
    ]
    for filler in fillers:
        filler.wait()
    cluster.run("checkpoint")


def measure_local_rate(arguments: argparse.Namespace) -> float:
    """Returns the bytes per second of a flush to one node's own disk, with no redundancy, through the same limiter."""
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, argparse.Namespace(**{**vars(arguments), "nodes": 1}))
        write_pages(cluster, {0: round(LOCAL_FLUSH_SECONDS * arguments.disk_rate * MEGABYTE / PAGE_SIZE)})
        report, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
        return float(report["flushed_bytes"] / seconds)


def get_read_roofline_seconds(arguments: argparse.Namespace, sizes: list[int], lost_count: int) -> float:
    """The time that the remaining disks need to read `sizes`, or the busiest reader's link for its share."""
    link_rate, disk_rate = [rate * MEGABYTE or float("inf") for rate in (arguments.network_rate, arguments.disk_rate)]
    return float(max(sum(sizes) / ((arguments.nodes - lost_count) * disk_rate), max(sizes) / link_rate))


def measure_freeze(arguments: argparse.Namespace) -> Measurement:
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        if arguments.clean:
            add_clean_pages(cluster, arguments)
        writers = write_pages(cluster, get_page_counts(arguments), arguments.skew == "scattered")
        time.sleep(1)  # The hundreds of writers that have just exited do not compete with the freeze.
        status = cluster.get_status()
        initial_bytes = sum(get_segment_sizes(cluster).values())
        if arguments.slow_disk:
            cluster.set_rates(arguments.nodes - 1, disk_rate=format_rate(arguments.disk_rate / 10))
        report, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
        cluster.cut_power()
        print(f"frozen in {seconds:.3f} s; restoring", file=sys.stderr)

        dirty_sizes = [node["dirty_bytes"] for node in status["nodes"]]
        measurement = Measurement(
            writer_count=len(writers.processes),
            dirty_bytes=sum(dirty_sizes),
            hottest_bytes=max(dirty_sizes),
            seconds=seconds,
            predicted_seconds=status["predicted_freeze_seconds"],
            roofline_seconds=get_roofline_seconds(arguments, dirty_sizes),
            written_bytes=sum(get_segment_sizes(cluster).values()) - initial_bytes,
        )
        lost_count = min(arguments.lost_disks, report["redundancy"])
        cluster.wipe_disks(*range(arguments.nodes - lost_count, arguments.nodes))
        measurement.read_roofline_seconds = get_read_roofline_seconds(arguments, dirty_sizes, lost_count)
        readers = writers.prepare_readers(pattern="uniform" if arguments.skew == "scattered" else "sequential")
        _, measurement.power_on_seconds = time_call(cluster.power_on)
        _, measurement.read_seconds = time_call(lambda: writers.verify(writers.get_counts(), readers))
        return measurement


def measure_with_local_flush(arguments: argparse.Namespace) -> Measurement:
    measurement = measure_freeze(arguments)
    if arguments.disk_rate:
        measurement.local_seconds = measurement.hottest_bytes / measure_local_rate(arguments)
    return measurement


def format_measurement(measurement: Measurement) -> str:
    line = f"{measurement.seconds:.3f} s for {measurement.dirty_bytes / MEBIBYTE:.0f} MiB dirty"
    if measurement.roofline_seconds:
        ratio = measurement.seconds / measurement.roofline_seconds
        line += f", {ratio:.2f}x the roofline of {measurement.roofline_seconds:.3f} s"
    if measurement.local_seconds:
        line += f"; local disks {measurement.local_seconds:.1f} s"
    return (
        f"{line}; predicted {measurement.predicted_seconds:.2f} s; "
        f"wrote {measurement.written_bytes / max(measurement.dirty_bytes, 1):.3f}x; "
        f"power-on {measurement.power_on_seconds:.1f} s; "
        f"read {measurement.read_seconds:.2f} s, roofline {measurement.read_roofline_seconds:.2f} s"
    )


def parse_arguments(words: Optional[list[str]] = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=64, deadline=240)
    parser.add_argument("--dirty", type=float, default=320, help="the bytes written before the alarm, in MiB")
    parser.add_argument("--clean", type=float, default=0, help="further bytes that a checkpoint has saved, in MiB")
    parser.add_argument(
        "--skew", choices=["hot", "even", "zipf", "scattered"], default="hot", help="how the nodes share them"
    )
    parser.add_argument("--hot-nodes", type=int, default=4, help="the number of writing nodes with --skew hot")
    parser.add_argument("--slow-disk", action="store_true", help="one disk falls to a tenth of its rate at the alarm")
    parser.add_argument("--lost-disks", type=int, default=2, help="the number of disks that are wiped")
    parser.add_argument("--runs", type=int, default=3, help="the number of freezes")
    return parser.parse_args(words)


def main() -> None:
    arguments = parse_arguments()
    load_average = os.getloadavg()[0]
    times = []
    for _ in range(arguments.runs):
        measurement = measure_with_local_flush(arguments)
        print(format_measurement(measurement), flush=True)
        times.append(measurement.seconds)
    print(f"every byte restored; worst of {len(times)}: {max(times):.3f} s; initial load average {load_average:.0f}")


if __name__ == "__main__":
    main()
