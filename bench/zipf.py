#!/usr/bin/python3
"""Measures Zipf reads and writes from one client on each node, through the API and through plain access: undisturbed,
and during checkpoints, a pause of one node and a detach. Every read is checked against the latest completed write."""

import argparse
import json
import os
import time
from collections.abc import Callable
from pathlib import Path

from cluster_options import time_call
from harness.cluster import Json, LocalCluster
from harness.processes import get_build_directory, get_program, wait_until

LATENCY_KEYS = ["p50_us", "p99_us", "p99.9_us", "max_us"]


class ZipfLoad:
    """One run of zipf_benchmark, with a client on each node."""

    def __init__(self, cluster: LocalCluster, mode: str, arguments: argparse.Namespace) -> None:
        self._mode = mode
        self._running_clients: set[int] = set()
        # The build directory may be that of another commit, with this program copied into it.
        environment = ["/usr/bin/env", f"LD_LIBRARY_PATH={get_build_directory() / 'lib'}"]
        program = [*environment, str(get_program("zipf_benchmark"))]
        sockets = [cluster.get_socket(node) for node in range(arguments.nodes)]
        self._process = cluster.start_client(0, *program, mode, arguments.pages, arguments.write_fraction, *sockets)

    def send_command(self, command: str) -> None:
        print(command, file=self._process.stdin, flush=True)

    def take_report(self) -> Json:
        assert self._process.stdout is not None
        self.send_command("report")
        line = self._process.stdout.readline()
        assert line, self._process.communicate()[1]
        report: Json = json.loads(line)
        return report

    def has_every_client_run(self) -> bool:
        counts = self.take_report()["operation_counts"]
        self._running_clients.update(index for index, count in enumerate(counts) if count > 0)
        return len(self._running_clients) == len(counts)

    def measure_phase(self, name: str, action: Callable[[], object]) -> None:
        self.take_report()
        _, seconds = time_call(action)
        report = self.take_report()
        total_count = sum(report["operation_counts"])
        latencies = " ".join(f"{report[key]:9.4g}" for key in LATENCY_KEYS)
        shares = " ".join(f"{100 * count / max(1, total_count):.1f}" for count in report["operation_counts"])
        print(f"{self._mode:5} {name:10} {seconds:7.1f} {total_count / seconds:9.0f} {latencies}  {shares}", flush=True)

    def finish(self) -> None:
        _, errors = self._process.communicate(timeout=60)
        assert self._process.returncode == 0, errors


def measure_mode(mode: str, arguments: argparse.Namespace) -> None:
    last_node = arguments.nodes - 1

    def repeat_checkpoints() -> None:
        deadline = time.monotonic() + arguments.seconds
        while time.monotonic() < deadline:
            cluster.run("checkpoint")

    def pause_node() -> None:
        cluster.pause_nodes(last_node)
        time.sleep(arguments.seconds / 2)
        cluster.resume_nodes(last_node)
        time.sleep(arguments.seconds / 2)

    with LocalCluster(arguments.directory) as cluster:
        cluster.create(arguments.nodes, checkpoint_interval="off")
        load = ZipfLoad(cluster, mode, arguments)
        wait_until(load.has_every_client_run, "every client runs")
        load.measure_phase("warm-up", lambda: time.sleep(arguments.seconds / 2))
        load.measure_phase("steady", lambda: time.sleep(arguments.seconds))
        load.measure_phase("checkpoint", repeat_checkpoints)
        load.measure_phase("pause", pause_node)
        load.send_command("stop")  # A detach disconnects the node's clients.
        load.measure_phase("detach", lambda: cluster.run("detach", last_node))
        load.finish()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--modes", nargs="+", choices=["api", "plain"], default=["api", "plain"], help="to run")
    parser.add_argument("--nodes", type=int, default=16, help="of the cluster")
    parser.add_argument("--pages", type=int, default=16384, help="of the region")
    parser.add_argument("--write-fraction", type=float, default=0.1, help="of the operations")
    parser.add_argument("--seconds", type=float, default=4, help="of each phase; a node is paused for half of one")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()
    print(f"load average {os.getloadavg()[0]:.0f}")
    print(f"mode  phase      seconds     ops/s {' '.join(f'{key:>9}' for key in LATENCY_KEYS)}  each client's share, %")
    for mode in arguments.modes:
        measure_mode(mode, arguments)


if __name__ == "__main__":
    main()
