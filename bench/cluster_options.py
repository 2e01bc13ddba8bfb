"""The options that describe a benchmark's cluster. Importing this module makes tests/harness importable."""

import argparse
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.cluster import LocalCluster  # noqa: E402
from harness.processes import Argument, Value  # noqa: E402

MEGABYTE = 10**6
MEBIBYTE = 1 << 20


def add_cluster_options(parser: argparse.ArgumentParser, node_count: int, deadline: float) -> None:
    parser.add_argument("--nodes", type=int, default=node_count)
    parser.add_argument("--disk-rate", type=float, default=3, help="in MB/s; 0 is unlimited")
    parser.add_argument("--network-rate", type=float, default=25, help="in MB/s; 0 is unlimited")
    parser.add_argument("--deadline", type=float, default=deadline, help="in seconds")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")


def format_rate(megabytes_per_second: float) -> str:
    return f"{round(megabytes_per_second * 1000)}kB/s"


def create_cluster(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    options: dict[str, Argument] = {"deadline": f"{round(arguments.deadline * 1000)}ms", "checkpoint_interval": "off"}
    for name in ("disk_rate", "network_rate"):
        if getattr(arguments, name) > 0:
            options[name] = format_rate(getattr(arguments, name))
    cluster.create(arguments.nodes, **options)


def get_amplification(arguments: argparse.Namespace) -> float:
    """Returns the bytes of a full stripe for each byte of its pages."""
    width: int = min(arguments.nodes, 10)
    return width / max(1, width - 2)


def get_roofline_seconds(arguments: argparse.Namespace, dirty_sizes: list[int]) -> float:
    """The time that the disks need for `dirty_sizes` and their parity, or the hottest node's link for its share."""
    disk_rate = arguments.nodes * arguments.disk_rate * MEGABYTE
    link_rate = arguments.network_rate * MEGABYTE if arguments.nodes > 1 else 0
    disk_seconds = get_amplification(arguments) * sum(dirty_sizes) / disk_rate if disk_rate else 0
    return float(max(disk_seconds, max(dirty_sizes) / link_rate if link_rate else 0))


def time_call(call: Callable[[], Value]) -> tuple[Value, float]:
    """Returns the result of `call` and its duration in seconds."""
    start_time = time.monotonic()
    result = call()
    return result, time.monotonic() - start_time


def print_fields(measurement: object, labels: dict[str, str]) -> None:
    for field, label in labels.items():
        print(f"{label}: {getattr(measurement, field):.3g}")
