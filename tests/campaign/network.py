"""Partitions the loopback addresses of a local cluster with nftables."""

import json
import subprocess
from collections.abc import Sequence

TABLE = "ip floe_campaign"


class Network:
    """The network of a new namespace, as `scripts/fault-campaign` creates. It refuses one that is already in use."""

    def __init__(self) -> None:
        links = json.loads(subprocess.check_output(["ip", "-json", "link", "show"]))
        if any("UP" in link["flags"] for link in links):
            raise RuntimeError("the network namespace is in use: start the campaign with scripts/fault-campaign")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def drop_packets(self, directions: Sequence[tuple[Sequence[str], Sequence[str]]]) -> None:
        """Replaces the partition: silently drops the packets of each pair (source hosts, destination hosts)."""
        rules = "".join(
            f"ip saddr {{ {', '.join(sources)} }} ip daddr {{ {', '.join(destinations)} }} drop\n"
            for sources, destinations in directions
        )
        chain = f"chain input {{\ntype filter hook input priority 0\n{rules}}}"
        script = f"add table {TABLE}\ndelete table {TABLE}\ntable {TABLE} {{\n{chain}\n}}\n"
        subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)
