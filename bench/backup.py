#!/usr/bin/python3
"""Measures a backup, its verification and its restore, against the rates of the disks and of the target directory."""

import argparse
import array
import concurrent.futures
import math
import os
import random
import tempfile
from pathlib import Path

from cluster_options import MEBIBYTE, MEGABYTE, add_cluster_options, create_cluster, get_amplification, time_call
from harness.cluster import LocalCluster
from harness.processes import run_floe

BLOCK_SIZE = 8 * MEBIBYTE


def write_image(path: Path, size: int, is_compressible: bool) -> None:
    smooth_values = array.array("d", (math.sin(index / 5000) for index in range(BLOCK_SIZE // 8)))
    block = smooth_values.tobytes() if is_compressible else random.randbytes(BLOCK_SIZE)
    with path.open("wb") as file:
        for _ in range(size // BLOCK_SIZE):
            file.write(block)


def measure_target_seconds(directory: Path, size: int) -> float:
    """Returns the time to write and sync `size` bytes, as files of 16 threads."""
    block = random.randbytes(BLOCK_SIZE)

    def write_file(path: Path) -> None:
        with path.open("wb") as file:
            file.write(block)
            os.fsync(file.fileno())

    with tempfile.TemporaryDirectory(dir=directory) as name, concurrent.futures.ThreadPoolExecutor(16) as pool:
        paths = [Path(name) / str(index) for index in range(max(size // BLOCK_SIZE, 1))]
        return time_call(lambda: list(pool.map(write_file, paths)))[1]


def print_rate(name: str, size: int, seconds: float, limits: dict[str, float]) -> None:
    fractions = "".join(f", {bound / seconds:.0%} of the {limit}" for limit, bound in limits.items() if bound > 0)
    print(f"{name}: {seconds:.2f} s, {size / seconds / MEGABYTE:.0f} MB/s{fractions}")


def get_disk_seconds(arguments: argparse.Namespace, size: float) -> float:
    return float(size / (arguments.nodes * arguments.disk_rate * MEGABYTE)) if arguments.disk_rate else 0


def measure_backup(arguments: argparse.Namespace, directory: Path) -> int:
    """Returns the size of the backup."""
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        write_image(cluster.directory / "image", arguments.size * MEBIBYTE, arguments.compressible)
        cluster.run("import", "image", cluster.directory / "image")
        (cluster.directory / "image").unlink()
        cluster.run("checkpoint")
        used_sizes = [node["disk_used_bytes"] for node in cluster.get_status()["nodes"]]
        report = cluster.run_json("backup", directory / "backup")
    size: int = report["bytes"]
    limits = {
        "disks": get_disk_seconds(arguments, size),
        "fullest disk": get_disk_seconds(arguments, size * max(used_sizes) * len(used_sizes) / sum(used_sizes)),
        "target": measure_target_seconds(directory, size),
    }
    print_rate("backup", size, report["seconds"], limits)
    return size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser, node_count=16, deadline=240)
    parser.add_argument("--size", type=int, default=512, help="of the region, in MiB")
    parser.add_argument("--compressible", action="store_true", help="smooth doubles instead of random bytes")
    parser.add_argument("--target", type=Path, help="the parent of the backup's directory")
    parser.add_argument("--restore-nodes", type=int, help="default: --nodes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.target) as name:
        size = measure_backup(arguments, Path(name))
        print_rate("verify", size, time_call(lambda: run_floe("verify", "--from", f"{name}/backup"))[1], {})
        arguments.nodes = arguments.restore_nodes or arguments.nodes
        with LocalCluster(arguments.directory) as cluster:
            create_cluster(cluster, arguments)
            seconds = cluster.run_json("restore", "--from", f"{name}/backup")["seconds"]
        disk_seconds = get_disk_seconds(arguments, size * get_amplification(arguments))
        print_rate("restore", size, seconds, {"disks": disk_seconds})


if __name__ == "__main__":
    main()
