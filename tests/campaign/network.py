"""Partitions the loopback addresses of a local cluster with nftables."""

import concurrent.futures
import contextlib
import json
import os
import re
import subprocess
import threading
from collections.abc import Iterator, Mapping, Set

TABLE = "ip floe_campaign"
REFRESH_SECONDS = 0.1
UNBOUND_SOCKET = re.compile(r"127\.0\.0\.1:(\d+) +([\d.]+):(\d+) .*?pid=(\d+)")

# Pairs of a source host and a destination host.
Links = Set[tuple[str, str]]


def list_unbound_flows(links: Links, host_by_group: Mapping[int, str]) -> list[str]:
    """Returns the flows of `links` that use 127.0.0.1, as etcd's do since it cannot choose its source address."""
    sockets = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", "src", "127.0.0.1"], text=True)
    flows = []
    for port, peer_host, peer_port, process_id in UNBOUND_SOCKET.findall(sockets):
        with contextlib.suppress(ProcessLookupError):
            host = host_by_group.get(os.getpgid(int(process_id)), "")
            if (host, peer_host) in links:
                flows.append(f"127.0.0.1 . {port} . {peer_host} . {peer_port}")
            if (peer_host, host) in links:
                flows.append(f"{peer_host} . {peer_port} . 127.0.0.1 . {port}")
    return flows


class Network:
    """The network of a new namespace, as `scripts/fault-campaign` creates. It refuses one that is already in use."""

    def __init__(self) -> None:
        interfaces = json.loads(subprocess.check_output(["ip", "-json", "link", "show"]))
        if any("UP" in interface["flags"] for interface in interfaces):
            raise RuntimeError("the network namespace is in use: start the campaign with scripts/fault-campaign")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    @contextlib.contextmanager
    def drop_packets(self, links: Links, host_by_group: Mapping[int, str]) -> Iterator[None]:
        """Silently drops the packets of `links`. `host_by_group` maps each node's process group to its host.

        A new connection from 127.0.0.1 works until the next refresh of the rules finds its owner.
        """
        is_healed = threading.Event()

        def refresh_rules() -> None:
            while not is_healed.wait(REFRESH_SECONDS):
                self._replace_rules(links, list_unbound_flows(links, host_by_group))

        self._replace_rules(links, list_unbound_flows(links, host_by_group))
        with concurrent.futures.ThreadPoolExecutor() as executor:
            refresh = executor.submit(refresh_rules)
            try:
                yield
            finally:
                is_healed.set()
                refresh.result()
                self._replace_rules(set(), [])

    def _replace_rules(self, links: Links, flows: list[str]) -> None:
        matches = {
            "ip saddr . ip daddr": [f"{source} . {destination}" for source, destination in links],
            "ip saddr . tcp sport . ip daddr . tcp dport": flows,
        }
        commands = [f"add table {TABLE}", f"flush table {TABLE}"]
        commands += [f"add chain {TABLE} input {{ type filter hook input priority 0; }}"]
        for selector, elements in matches.items():
            if elements:
                commands.append(f"add rule {TABLE} input {selector} {{ {', '.join(elements)} }} drop")
        subprocess.run(["nft", "--file", "-"], input="\n".join(commands) + "\n", text=True, check=True)
