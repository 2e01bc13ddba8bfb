#!/usr/bin/python3
"""Measures what checkpoints, and then the loss of a node, cost a job that rewrites its whole state every two steps.

The defaults are the lab's proportions at a tenth of its times. They need a core for each of the 24 tasks."""

import argparse
import os
import time
from collections.abc import Callable

from cluster_options import MEGABYTE, add_cluster_options, create_cluster
from harness.cluster import LocalCluster
from harness.workload import PAGE_SIZE, start_workload_job


def measure_phase(cluster: LocalCluster, name: str, action: Callable[[], object]) -> tuple[int, float]:
    """Prints and returns the job's steps during `action`, and its seconds."""
    first_status, start_time = cluster.get_status(), time.monotonic()
    action()
    status, seconds = cluster.get_status(), time.monotonic() - start_time
    step_count = status["jobs"][0]["step_index"] - first_status["jobs"][0]["step_index"]
    stall_seconds = (status["write_stall_seconds"] - first_status["write_stall_seconds"]) / len(status["nodes"])
    limit = sum(node["dirty_limit_bytes"] for node in status["nodes"])
    print(
        f"{name}: {step_count / seconds:.2f} steps/s for {seconds:.1f} s; status: {stall_seconds:.3f} s of stalls a "
        f"node, {status['dirty_bytes'] / MEGABYTE:.0f} of {limit / MEGABYTE:.0f} MB dirty",
        flush=True,
    )
    return step_count, seconds


def start_job(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    task_count = arguments.nodes * arguments.tasks_per_node
    page_count = int(arguments.size * MEGABYTE / arguments.tasks_per_node / PAGE_SIZE)
    start_workload_job(
        cluster,
        "model",
        task_count,
        "dirty",
        size=task_count * page_count * PAGE_SIZE,
        count=page_count // 2,
        steps=10**9,
        step_seconds=arguments.step_seconds,
        pattern=arguments.pattern,
    )
    cluster.wait_for_step("model", 4)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=12, deadline=24)
    parser.set_defaults(disk_rate=30, network_rate=250)
    parser.add_argument("--tasks-per-node", type=int, default=2, help="of the job")
    parser.add_argument("--size", type=float, default=156, help="each node's part of the state, in MB")
    parser.add_argument("--step-seconds", type=float, default=0, help="of sleep in each step")
    parser.add_argument("--pattern", choices=["sequential", "uniform"], default="sequential", help="of the writes")
    parser.add_argument("--checkpoints", type=int, default=2, help="their number")
    parser.add_argument("--interval", type=float, default=30, help="the seconds to which each stall is related")
    parser.add_argument("--seconds", type=float, default=4, help="of each undisturbed phase")
    parser.add_argument("--loss", choices=["detach", "kill", "none"], default="detach", help="of the last node")
    arguments = parser.parse_args()

    def measure_step_rate(name: str) -> float:
        step_count, seconds = measure_phase(cluster, name, lambda: time.sleep(arguments.seconds))
        return step_count / seconds

    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        start_job(cluster, arguments)
        step_rate = measure_step_rate("undisturbed")
        for _ in range(arguments.checkpoints):
            step_count, seconds = measure_phase(cluster, "checkpoint", lambda: cluster.run("checkpoint"))
            lost_seconds = seconds - step_count / step_rate
            print(
                f"  the job lost {lost_seconds:.2f} s: {lost_seconds / seconds:.1%} of the checkpoint, "
                f"{lost_seconds / arguments.interval:.1%} of the interval"
            )
            step_rate = measure_step_rate("undisturbed")
        if arguments.loss == "detach":
            cluster.run("detach", arguments.nodes - 1, "--deadline", "4m")
        elif arguments.loss == "kill":
            cluster.kill_nodes(arguments.nodes - 1)
            cluster.run("restore", "--without", arguments.nodes - 1)
            cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 4)
        if arguments.loss != "none":
            print(f"  {measure_step_rate('without a node') / step_rate:.2f} times the undisturbed speed")
    print(f"load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
