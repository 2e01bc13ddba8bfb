#!/usr/bin/python3
"""Freezes some time after a cut, under steady Zipf writers of incompressible pages. Compares the time with the roofline
of the distinct bytes that they wrote since the cut, then restores and verifies them."""

import argparse
import os
import time

from cluster_options import MEGABYTE, add_cluster_options, create_cluster, get_amplification, get_roofline_seconds
from harness.cluster import LocalCluster
from harness.dirty_load import Writers
from harness.workload import PAGE_SIZE, run_workload


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=16, deadline=240)
    parser.add_argument("--writers", type=int, default=4, help="one on each of the last nodes")
    parser.add_argument("--pages", type=int, default=100_000, help="of each writer")
    parser.add_argument("--rate", type=int, default=500, help="each writer's page writes per second; 0 is unlimited")
    parser.add_argument("--seconds", type=float, default=300, help="from the cut to the alarm")
    arguments = parser.parse_args()

    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        cluster.run("checkpoint")
        nodes = range(arguments.nodes - arguments.writers, arguments.nodes)
        writers = Writers(cluster, dict.fromkeys(nodes, arguments.pages), pattern="zipf", rate=arguments.rate)
        time.sleep(arguments.seconds)
        status = cluster.get_status()
        report = cluster.run_json("freeze", "--alarm")
        counts = writers.kill()
        cluster.run("restore")
        sizes = []
        for node in nodes:
            restored = run_workload(cluster, node, "verify", pattern="zipf", **writers.ranges[node])
            assert restored["versions"][0] - counts[node] in (0, 1), (restored, counts)
            sizes.append((arguments.pages - restored["zero_page_count"]) * PAGE_SIZE)

    early_bytes = sum(node["disk_used_bytes"] for node in status["nodes"]) / get_amplification(arguments)
    roofline_seconds = get_roofline_seconds(arguments, sizes)
    print(
        f"{sum(counts.values()) / len(nodes) / arguments.seconds:.0f} writes/s a writer touched "
        f"{sum(sizes) / len(nodes) / PAGE_SIZE / arguments.pages:.0%} of the pages, {sum(sizes) / MEGABYTE:.0f} MB; "
        f"{early_bytes / MEGABYTE:.0f} MB stored before the alarm, {report['flushed_bytes'] / MEGABYTE:.0f} after\n"
        f"freeze {report['seconds']:.2f} s, {report['seconds'] / roofline_seconds:.2f} times the roofline of "
        f"{roofline_seconds:.2f} s; predicted {status['predicted_freeze_seconds']:.2f} s; "
        f"load average {os.getloadavg()[0]:.0f}"
    )


if __name__ == "__main__":
    main()
