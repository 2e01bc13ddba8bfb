#!/usr/bin/python3
"""Measures a detach: its time against the roofline, the bytes moved against the minimum, and the stalls of clients on
nodes that stay. Each run then kills and wipes the detached nodes and verifies every byte."""

import argparse
import collections
import os
import re
import subprocess
import time

from cluster_options import MEBIBYTE, MEGABYTE, add_cluster_options, create_cluster
from harness.cluster import Json, LocalCluster
from harness.dirty_load import Writers
from harness.membership import format_node_list, list_nodes
from harness.workload import PAGE_SIZE, run_workload, start_workload

STAYING_CLIENT_COUNT = 4


def count_sent_bytes(status: Json, nodes: list[int]) -> int:
    """Returns what the kernel has counted as sent on the open TCP connections of `nodes`."""
    sources = " or ".join(f"src {status['nodes'][node]['address'].partition(':')[0]}" for node in nodes)
    output = subprocess.run(["ss", "--tcp", "--info", "--numeric", sources], capture_output=True, text=True, check=True)
    return sum(map(int, re.findall(r"bytes_sent:(\d+)", output.stdout)))


def sum_nodes(status: Json, nodes: list[int], key: str) -> int:
    return sum(status["nodes"][node][key] for node in nodes)


def get_roofline_seconds(arguments: argparse.Namespace, status: Json, leaving: list[int], stored_bytes: float) -> float:
    """The longest that a leaving node's link or disk, or the disks that stay together, are busy."""
    holder_count = arguments.nodes - (0 if arguments.battery else len(leaving))
    link_rate, disk_rate = [rate * MEGABYTE or float("inf") for rate in (arguments.network_rate, arguments.disk_rate)]
    nodes = [status["nodes"][node] for node in leaving]
    link_seconds = max(node["dirty_bytes"] + node["disk_used_bytes"] for node in nodes) / link_rate
    read_seconds = max(node["disk_used_bytes"] for node in nodes) / disk_rate
    return float(max(link_seconds, read_seconds, stored_bytes / (holder_count * disk_rate)))


def describe_stalls(reports: list[Json]) -> str:
    counts: collections.Counter[int] = collections.Counter()
    for report in reports:
        counts.update({milliseconds: count for milliseconds, count in report["stall_histogram"]})
    counts[0] = sum(report["count"] for report in reports) - counts.total()
    latencies = sorted(counts.elements())
    return f"staying clients: p99 {latencies[len(latencies) * 99 // 100] + 1} ms, longest {latencies[-1] + 1} ms"


def measure_detach(arguments: argparse.Namespace) -> float:
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        first_node = 0 if arguments.controllers else arguments.nodes - (0 if arguments.battery else arguments.leaving)
        leaving = list(range(first_node, first_node + arguments.leaving))
        if arguments.battery:
            cluster.run("up", "--node", format_node_list(leaving), "--battery")
        staying = [node for node in list_nodes(cluster, "active") if node not in leaving]
        if arguments.stored:
            run_workload(cluster, staying[0], "fill", region="stored", size=f"{arguments.stored}MiB")
            cluster.run("checkpoint")
        page_counts = {node: round(arguments.dirty * MEBIBYTE / PAGE_SIZE / len(leaving)) for node in leaving}
        writers = Writers(cluster, page_counts, is_single_pass=True)
        for process in writers.processes.values():
            process.wait()
        # These clients write the same pages, so that most of their writes move a page between nodes.
        clients = [
            start_workload(cluster, node, "dirty", region="zipf", size="256KiB", pattern="zipf", rate=200, seed=node)
            for node in staying[-STAYING_CLIENT_COUNT:]
        ]
        for client in clients:
            client.wait_for_count(1)
        before = cluster.get_status()
        sent_bytes = -count_sent_bytes(before, leaving)
        prediction = cluster.run_json("detach", format_node_list(leaving), "--dry-run")["nodes"]

        start_time = time.monotonic()
        cluster.run("detach", format_node_list(leaving))
        seconds = time.monotonic() - start_time
        stalls = describe_stalls([client.stop() for client in clients])
        sent_bytes += count_sent_bytes(before, leaving)
        cluster.kill_nodes(*leaving)
        cluster.wipe_disks(*leaving)

        stored_bytes = sum_nodes(cluster.get_status(), staying, "disk_used_bytes")
        stored_bytes -= sum_nodes(before, staying, "disk_used_bytes")
        dirty_bytes, fragment_bytes = [sum_nodes(before, leaving, key) for key in ("dirty_bytes", "disk_used_bytes")]
        width = min(len(staying), 10)
        min_stored_bytes = dirty_bytes * width / max(1, width - 2) + fragment_bytes
        roofline = get_roofline_seconds(arguments, before, leaving, min_stored_bytes)
        print(
            f"{seconds:.2f} s for {dirty_bytes / MEBIBYTE:.0f} MiB dirty and {fragment_bytes / MEBIBYTE:.0f} MiB of "
            f"fragments; roofline {roofline:.2f} s, {seconds / roofline:.2f}x; "
            f"predicted {max(node['seconds'] for node in prediction):.2f} s; "
            f"sent {sent_bytes / (dirty_bytes + fragment_bytes):.2f}x and "
            f"stored {stored_bytes / min_stored_bytes:.2f}x the minimum; {stalls}; "
            f"load average {os.getloadavg()[0]:.0f}",
            flush=True,
        )
        readers = {
            node: start_workload(cluster, staying[index % len(staying)], "verify", **writers.ranges[node])
            for index, node in enumerate(leaving)
        }
        for node, reader in readers.items():
            assert reader.wait()["versions"] == [page_counts[node]]
        if arguments.stored:
            assert run_workload(cluster, staying[0], "verify", region="stored")["zero_page_count"] == 0
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=32, deadline=240)
    parser.add_argument("--leaving", type=int, default=4, help="the number of nodes that leave together")
    parser.add_argument("--controllers", action="store_true", help="the first nodes leave, the leader included")
    parser.add_argument("--battery", action="store_true", help="the leaving nodes are additional battery nodes")
    parser.add_argument("--dirty", type=float, default=256, help="the dirty pages of the leaving nodes, in MiB")
    parser.add_argument("--stored", type=int, default=64, help="the size of an earlier cut, in MiB")
    parser.add_argument("--runs", type=int, default=3, help="the number of detaches")
    arguments = parser.parse_args()
    times = [measure_detach(arguments) for _ in range(arguments.runs)]
    print(f"every byte verified; worst of {len(times)}: {max(times):.2f} s")


if __name__ == "__main__":
    main()
