#!/usr/bin/python3
"""Measures programs that call floe_exchange beside Open MPI on the caller's first cores, one for each task. MPI uses
TCP, or shared memory where Floe has one node. The versions run alternately, and their results must be equal."""

import argparse
import os
import statistics
from pathlib import Path

from speed import Case, format_range, parse_figures, run_mpi

from harness.cluster import LocalCluster
from harness.processes import get_program

CASES = {
    "layers": "substeps=0 steps=60",
    "layers-unaligned": "substeps=0 columns=360 rows=250 steps=60",
    "substeps": "substeps=50 steps=40",
    "sums": "substeps=50 sums=1 steps=40",
    "small-tiles": "columns=20 rows=160 substeps=50 steps=400",
    "jacobi": "jacobi 4096 200",
    "jacobi-small": "jacobi 1024 6000",
    "allreduce": "allreduce 512 20000",
}


def compare_case(cluster: LocalCluster, name: str, node_count: int, options: argparse.Namespace) -> None:
    arguments = CASES[name].split()
    model = "layered" if "=" in arguments[0] else "solver"
    case = Case(node_count, model, CASES[name], 0, options.tasks // node_count, is_confined=True)
    floe_rates, mpi_rates = [], []
    for _ in range(options.runs):
        command = ["--name=speed", "--tasks", options.tasks, "--", get_program("floe_exchange"), *arguments]
        floe = parse_figures(cluster.run("run", *command).stdout)
        cluster.run("delete", model)
        mpi = run_mpi(case, f"mpi_{model}", *arguments)
        assert floe["result"] == mpi["result"], f"Floe computed {floe}, and MPI {mpi}"
        floe_rates.append(float(floe["steps_per_second"]))
        mpi_rates.append(float(mpi["steps_per_second"]))
    ratio = statistics.median(floe_rates) / statistics.median(mpi_rates)
    rates = f"Floe {format_range(floe_rates)}, MPI {format_range(mpi_rates)}"
    print(f"{name:17} {node_count} nodes {ratio:.2f}x  steps/s: {rates}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="to run")
    parser.add_argument("--nodes", nargs="+", type=int, default=[8, 2, 1], help="each divides the number of tasks")
    parser.add_argument("--tasks", type=int, default=8, help="of each job")
    parser.add_argument("--runs", type=int, default=3, help="of each case")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    options = parser.parse_args()
    print(f"median (range) of {options.runs} runs; load average {os.getloadavg()[0]:.0f}")
    for node_count in options.nodes:
        with LocalCluster(options.directory) as cluster:
            cluster.create(node_count, checkpoint_interval="off", cores_per_node=options.tasks // node_count)
            for name in options.cases:
                compare_case(cluster, name, node_count, options)


if __name__ == "__main__":
    main()
