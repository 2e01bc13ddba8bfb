#!/usr/bin/python3
"""Measures `floe mpirun`: the speed of a program beside plain mpirun, and the time of its saves."""

import argparse
import os
import re
import statistics
import tempfile
from pathlib import Path

from cluster_options import MEGABYTE, add_cluster_options, create_cluster, get_roofline_seconds, time_call
from harness.mpi import CHECKOUT, IsolatedCluster, compile_mpi_program, select_implementation
from harness.processes import Argument, wait_until


def list_values(name: str, output: str) -> list[float]:
    return [float(value) for value in re.findall(rf"{name}=([\d.]+)", output)]


def compare_speed(cluster: IsolatedCluster, program: Path, arguments: argparse.Namespace) -> None:
    """Runs the program alternately under mpirun, beside the idle cluster, and as a job."""
    cluster.create(arguments.nodes, checkpoint_interval="off", cores_per_node=arguments.ranks // arguments.nodes)
    del cluster.environment["OMPI_MCA_mpi_yield_when_idle"]
    if arguments.tcp:
        cluster.environment.update(OMPI_MCA_btl="self,tcp", OMPI_MCA_btl_tcp_if_include="lo")
    nodes = map(cluster.get_process_group, range(arguments.nodes))
    cores = [core for process_id in nodes for core in sorted(os.sched_getaffinity(process_id))]
    # Each rank has the same core as in the job.
    bind = f'set -- {" ".join(map(str, cores))} "$@"; shift ${{OMPI_COMM_WORLD_RANK:-$PMI_RANK}}; core=$1; '
    bind += 'while [ "$1" != -- ]; do shift; done; shift; exec taskset -c $core "$@"'
    for cell_count in arguments.cells:
        command: list[Argument] = [program, f"--cells={cell_count}", f"--seconds={arguments.seconds}"]
        plain: list[float] = []
        protected: list[float] = []
        for _ in range(arguments.repeats):
            launch: list[Argument] = [f"mpirun.{arguments.implementation}", "-bind-to", "none", "-n", arguments.ranks]
            launch += ["sh", "-c", bind, "sh", "--"]
            plain += list_values("steps_per_second", cluster.run_program(*launch, *command).stdout)
            options = ["--name=model", f"--ranks={arguments.ranks}", "--state-size=1MB"]
            protected += list_values("steps_per_second", cluster.run("mpirun", *options, "--", *command).stdout)
        ratio = statistics.median(protected) / statistics.median(plain)
        print(f"{cell_count} cells: mpirun {plain}, floe mpirun {protected} steps/s; ratio of medians {ratio:.3f}")


def time_saves(cluster: IsolatedCluster, program: Path, arguments: argparse.Namespace) -> None:
    """Runs one rank on each node, and alternates freezes and checkpoints."""
    create_cluster(cluster, arguments)
    hot_size, cold_size = round(arguments.hot_size * MEGABYTE), round(arguments.cold_size * MEGABYTE)
    sizes = [hot_size] * arguments.hot_ranks + [cold_size] * (arguments.nodes - arguments.hot_ranks)
    options = ["--name=model", f"--ranks={arguments.nodes}", f"--state-size={sum(sizes)}B", "--background"]
    size_options = [f"--hot-ranks={arguments.hot_ranks}", f"--hot-bytes={hot_size}", f"--cold-bytes={cold_size}"]
    cluster.run("mpirun", *options, "--", program, "--sleep=50", *size_options)
    roofline = get_roofline_seconds(arguments, sizes)
    print(f"{sum(sizes) / MEGABYTE:.0f} MB; roofline {roofline:.2f} s")
    for count, command in enumerate(["checkpoint", "freeze"] * arguments.repeats, start=1):
        cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 20)
        predicted_seconds = cluster.get_status()["predicted_freeze_seconds"]
        report, seconds = time_call(lambda: cluster.run_json(command, *(["--alarm"] if command == "freeze" else [])))
        assert report["interrupted_jobs"] == []
        if command == "freeze":
            cluster.run("thaw")
        wait_until(lambda: cluster.run("logs", "model").stdout.count("stall") == count, "the ranks continue")
        output = cluster.run("logs", "model").stdout
        write_seconds = list_values("write_seconds", output)[-1]
        line = f"{command}: {seconds:.2f} s, predicted {predicted_seconds:.2f}; the ranks wrote in {write_seconds:.3f}"
        if command == "checkpoint":
            print(f"{line} and stalled for {list_values('stall_seconds', output)[-1]:.3f}")
        else:
            print(f"{line}; the rest is {(seconds - write_seconds) / roofline if roofline else 0:.3f} rooflines")


def time_own_disk(cluster: IsolatedCluster, arguments: argparse.Namespace) -> None:
    """Writes a hot rank's bytes to one disk, with no parity, as a node-local checkpoint does."""
    arguments.nodes = 1
    create_cluster(cluster, arguments)
    path = cluster.working_directory / "state"
    path.write_bytes(os.urandom(round(arguments.hot_size * MEGABYTE)))
    _, seconds = time_call(lambda: (cluster.run("import", "state", path), cluster.run("freeze")))
    print(f"{arguments.hot_size:.0f} MB to one disk: {seconds:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["speed", "saves", "own-disk"])
    add_cluster_options(parser, node_count=4, deadline=240)
    parser.add_argument("--implementation", choices=["openmpi", "mpich"], default="openmpi")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--ranks", type=int, default=8, help="for speed")
    parser.add_argument("--cells", type=int, nargs="+", default=[10_000, 100_000], help="for speed, of each rank")
    parser.add_argument("--seconds", type=float, default=2, help="for speed, of each run")
    parser.add_argument("--tcp", action="store_true", help="for speed: Open MPI uses no shared memory")
    parser.add_argument("--hot-ranks", type=int, default=4)
    parser.add_argument("--hot-size", type=float, default=100, help="in MB, of each hot rank")
    parser.add_argument("--cold-size", type=float, default=1, help="in MB, of each other rank")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        source = CHECKOUT / "bench" / "speed" / "mpi_saves.cc"
        program = compile_mpi_program(f"mpicxx.{arguments.implementation}", [source], directory / "model", "-std=c++20")
        cluster = IsolatedCluster(directory, select_implementation(arguments.implementation, directory))
        with cluster:
            if arguments.measurement == "own-disk":
                time_own_disk(cluster, arguments)
            else:
                (compare_speed if arguments.measurement == "speed" else time_saves)(cluster, program, arguments)


if __name__ == "__main__":
    main()
