#!/usr/bin/python3
"""Measures what moving tasks gains and costs. `uneven` and `slow-node` time Jacobi on nodes of one core each, beside
Open MPI's equal bands on the same cores; the rates include the time before and during the moves. `uneven-3d` times a
layered model with floe_exchange, after 100 steps. `detach` measures the time that a job loses in a detach, beside the
time that the busiest link needs for the moved tasks' pages."""

import argparse
import collections
import contextlib
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from cluster_options import MEBIBYTE, MEGABYTE, format_rate
from harness.cluster import LocalCluster
from harness.processes import Argument, get_program
from harness.workload import PAGE_SIZE
from speed import MPIRUN, Figures, format_range, parse_figures

UNEVEN_LAYERS = "columns=256 rows=1024 fields=4 substeps=25 physics=7 warmup=100 steps=60"


@contextlib.contextmanager
def occupy_cores(cores: list[int]) -> Iterator[None]:
    """Runs a busy loop on each of `cores`. In a session of its own, it gets half of the core if the kernel groups by
    session, as it does outside a cgroup with a CPU controller."""
    with contextlib.ExitStack() as stack:
        for core in cores:
            command = ["taskset", "--cpu-list", str(core), sys.executable, "-c", "while True: pass"]
            stack.callback(stack.enter_context(subprocess.Popen(command, start_new_session=True)).kill)
        yield


def list_task_nodes(cluster: LocalCluster) -> list[int]:
    return [task["node"] for task in cluster.run_json("tasks", "job")["tasks"]]


def run_bound_mpi(cores: list[int], program: str, solver_arguments: list[str]) -> Figures:
    command = [*MPIRUN, "--mca", "btl", "tcp,self", "--bind-to", "none"]
    for core in cores:
        command += ["-n", "1", "taskset", "--cpu-list", str(core), str(get_program(program)), *solver_arguments]
        command.append(":")
    return parse_figures(subprocess.run(command[:-1], check=True, stdout=subprocess.PIPE, text=True).stdout)


def run_pair(case: str, arguments: argparse.Namespace) -> tuple[float, float]:
    """Returns the steps per second of Floe and of MPI."""
    solver_arguments = ["uneven" if case == "uneven" else "jacobi", str(arguments.size), str(arguments.steps)]
    floe_program, mpi_program = get_program("floe_solver"), "mpi_solver"
    if case == "uneven-3d":
        floe_program, mpi_program, solver_arguments = get_program("floe_exchange"), "mpi_layered", UNEVEN_LAYERS.split()
    run_options: list[Argument] = ["--name", "job", "--tasks", arguments.nodes * arguments.tasks_per_node]
    run_options += ["--no-balance"] if arguments.no_balance else []
    with LocalCluster(arguments.directory) as cluster:
        cluster.create(arguments.nodes, cores_per_node=1, checkpoint_interval="off")
        cores = [min(os.sched_getaffinity(cluster.get_process_group(node))) for node in range(arguments.nodes)]
        slow_cores = [cores[arguments.nodes // 2]] if case == "slow-node" else []
        with occupy_cores(slow_cores):
            output = cluster.run("run", *run_options, "--", floe_program, *solver_arguments, timeout=600)
        floe = parse_figures(output.stdout)
        task_counts = [list_task_nodes(cluster).count(node) for node in range(arguments.nodes)]
        move_count = cluster.format_logs(1000, arguments.nodes).count("moving tasks")
    with occupy_cores(slow_cores):
        mpi = run_bound_mpi(cores, mpi_program, solver_arguments)
    assert floe["result"] == mpi["result"], f"Floe computed {floe}, and MPI {mpi}"
    print(f"  {move_count} moves; tasks by node: {task_counts}", flush=True)
    return float(floe["steps_per_second"]), float(mpi["steps_per_second"])


def compare_with_mpi(case: str, arguments: argparse.Namespace) -> None:
    pairs = [run_pair(case, arguments) for _ in range(arguments.runs)]
    floe, mpi = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
    ratio = statistics.median(floe) / statistics.median(mpi)
    print(f"{case:10} {ratio:.2f}x  steps/s: Floe {format_range(floe)}, MPI {format_range(mpi)}", flush=True)


def measure_detach_stall(arguments: argparse.Namespace) -> float:
    """Returns the stall divided by the time that the busiest link needs."""
    steady_step_count = 100
    with LocalCluster(arguments.directory) as cluster:
        cluster.create(arguments.nodes, network_rate=format_rate(arguments.network_rate), checkpoint_interval="off")
        band_page_count = arguments.task_size * MEBIBYTE // PAGE_SIZE // 2
        command: list[Argument] = [get_program("floe-bands"), "--pages", band_page_count, "--print-times"]
        cluster.run("run", "--name", "job", "--tasks", 2 * arguments.nodes, "--background", "--", *command)
        cluster.wait_for_step("job", steady_step_count)
        old_nodes = list_task_nodes(cluster)
        start_time = time.monotonic()
        cluster.run("detach", arguments.nodes // 2)
        cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 3)
        end_time = time.monotonic()
        cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + steady_step_count)
        moves = [(old, new) for old, new in zip(old_nodes, list_task_nodes(cluster)) if old != new]
        times = [float(line) for line in cluster.run("logs", "job").stdout.splitlines()]
    steady_step_seconds = (times[-1] - times[-steady_step_count]) / (steady_step_count - 1)
    stall = end_time - start_time - steady_step_seconds * sum(start_time < step_time < end_time for step_time in times)
    busiest_link_task_count = max(max(collections.Counter(nodes).values()) for nodes in zip(*moves))
    link_seconds = busiest_link_task_count * arguments.task_size * MEBIBYTE / (arguments.network_rate * MEGABYTE)
    print(f"  {len(moves)} tasks moved; stall {stall:.2f} s; the link needs {link_seconds:.2f} s", flush=True)
    return float(stall / link_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    case_names = ["uneven", "uneven-3d", "slow-node", "detach"]
    parser.add_argument("--cases", nargs="+", choices=case_names, default=case_names, help="to run")
    parser.add_argument("--runs", type=int, default=3, help="of each case")
    parser.add_argument("--nodes", type=int, default=8, help="and MPI ranks")
    parser.add_argument("--tasks-per-node", type=int, default=8, help="at the start of Floe's solver")
    parser.add_argument("--size", type=int, default=4096, help="the solver's rows and columns")
    parser.add_argument("--steps", type=int, default=2000, help="of the solver")
    parser.add_argument("--no-balance", action="store_true", help="as for floe run")
    parser.add_argument("--task-size", type=int, default=128, help="the memory of a task in the detach, in MiB")
    parser.add_argument("--network-rate", type=float, default=340, help="in the detach, in MB/s")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()
    print(f"median (range) of {arguments.runs} runs; load average {os.getloadavg()[0]:.0f}")
    for case in arguments.cases:
        if case == "detach":
            ratios = [measure_detach_stall(arguments) for _ in range(arguments.runs)]
            print(f"detach     stall over the link's time: {format_range(ratios)}")
        else:
            compare_with_mpi(case, arguments)


if __name__ == "__main__":
    main()
