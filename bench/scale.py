#!/usr/bin/python3
"""Measures what a large cluster costs when it holds little data: `floe up`, idle memory and processor time, empty
freezes, the writers' stall in a checkpoint, a job with a task on every node, and a power-on with a sparse region."""

import argparse
import os
import statistics
import time
from pathlib import Path

from cluster_options import MEBIBYTE, add_cluster_options, create_cluster, time_call
from harness.cluster import LocalCluster
from harness.processes import Argument, find_processes_using, read_memory_size
from harness.workload import PAGE_SIZE, make_workload_command, run_workload, start_workload

IDLE_SECONDS = 5
JOB_STEP_COUNT = 10
SPARSE_BYTES_PER_NODE = 8 << 30
SPARSE_PAGE_COUNT = 256


def read_processor_seconds(process_ids: list[int]) -> float:
    """Sums the scheduler's nanoseconds of each thread, since a mostly idle process rarely completes a clock tick."""
    paths = [path for process_id in process_ids for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_proportional_size(process_id: int) -> int:
    """Returns the resident bytes of a process, with each shared page divided among its users."""
    lines = Path(f"/proc/{process_id}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("Pss:")) * 1024


def measure_idle_cost(cluster: LocalCluster) -> None:
    process_ids = find_processes_using(cluster.directory)  # Includes the etcd members.
    start_seconds, start_time = read_processor_seconds(process_ids), time.monotonic()
    time.sleep(IDLE_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    core_count = (read_processor_seconds(process_ids) - start_seconds) / elapsed_seconds
    node_ids = [cluster.get_process_group(node) for node in cluster.list_started_nodes()]
    sizes = [read_proportional_size(process_id) / MEBIBYTE for process_id in node_ids]
    resident_size = statistics.median(read_memory_size(process_id, "VmRSS") for process_id in node_ids) / MEBIBYTE
    print(
        f"idle: {core_count:.2f} cores; a node's PSS: mean {statistics.mean(sizes):.1f} MiB, "
        f"highest {max(sizes):.1f}; median RSS {resident_size:.1f} MiB"
    )


def measure_empty_freezes(cluster: LocalCluster, run_count: int) -> None:
    times = []
    for _ in range(run_count):
        report, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
        times.append(f"{seconds * 1000:.0f} ({report['seconds'] * 1000:.0f})")
        cluster.run("thaw")
        time.sleep(1.5)  # The thaw's seals and the sweep are not part of the next freeze.
    print(f"empty freezes, ms from outside (from inside): {', '.join(times)}")


def measure_job(cluster: LocalCluster, task_count: int) -> None:
    run_workload(cluster, 0, "open", size=16 * task_count * PAGE_SIZE)
    command = make_workload_command("dirty", steps=JOB_STEP_COUNT, count=16)
    _, seconds = time_call(lambda: cluster.run("run", "--name", "scale", "--tasks", task_count, "--", *command))
    print(f"a job of {task_count} tasks and {JOB_STEP_COUNT} steps: {seconds:.1f} s")


def measure_checkpoint_stalls(cluster: LocalCluster, node_count: int, checkpoint_count: int) -> None:
    """Each writer reports its longest write across all checkpoints, which bounds its stall in each."""
    page_count = 64
    run_workload(cluster, 0, "open", region="stalls", size=node_count * page_count * PAGE_SIZE)
    ranges: dict[int, dict[str, Argument]] = {
        node: {"region": "stalls", "first_page": node * page_count, "page_count": page_count}
        for node in range(0, node_count, max(1, node_count // 64))
    }
    for node, page_range in ranges.items():
        run_workload(cluster, node, "fill", **page_range)
    writers = [start_workload(cluster, node, "dirty", rate=200, **page_range) for node, page_range in ranges.items()]
    for _ in range(checkpoint_count):
        time.sleep(1.5)
        cluster.run("checkpoint")
    stalls = [writer.stop()["max_latency_seconds"] * 1000 for writer in writers]
    print(f"longest stall of {len(stalls)} writers: median {statistics.median(stalls):.0f} ms, worst {max(stalls):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=1000, deadline=240)
    parser.add_argument("--runs", type=int, default=5, help="the number of empty freezes, and of checkpoints")
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        print(f"{arguments.nodes} nodes, at a load average of {os.getloadavg()[0]:.0f}")
        print(f"up: {time_call(lambda: create_cluster(cluster, arguments))[1]:.1f} s")
        time.sleep(IDLE_SECONDS)
        measure_idle_cost(cluster)
        measure_empty_freezes(cluster, arguments.runs)
        measure_checkpoint_stalls(cluster, arguments.nodes, arguments.runs)
        measure_job(cluster, arguments.nodes)
        sparse_size = arguments.nodes * SPARSE_BYTES_PER_NODE
        first_page = sparse_size // PAGE_SIZE - SPARSE_PAGE_COUNT
        sparse_range: dict[str, Argument] = {"region": "sparse", "first_page": first_page}
        run_workload(cluster, 0, "dirty", **sparse_range, size=sparse_size, count=SPARSE_PAGE_COUNT)
        cluster.run("freeze")
        cluster.cut_power()
        print(f"power-on: {time_call(cluster.power_on)[1]:.1f} s")
        versions = run_workload(cluster, 0, "verify", slices=arguments.nodes)["versions"]
        assert versions == [16 * JOB_STEP_COUNT] * arguments.nodes, f"the job's writes were restored as {versions}"
        assert run_workload(cluster, 0, "verify", **sparse_range)["versions"] == [SPARSE_PAGE_COUNT]
        print(f"every byte restored, also at the end of a sparse region of {sparse_size / (1 << 40):.1f} TiB")


if __name__ == "__main__":
    main()
