"""Detaches nodes, and kills and wipes each the moment it is reported."""

from typing import Optional

from harness.cluster import Json, LocalCluster, format_options
from harness.processes import Argument


def format_node_list(nodes: list[int]) -> str:
    return ",".join(map(str, nodes))


def detach_and_wipe(
    cluster: LocalCluster, nodes: list[int], exit_code: Optional[int] = 0, **options: Argument
) -> dict[int, Json]:
    """Runs `floe detach` with `options`, destroys the nodes that it reports as detached, and returns every result."""
    report = cluster.run_json("detach", format_node_list(nodes), *format_options(options), exit_code=exit_code)
    results = {result["id"]: result for result in report["nodes"]}
    detached = [node for node in nodes if results[node]["result"] == "detached"]
    cluster.kill_nodes(*detached)
    cluster.wipe_disks(*detached)
    return results


def list_nodes(cluster: LocalCluster, state: str) -> list[int]:
    return [node["id"] for node in cluster.get_status()["nodes"] if node["state"] == state]
