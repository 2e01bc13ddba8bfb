#!/usr/bin/python3
"""Measures what a large cluster costs when it holds little data: `floe up`, idle memory and processor time, empty
freezes, the writers' stall in a checkpoint, a job with a task on every node, and a power-on with a sparse region."""

import argparse
import dataclasses
import statistics
import time
from pathlib import Path
from typing import Optional

from cluster_options import MEBIBYTE, add_cluster_options, create_cluster, print_fields, time_call
from harness.cluster import Json, LocalCluster
from harness.processes import Argument, find_processes_using, read_memory_size
from harness.workload import PAGE_SIZE, make_workload_command, run_workload, start_workload

CUT_COUNT = 5
IDLE_SECONDS = 5
JOB_STEP_COUNT = 10
SPARSE_BYTES_PER_NODE = 8 << 30
SPARSE_PAGE_COUNT = 256


@dataclasses.dataclass
class Measurement:
    up_seconds: float = 0
    power_on_seconds: float = 0
    idle_core_count: float = 0
    mean_mebibytes: float = 0
    follower_mebibytes: float = 0
    leader_mebibytes: float = 0
    etcd_mebibytes: float = 0
    resident_mebibytes: float = 0
    empty_freeze_milliseconds: float = 0
    p99_stall_milliseconds: float = 0
    stall_milliseconds: float = 0
    job_seconds: float = 0
    sparse_tebibytes: float = 0


LABELS = {
    "up_seconds": "`floe up`, s",
    "power_on_seconds": "`floe up` after a power cut, s",
    "idle_core_count": "Idle cores in all, etcd included",
    "mean_mebibytes": "A node's proportional memory (PSS) when idle: mean, MiB",
    "follower_mebibytes": "The highest but the leader's, MiB",
    "leader_mebibytes": "The leader's, MiB",
    "etcd_mebibytes": "The highest of the five etcd members, MiB",
    "resident_mebibytes": "A node's median RSS, which includes shared libraries, MiB",
    "empty_freeze_milliseconds": "Empty freeze, worst of 5 in each run, ms",
    "p99_stall_milliseconds": "Stall of 64 writers in each of 5 checkpoints: p99, ms",
    "stall_milliseconds": "The longest, ms",
    "job_seconds": f"A job of {JOB_STEP_COUNT} steps with a task on every node, s",
    "sparse_tebibytes": "A sparse region that is restored, TiB",
}


def read_processor_seconds(process_ids: list[int]) -> float:
    """Sums the scheduler's nanoseconds of each thread, since a mostly idle process rarely completes a clock tick."""
    paths = [path for process_id in process_ids for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_proportional_size(process_id: int) -> int:
    """Returns the resident bytes of a process, with each shared page divided among its users."""
    lines = Path(f"/proc/{process_id}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("Pss:")) * 1024


def measure_idle_cost(cluster: LocalCluster, measurement: Measurement) -> None:
    process_ids = find_processes_using(cluster.directory)  # Includes the etcd members.
    start_seconds, start_time = read_processor_seconds(process_ids), time.monotonic()
    time.sleep(IDLE_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    measurement.idle_core_count = (read_processor_seconds(process_ids) - start_seconds) / elapsed_seconds
    sizes = {process_id: read_proportional_size(process_id) / MEBIBYTE for process_id in process_ids}
    node_ids = [cluster.get_process_group(node) for node in cluster.list_started_nodes()]
    leader_id = cluster.get_process_group(cluster.get_status()["leader"])
    measurement.mean_mebibytes = statistics.mean(sizes[process_id] for process_id in node_ids)
    measurement.follower_mebibytes = max(sizes[process_id] for process_id in set(node_ids) - {leader_id})
    measurement.leader_mebibytes = sizes[leader_id]
    measurement.etcd_mebibytes = max(sizes[process_id] for process_id in set(process_ids) - set(node_ids))
    resident_sizes = [read_memory_size(process_id, "VmRSS") for process_id in node_ids]
    measurement.resident_mebibytes = statistics.median(resident_sizes) / MEBIBYTE


def time_empty_freeze(cluster: LocalCluster) -> float:
    _, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
    cluster.run("thaw")
    time.sleep(1.5)  # The thaw's seals and the sweep are not part of the next freeze.
    return seconds


def time_job(cluster: LocalCluster, task_count: int) -> float:
    run_workload(cluster, 0, "open", size=16 * task_count * PAGE_SIZE)
    command = make_workload_command("dirty", steps=JOB_STEP_COUNT, count=16)
    _, seconds = time_call(lambda: cluster.run("run", "--name", "scale", "--tasks", task_count, "--", *command))
    return seconds


def list_longest_stalls(report: Json) -> list[int]:
    """Returns a writer's longest writes, one for each checkpoint, in milliseconds that are rounded up."""
    stalls = [milliseconds + 1 for milliseconds, count in report["stall_histogram"] for _ in range(count)]
    return sorted([1] * CUT_COUNT + stalls)[-CUT_COUNT:]


def measure_stalls(cluster: LocalCluster, node_count: int) -> list[int]:
    """Returns an upper bound of the stall of each writer in each checkpoint. The other writes are not samples."""
    page_count = 64
    run_workload(cluster, 0, "open", region="stalls", size=node_count * page_count * PAGE_SIZE)
    ranges: dict[int, dict[str, Argument]] = {
        node: {"region": "stalls", "first_page": node * page_count, "page_count": page_count}
        for node in range(0, node_count, max(1, node_count // 64))
    }
    for node, page_range in ranges.items():
        run_workload(cluster, node, "fill", **page_range)
    writers = [start_workload(cluster, node, "dirty", rate=200, **page_range) for node, page_range in ranges.items()]
    for _ in range(CUT_COUNT):
        time.sleep(1.5)
        cluster.run("checkpoint")
    return [stall for writer in writers for stall in list_longest_stalls(writer.stop())]


def measure_cluster(arguments: argparse.Namespace) -> Measurement:
    measurement = Measurement()
    with LocalCluster(arguments.directory) as cluster:
        _, measurement.up_seconds = time_call(lambda: create_cluster(cluster, arguments))
        time.sleep(IDLE_SECONDS)
        measure_idle_cost(cluster, measurement)
        measurement.empty_freeze_milliseconds = 1000 * max(time_empty_freeze(cluster) for _ in range(CUT_COUNT))
        stalls = measure_stalls(cluster, arguments.nodes)
        measurement.p99_stall_milliseconds = statistics.quantiles(stalls, n=100, method="inclusive")[-1]
        measurement.stall_milliseconds = max(stalls)
        measurement.job_seconds = time_job(cluster, arguments.nodes)
        sparse_size = arguments.nodes * SPARSE_BYTES_PER_NODE
        first_page = sparse_size // PAGE_SIZE - SPARSE_PAGE_COUNT
        sparse_range: dict[str, Argument] = {"region": "sparse", "first_page": first_page}
        run_workload(cluster, 0, "dirty", **sparse_range, size=sparse_size, count=SPARSE_PAGE_COUNT)
        cluster.run("freeze")
        cluster.cut_power()
        _, measurement.power_on_seconds = time_call(cluster.power_on)
        versions = run_workload(cluster, 0, "verify", slices=arguments.nodes)["versions"]
        assert versions == [16 * JOB_STEP_COUNT] * arguments.nodes, f"the job's writes were restored as {versions}"
        assert run_workload(cluster, 0, "verify", **sparse_range)["versions"] == [SPARSE_PAGE_COUNT]
        measurement.sparse_tebibytes = sparse_size / (1 << 40)
    return measurement


def parse_arguments(words: Optional[list[str]] = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=1000, deadline=240)
    return parser.parse_args(words)


if __name__ == "__main__":
    print_fields(measure_cluster(parse_arguments()), LABELS)
