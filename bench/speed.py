#!/usr/bin/python3
"""Measures steps per second beside Open MPI, or beside Floe without prediction or checkpoints. The two
versions of a case run alternately, Floe's on a new cluster each time, and their results must be equal."""

import argparse
import math
import os
import re
import statistics
import subprocess
import time
from dataclasses import dataclass, replace
from pathlib import Path

import cluster_options  # noqa: F401
from harness.cluster import LocalCluster
from harness.processes import Argument, get_build_directory, get_program

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
CLIMATOLOGY = DATA_DIRECTORY / "levitus_climatology.cdf"
MPIRUN = (
    "mpirun --allow-run-as-root --oversubscribe --mca pml ob1 --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo"
).split()
Figures = dict[str, str]


@dataclass(frozen=True)
class Case:
    node_count: int
    method: str
    problem: str  # The ocean's relief file and levels, or the arguments between the method and the number of steps.
    step_count: int
    tasks_per_node: int = 1
    is_confined: bool = False  # Each node has only as many cores as tasks.

    @property
    def task_count(self) -> int:
        return self.node_count * self.tasks_per_node


CASES = {
    "ocean": Case(16, "ocean", "etopo5.cdf", 1000),
    "ocean-small": Case(4, "ocean", "etopo20.cdf", 2000),
    "ocean-3d": Case(8, "ocean-3d", "etopo60.cdf 30", 300, is_confined=True),
    "ocean-3d-multicore": Case(2, "ocean-3d", "etopo60.cdf 30", 300, tasks_per_node=4, is_confined=True),
    "ocean-3d-small": Case(8, "ocean-3d", "etopo120.cdf 15", 600, is_confined=True),
    "jacobi": Case(8, "jacobi", "4096", 1000),
    "jacobi-unaligned": Case(8, "jacobi", "4001", 1000),
    "jacobi-confined": Case(8, "jacobi", "4096", 1000, is_confined=True),
    "jacobi-small": Case(8, "jacobi", "1024", 5000),
    "jacobi-small-confined": Case(8, "jacobi", "1024", 5000, is_confined=True),
    "jacobi-one-node": Case(1, "jacobi", "1024", 50000, tasks_per_node=24),
    "cg": Case(8, "cg", "2048", 1000),
    "allreduce": Case(4, "allreduce", "512", 20000),
    "exchanges": Case(8, "array", "2048 1 3", 500),
    "tiles": Case(16, "tiles", "4096 4 1", 1000),
    "tiles-multicore": Case(4, "tiles", "4096 4 3", 300, tasks_per_node=4, is_confined=True),
    "layers": Case(8, "layered", "substeps=0", 60, is_confined=True),
    "layers-multicore": Case(2, "layered", "substeps=0", 60, tasks_per_node=4, is_confined=True),
    "layers-unaligned": Case(8, "layered", "substeps=0 columns=360 rows=250", 10, is_confined=True),
    "substeps": Case(8, "layered", "substeps=50", 40, is_confined=True),
    "substeps-multicore": Case(2, "layered", "substeps=50", 40, tasks_per_node=4, is_confined=True),
    "array-blocks": Case(4, "array", "4096 2 1", 100),
}
# These have no MPI version: they are compared with Floe without prediction.
PATTERNS = {
    "fields": Case(8, "fields", "128", 100),
    "fields-small": Case(8, "fields", "32", 500),
    "transpose": Case(8, "transpose", "4096", 30),
    "transpose-small": Case(8, "transpose", "512", 200),
    "moving": Case(8, "moving", "4096", 100),
    "moving-small": Case(8, "moving", "1024", 500),
    "particles": Case(8, "particles", "2097152", 100),
    "particles-small": Case(8, "particles", "32768", 500),
    "lock": Case(8, "lock", "65536", 30),
    "lock-small": Case(8, "lock", "8", 100),
}


def parse_figures(output: str) -> Figures:
    return dict(re.findall(r"(\w+)=(\S+)", output))


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})"


def create_cluster(cluster: LocalCluster, case: Case, arguments: argparse.Namespace, *disabled_keys: str) -> None:
    options = {"cores_per_node": case.tasks_per_node} if case.is_confined else {}
    cluster.create(case.node_count, checkpoint_interval=arguments.checkpoint_interval, **options)
    if keys := [*arguments.disable, *disabled_keys]:
        cluster.disable_features(*keys)


def run_job(cluster: LocalCluster, task_count: int, program: str, *arguments: Argument) -> Figures:
    # The build directory may be that of another commit, with these programs copied into it.
    library_path = get_build_directory() / "lib"
    command: list[Argument] = ["/usr/bin/env", f"LD_LIBRARY_PATH={library_path}", get_program(program), *arguments]
    return parse_figures(cluster.run("run", "--name", "speed", "--tasks", task_count, "--", *command).stdout)


def run_mpi(case: Case, program: str, *arguments: Argument) -> Figures:
    """The ranks use shared memory if Floe has one node, and otherwise TCP. They are bound to cores if tasks are."""
    transport = "vader,self" if case.node_count == 1 else "tcp,self"
    options = ["--mca", "btl", transport, "--bind-to", "none", "-n", str(case.task_count)]
    if case.is_confined or case.node_count == 1:
        # mpirun's own binding would ignore the caller's affinity.
        cores = " ".join(map(str, sorted(os.sched_getaffinity(0))))
        # Each rank has a session, as each node has, since the scheduler shares a core among sessions.
        script = f'cores=({cores}); exec setsid --wait taskset -c "${{cores[OMPI_COMM_WORLD_RANK]}}" "$@"'
        options += ["--mca", "mpi_yield_when_idle", "0", "bash", "-c", script, "bash"]
    command = [*MPIRUN, *options, str(get_program(program)), *map(str, arguments)]
    return parse_figures(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout)


def get_ocean_inputs(case: Case) -> tuple[Path, Path]:
    return DATA_DIRECTORY / case.problem.split()[0], DATA_DIRECTORY / "coads_climatology.cdf"


def run_ocean(cluster: LocalCluster, case: Case) -> Figures:
    relief, winds = get_ocean_inputs(case)
    options = [f"--relief={relief}", f"--winds={winds}", f"--output={cluster.directory / 'ocean.nc'}"]
    if case.method == "ocean-3d":
        options += [f"--levels={case.problem.split()[1]}", f"--climatology={CLIMATOLOGY}"]
    return run_job(cluster, case.task_count, "floe-ocean", *options, "--steps", case.step_count)


def run_pair(case: Case, arguments: argparse.Namespace) -> tuple[float, float]:
    """Returns the steps per second of Floe and of MPI."""
    program = "blocks" if case.method in ("array", "tiles") else "solver"
    program_arguments: list[Argument] = [case.method, *case.problem.split(), case.step_count]
    if case.method == "layered":
        program, program_arguments = "layered", [*case.problem.split(), f"steps={case.step_count}"]
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, case, arguments)
        if case.method.startswith("ocean"):
            floe = run_ocean(cluster, case)
        else:
            floe = run_job(cluster, case.task_count, f"floe_{program}", *program_arguments)
    if case.method.startswith("ocean"):
        levels: list[Argument] = [CLIMATOLOGY, case.problem.split()[1], 1] if case.method == "ocean-3d" else []
        twin = "mpi_baroclinic_ocean" if levels else "mpi_ocean"
        mpi = run_mpi(case, twin, *get_ocean_inputs(case), *levels, case.step_count)
        assert floe["sha256"] == mpi["sha256"], f"Floe computed {floe}, and MPI {mpi}"
    else:
        mpi = run_mpi(case, f"mpi_{program}", *program_arguments)
        tolerance = 1e-6 if case.method == "cg" else 0
        assert math.isclose(float(floe["result"]), float(mpi["result"]), rel_tol=tolerance), f"Floe {floe}, MPI {mpi}"
    return float(floe["steps_per_second"]), float(mpi["steps_per_second"])


def run_pattern(case: Case, arguments: argparse.Namespace, *disabled_keys: str) -> float:
    """Returns the steps per second. The program checks its own result."""
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, case, arguments, *disabled_keys)
        figures = run_job(cluster, case.node_count, "floe_patterns", case.method, case.problem, case.step_count)
    return float(figures["steps_per_second"])


def scale_case(case: Case, arguments: argparse.Namespace) -> Case:
    step_count = max(1, round(case.step_count * arguments.scale))
    return replace(case, node_count=arguments.nodes or case.node_count, step_count=step_count)


def run_checkpointed_ocean(case: Case, arguments: argparse.Namespace, interval: str) -> tuple[float, float]:
    """Returns the steps per second, and the checkpoints per second."""
    with LocalCluster(arguments.directory) as cluster:
        cluster.create(case.node_count, checkpoint_interval=interval)
        start_time = time.monotonic()
        figures = run_ocean(cluster, case)
        seconds = time.monotonic() - start_time
        return float(figures["steps_per_second"]), (cluster.get_status()["last_cut"] or 0) / seconds


def measure_checkpoints(arguments: argparse.Namespace) -> None:
    """Checkpoints at the default interval cost less than the variation between runs, so this times frequent ones."""
    case = scale_case(CASES["ocean"], arguments)
    for _ in range(arguments.runs):
        step_rate, checkpoint_rate = run_checkpointed_ocean(case, arguments, "1s")
        plain_step_rate, _ = run_checkpointed_ocean(case, arguments, "off")
        lost_seconds = (1 - step_rate / plain_step_rate) / checkpoint_rate
        print(
            f"checkpoints       steps/s: {step_rate:.4g} with one every {1 / checkpoint_rate:.1f} s, "
            f"{plain_step_rate:.4g} with none; each costs {lost_seconds:.2f} s",
            flush=True,
        )


def compare_case(name: str, arguments: argparse.Namespace) -> None:
    case = scale_case((CASES | PATTERNS)[name], arguments)
    runs = range(arguments.runs)
    if name in PATTERNS:
        rival_name = "without prediction"
        pairs = [(run_pattern(case, arguments), run_pattern(case, arguments, "prediction")) for _ in runs]
    else:
        rival_name = "MPI"
        pairs = [run_pair(case, arguments) for _ in runs]
    floe, rival = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
    ratio = statistics.median(floe) / statistics.median(rival)
    print(f"{name:21} {ratio:.2f}x  steps/s: Floe {format_range(floe)}, {rival_name} {format_range(rival)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    case_names = [*CASES, *PATTERNS, "checkpoints"]
    parser.add_argument("--cases", nargs="+", choices=case_names, default=case_names, help="to run")
    parser.add_argument("--runs", type=int, default=3, help="of each case")
    parser.add_argument("--nodes", type=int, help="replaces each case's number of nodes")
    parser.add_argument("--scale", type=float, default=1, help="multiplies each case's number of steps")
    parser.add_argument("--checkpoint-interval", default="off", help="as for floe up")
    parser.add_argument("--disable", nargs="+", choices=["polling", "prediction"], default=[], help="keys of node.toml")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()
    print(f"median (range) of {arguments.runs} runs; load average {os.getloadavg()[0]:.0f}")
    for name in arguments.cases:
        if name == "checkpoints":
            measure_checkpoints(arguments)
        else:
            compare_case(name, arguments)


if __name__ == "__main__":
    main()
