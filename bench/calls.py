#!/usr/bin/python3
"""Times the calls of a Python task beside the same calls of a rank of Open MPI, in alternating runs: steps, large
messages and changes of files. MPI uses TCP, or shared memory where Floe has one node."""

import argparse
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from speed import MPIRUN

from harness.cluster import LocalCluster
from harness.processes import Argument, get_build_directory, make_environment, run_floe

CHECKOUT = Path(__file__).resolve().parents[1]
CORE_COUNT = 4
# The nodes, the tasks, and the arguments of call_task.py.
CASES = [
    (1, 4, "step 0 5000"),
    (4, 4, "step 0 3000"),
    (1, 4, "exchange 800 5000"),
    (4, 4, "exchange 800 3000"),
    (1, 4, "exchange 16000000 15"),
    (4, 4, "exchange 16000000 10"),
    (1, 4, "allreduce 8000000 20"),
    (4, 4, "allreduce 8000000 15"),
    (1, 1, "extend 80 10000"),
    (1, 1, "extend 8000000 40"),
    (1, 1, "overwrite 64000000 6"),
    (1, 1, "create 100 1000"),
    (1, 1, "replace 100 500"),
]


def time_task(cluster: LocalCluster, task_count: int, command: list[str], working_directory: Path) -> float:
    variables = {
        "PYTHONPATH": str(CHECKOUT / "bindings" / "python"),
        "FLOE_LIBRARY": str(get_build_directory() / "lib" / "libfloe.so"),
    }
    arguments: list[Argument] = ["--cluster", cluster.directory, "run", "--name=calls", "--tasks", task_count, "--"]
    return float(run_floe(*arguments, *command, environment=variables, working_directory=working_directory).stdout)


def time_rank(node_count: int, rank_count: int, command: list[str], working_directory: Path) -> float:
    transport = "vader,self" if node_count == 1 else "tcp,self"
    arguments = [*MPIRUN, "--mca", "btl", transport, "--bind-to", "none", "-n", str(rank_count), *command]
    return float(subprocess.check_output(arguments, cwd=working_directory, env=make_environment()))


def format_times(times: list[float]) -> str:
    return f"{statistics.median(times):.1f} ({min(times):.1f} to {max(times):.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", type=int, default=3, help="of each case")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory and of the files")
    options = parser.parse_args()
    print(f"microseconds, median (range) of {options.runs} runs: Floe; MPI; their ratio")
    for node_count, task_count, arguments in CASES:
        command = [sys.executable, str(CHECKOUT / "bench" / "speed" / "call_task.py"), *arguments.split()]
        task_times, rank_times = [], []
        with LocalCluster(options.directory) as cluster:
            cluster.create(node_count, checkpoint_interval="off", cores_per_node=CORE_COUNT // node_count)
            for _ in range(options.runs):
                with tempfile.TemporaryDirectory(dir=options.directory) as directory:
                    task_times.append(time_task(cluster, task_count, command, Path(directory)))
                with tempfile.TemporaryDirectory(dir=options.directory) as directory:
                    rank_times.append(time_rank(node_count, task_count, command, Path(directory)))
        ratio = statistics.median(task_times) / statistics.median(rank_times)
        name = f"{arguments.rpartition(' ')[0]} on {node_count}"
        print(f"{name}: {format_times(task_times)}; {format_times(rank_times)}; {ratio:.2f}", flush=True)


if __name__ == "__main__":
    main()
