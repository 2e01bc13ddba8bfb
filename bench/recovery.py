#!/usr/bin/python3
"""Measures how long floe-ocean takes to regain its speed after the unannounced death of a node, and after a power cut.

Each time is the delay of the third step after the cut, beyond what three steps take later. It also compares the time of
the freeze before the power cut with the status."""

import argparse
import time

from cluster_options import MEGABYTE, add_cluster_options, format_rate, time_call
from harness.cluster import LocalCluster
from harness.processes import get_program, wait_until
from ocean_freeze import DATA_DIRECTORY, wait_for_step

STEP_COUNT = 3


def get_cut_step_index(cluster: LocalCluster) -> int:
    return int(cluster.run_json("cuts")["cuts"][-1]["jobs"][0]["step_index"])


def measure_delay(cluster: LocalCluster, generation: int, cut_step_index: int, start_time: float) -> str:
    """Describes the recovery that ends `generation`, from `start_time` on."""

    def is_restored() -> bool:
        status = cluster.get_status()
        return bool(status["generation"] > generation and status["state"] != "restoring")

    wait_until(is_restored, "the cut is restored")
    restore_seconds = time.monotonic() - start_time
    first_step_index = wait_for_step(cluster, cut_step_index + STEP_COUNT)["jobs"][0]["step_index"]
    seconds = time.monotonic() - start_time
    status, later_seconds = time_call(lambda: wait_for_step(cluster, first_step_index + 2 * STEP_COUNT))
    step_seconds = later_seconds / (status["jobs"][0]["step_index"] - first_step_index)
    delay = seconds - (first_step_index - cut_step_index) * step_seconds
    return f"full speed after {delay:.2f} s, restored after {restore_seconds:.2f} s; a step takes {step_seconds:.3f} s"


def measure_death(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    cut_step_index = get_cut_step_index(cluster)
    generation = wait_for_step(cluster, cut_step_index + STEP_COUNT)["generation"]
    cluster.kill_nodes(arguments.lost_node)
    print("death:", measure_delay(cluster, generation, cut_step_index, time.monotonic() + arguments.node_timeout))


def measure_power_on(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    status = wait_for_step(cluster, cluster.get_job("ocean")["step_index"] + STEP_COUNT)
    _, seconds = time_call(lambda: cluster.run("freeze", "--alarm"))
    print(
        f"freeze: {seconds:.2f} s; the status expected {status['expected_freeze_seconds']:.2f} s, "
        f"and at most {status['predicted_freeze_seconds']:.2f} s"
    )
    cut_step_index = get_cut_step_index(cluster)
    cluster.cut_power()
    start_time = time.monotonic()
    cluster.power_on()
    print("power-on:", measure_delay(cluster, status["generation"], cut_step_index, start_time))


def sum_disk_bytes(cluster: LocalCluster) -> int:
    return sum(int(node["disk_used_bytes"]) for node in cluster.get_status()["nodes"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=16, deadline=240)
    parser.set_defaults(disk_rate=150, network_rate=1250)
    parser.add_argument("--tasks", type=int, default=32, help="of the model")
    parser.add_argument("--relief", default="etopo5.cdf", help="a file of ferret-datasets")
    parser.add_argument("--refine", type=int, default=2, help="the state has 0.6 GB times its square")
    parser.add_argument("--steps", type=int, default=10, help="before the checkpoint")
    parser.add_argument("--event", choices=["death", "power-on"], default="death", help="after the checkpoint")
    parser.add_argument("--lost-node", type=int, default=5, help="0 is the leader")
    parser.add_argument("--node-timeout", type=float, default=3, help="in seconds; a death's times exclude it")
    parser.add_argument("--no-cut-cache", action="store_true", help="for comparison")
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        cluster.create(
            arguments.nodes,
            deadline=f"{arguments.deadline}s",
            node_timeout=f"{arguments.node_timeout}s",
            disk_rate=format_rate(arguments.disk_rate),
            network_rate=format_rate(arguments.network_rate),
        )
        if arguments.no_cut_cache:
            cluster.disable_features("cut_cache")
        cluster.run(
            *("run", "--name", "ocean", "--tasks", arguments.tasks, "--background", "--", get_program("floe-ocean")),
            *("--relief", DATA_DIRECTORY / arguments.relief, "--winds", DATA_DIRECTORY / "coads_climatology.cdf"),
            *("--refine", arguments.refine, "--steps", 10**9, "--output", cluster.directory / "ocean.nc"),
        )
        status = wait_for_step(cluster, arguments.steps)
        _, seconds = time_call(lambda: cluster.run("checkpoint"))
        state_bytes = sum(int(node["resident_bytes"]) for node in status["nodes"])
        # The disks store 10 fragments of a stripe, and a load reads 8.
        read_seconds = 0.8 * sum_disk_bytes(cluster) / (arguments.nodes * arguments.disk_rate * MEGABYTE)
        print(
            f"{state_bytes / MEGABYTE:.0f} MB of state; checkpoint: {seconds:.2f} s; "
            f"the disks read what they store in {read_seconds:.2f} s",
            flush=True,
        )
        (measure_death if arguments.event == "death" else measure_power_on)(cluster, arguments)


if __name__ == "__main__":
    main()
