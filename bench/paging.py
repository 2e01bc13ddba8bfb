#!/usr/bin/python3
"""Measures first touch beside that of anonymous memory, re-dirtying, the stall of a stop point and copy-on-write.
The disks must have room for five times --size."""

import argparse
import os
import statistics
import subprocess
import time
from pathlib import Path

from cluster_options import MEBIBYTE, time_call
from harness.cluster import LocalCluster
from harness.processes import get_build_directory, get_program

ORDERS = ("sequential", "random", "transposed")
NODE = 2
REFERENCE_PASS_COUNT = 7


class Writer:
    """A process of paging_benchmark."""

    def __init__(self, cluster: LocalCluster, memory: str, arguments: argparse.Namespace) -> None:
        # The build directory may be that of another commit, with this program copied into it.
        program = ("/usr/bin/env", f"LD_LIBRARY_PATH={get_build_directory() / 'lib'}", get_program("paging_benchmark"))
        self.process: "subprocess.Popen[str]" = cluster.start_client(
            NODE, *program, memory, arguments.size, arguments.threads
        )
        self.gigabytes: float = arguments.size * MEBIBYTE / 1e9

    def send_command(self, command: str) -> None:
        print(command, file=self.process.stdin, flush=True)

    def run_command(self, command: str) -> float:
        assert self.process.stdout is not None and self.process.stderr is not None
        self.send_command(command)
        line = self.process.stdout.readline()
        assert line, self.process.stderr.read()
        return float(line)

    def measure_rate(self, order: str = "sequential") -> float:
        return self.gigabytes / self.run_command(order)

    def close(self) -> None:
        self.process.communicate()


def measure_first_touch(cluster: LocalCluster, order: str, arguments: argparse.Namespace) -> None:
    rates = []
    for memory in ("anonymous", "floe"):
        writer = Writer(cluster, memory, arguments)
        rates.append(writer.measure_rate(order))
        writer.run_command("check")
        writer.close()
    cluster.run("delete", "paging")
    print(f"{order} first touch: {rates[1]:.2f} GB/s, {rates[1] / rates[0]:.2f} of anonymous memory", flush=True)


def measure_checkpoints(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    writer = Writer(cluster, "floe", arguments)
    writer.measure_rate()
    pass_seconds = writer.run_command("sequential")
    writer.send_command("probe")
    cluster.run("checkpoint")
    stall_seconds = writer.run_command("")
    print(f"stall at a stop point: {stall_seconds * 1e3 / (arguments.size / 1024):.1f} ms/GiB", flush=True)
    print(f"re-dirtying: {writer.measure_rate():.2f} GB/s; rewriting: {writer.gigabytes / pass_seconds:.2f} GB/s")
    time.sleep(1)

    def rewrite_during_checkpoint() -> list[float]:
        checkpoint, pass_times = cluster.start("checkpoint"), []
        while checkpoint.poll() is None:
            pass_times.append(writer.run_command("sequential"))
        assert checkpoint.returncode == 0
        return pass_times

    for name in ("the first", "a later"):  # Only the first allocates the memory for copy-on-write.
        # The loss is a small difference of large sums, so the error of a single reference pass would dominate it.
        pass_seconds = statistics.median(writer.run_command("sequential") for _ in range(REFERENCE_PASS_COUNT))
        pass_times, seconds = time_call(rewrite_during_checkpoint)
        lost_seconds = sum(pass_times) - len(pass_times) * pass_seconds
        print(
            f"{name} checkpoint of {seconds:.2f} s cost {lost_seconds:.2f} s ({lost_seconds / seconds:.2f}); "
            f"the slowest pass took {max(pass_times):.2f} s in place of {pass_seconds:.2f}",
            flush=True,
        )
    writer.run_command("check")
    writer.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    cases = [*ORDERS, "checkpoints"]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases, help="to run")
    parser.add_argument("--size", type=int, default=2048, help="of the state, in MiB")
    parser.add_argument("--threads", type=int, default=4, help="that write it")
    parser.add_argument("--disk-rate", default="150MB/s", help="of each of the 5 nodes")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        memory = f"{3 * arguments.size}MiB"
        cluster.create(5, memory=memory, checkpoint_interval="off", deadline="600s", disk_rate=arguments.disk_rate)
        for case in arguments.cases:
            if case == "checkpoints":
                measure_checkpoints(cluster, arguments)
            else:
                measure_first_touch(cluster, case, arguments)
    print(f"load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
