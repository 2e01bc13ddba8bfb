#!/usr/bin/python3
"""Measures what a large cluster costs when it holds no data: `floe up`, idle memory and processor time, empty freezes,
a job with a task on every node, and a power-on."""

import argparse
import os
import statistics
import time
from pathlib import Path

from cluster_options import MEBIBYTE, add_cluster_options, create_cluster, time_call
from harness.cluster import LocalCluster
from harness.processes import find_processes_using, read_memory_size
from harness.workload import PAGE_SIZE, make_workload_command, run_workload

IDLE_SECONDS = 5
JOB_STEP_COUNT = 10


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=1000, deadline=240)
    parser.add_argument("--runs", type=int, default=5, help="the number of empty freezes")
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        print(f"{arguments.nodes} nodes, at a load average of {os.getloadavg()[0]:.0f}")
        print(f"up: {time_call(lambda: create_cluster(cluster, arguments))[1]:.1f} s")
        time.sleep(IDLE_SECONDS)
        measure_idle_cost(cluster)
        measure_empty_freezes(cluster, arguments.runs)
        measure_job(cluster, arguments.nodes)
        cluster.run("freeze")
        cluster.cut_power()
        print(f"power-on: {time_call(cluster.power_on)[1]:.1f} s")
        versions = run_workload(cluster, 0, "verify", slices=arguments.nodes)["versions"]
        assert versions == [16 * JOB_STEP_COUNT] * arguments.nodes, f"the job's writes were restored as {versions}"
        print("every byte restored")


if __name__ == "__main__":
    main()
