#!/usr/bin/python3
"""Measures the time from an unannounced kill of one node under floe-ocean until the model steps again."""

import argparse
import time
from pathlib import Path

from harness.cluster import LocalCluster
from harness.processes import get_program, wait_until

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")


def measure_recovery(node_count: int, node_timeout_seconds: float, lost_node: int) -> float:
    with LocalCluster() as cluster:
        cluster.create(node_count, node_timeout=f"{node_timeout_seconds}s")
        cluster.run(
            *("run", "--name", "ocean", "--tasks", node_count, "--background", "--", get_program("floe-ocean")),
            *("--relief", DATA_DIRECTORY / "etopo20.cdf", "--winds", DATA_DIRECTORY / "coads_climatology.cdf"),
            *("--steps", 10**9, "--output", cluster.directory / "ocean.nc"),
        )
        cluster.wait_for_step("ocean", 50)
        cluster.run("checkpoint")
        cut_step_index = cluster.run_json("cuts")["cuts"][-1]["jobs"][0]["step_index"]
        cluster.wait_for_step("ocean", cut_step_index + 20)

        def has_stepped_again() -> bool:
            status = cluster.get_status()
            return bool(status["generation"] > 1 and any(job["step_index"] > cut_step_index for job in status["jobs"]))

        kill_time = time.monotonic()
        cluster.kill_nodes(lost_node)
        wait_until(has_stepped_again, "the model steps again")
        return time.monotonic() - kill_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--node-timeout", type=float, default=5, metavar="SECONDS")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    for role, lost_node in (("the leader", 0), ("another node", arguments.nodes - 1)):
        times = [measure_recovery(arguments.nodes, arguments.node_timeout, lost_node) for _ in range(arguments.runs)]
        excess = ", ".join(f"{seconds - arguments.node_timeout:.1f}" for seconds in times)
        print(f"{role} killed: the node timeout plus {excess} s", flush=True)


if __name__ == "__main__":
    main()
