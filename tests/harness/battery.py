"""The sysfs files of a battery node in a local cluster."""

from collections.abc import Iterable
from pathlib import Path

from harness.cluster import LocalCluster
from harness.processes import wait_until


def write_supply(cluster: LocalCluster, node: int, name: str = "BAT0", **attributes: object) -> None:
    """Replaces each attribute atomically, as a read of sysfs is."""
    directory = cluster.get_node_directory(node) / "power_supply" / name
    directory.mkdir(parents=True, exist_ok=True)
    for attribute, value in [("type", "Battery"), *attributes.items()]:
        temporary = Path(directory, "new")
        temporary.write_text(f"{value}\n")
        temporary.replace(directory / attribute)


def wait_for_node_states(cluster: LocalCluster, nodes: Iterable[int], state: str) -> None:
    expected_nodes = set(nodes)
    wait_until(
        lambda: expected_nodes <= {node["id"] for node in cluster.get_status()["nodes"] if node["state"] == state},
        f"nodes {sorted(expected_nodes)} are {state}",
    )
