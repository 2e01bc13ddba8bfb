#!/usr/bin/python3
"""Measures the latency of remote misses, and the rates of scans, first touch, `floe import` and `floe export`.
Each run has a new cluster, and checks the data that it moves."""

import argparse
import filecmp
import os
import re
import statistics
from pathlib import Path

from cluster_options import MEBIBYTE, time_call
from harness.cluster import LocalCluster
from harness.processes import Argument, get_build_directory, get_program

PATTERNS = ["miss", "write-miss", "api-miss", "sequential", "backward", "strided", "threaded", "api", "write"]
Figures = dict[str, float]


def measure_transfers(cluster: LocalCluster, size: int) -> Figures:
    paths = {"import": cluster.directory / "input", "export": cluster.directory / "output"}
    paths["import"].write_bytes(os.urandom(size))
    figures: Figures = {}
    for command, path in paths.items():
        _, seconds = time_call(lambda: cluster.run(command, "file", path))
        figures |= {f"{command}_gb_per_second": size / seconds / 1e9, f"{command}_ms": seconds * 1e3}
    assert filecmp.cmp(paths["import"], paths["export"], shallow=False), "the exported file differs"
    return figures


def measure_patterns(cluster: LocalCluster, array_mebibytes: int, patterns: list[str]) -> Figures:
    # The build directory may be that of another commit, with this program copied into it.
    program: list[Argument] = ["/usr/bin/env", f"LD_LIBRARY_PATH={get_build_directory() / 'lib'}"]
    program += [get_program("memory_benchmark"), array_mebibytes, *patterns]
    output = cluster.run("run", "--name", "memory", "--tasks", 2, "--", *program).stdout
    return {key: float(value) for key, value in re.findall(r"(\w+)=(\S+)", output)}


def measure_cases(arguments: argparse.Namespace) -> Figures:
    with LocalCluster(arguments.directory) as cluster:
        cluster.create(arguments.nodes, checkpoint_interval="off")
        figures = measure_transfers(cluster, arguments.file_size) if "transfer" in arguments.cases else {}
        if patterns := [case for case in arguments.cases if case in PATTERNS]:
            figures |= measure_patterns(cluster, arguments.array_mebibytes, patterns)
        return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    cases = [*PATTERNS, "transfer"]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases, help="to run")
    parser.add_argument("--runs", type=int, default=3, help="of each case")
    parser.add_argument("--nodes", type=int, default=4, help="of the cluster")
    parser.add_argument("--array-mebibytes", type=int, default=256, help="the size of each pattern's array")
    parser.add_argument("--file-size", type=int, default=256 * MEBIBYTE, help="to import and export, in bytes")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()
    print(f"median (range) of {arguments.runs} runs; load average {os.getloadavg()[0]:.0f}")
    runs = [measure_cases(arguments) for _ in range(arguments.runs)]
    for key in runs[0]:
        values = [figures[key] for figures in runs]
        print(f"{key:32} {statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})")


if __name__ == "__main__":
    main()
