#!/usr/bin/python3
"""Times the reactions to a real NUT server's outage, and to many batteries that run low together. Checks the data."""

import argparse
import socket
import statistics
import time
from datetime import datetime
from pathlib import Path

import cluster_options  # noqa: F401 (makes the harness importable)
from harness.battery import wait_for_node_states, write_supply
from harness.cluster import LocalCluster
from harness.processes import wait_until
from harness.ups import NutServer
from harness.workload import run_workload, start_workload

PAGE_COUNT = 1024


def begin_outage(ups: NutServer) -> datetime:
    """Returns the time of the last query that did not show the outage."""
    host, port = ups.name.removeprefix("ups@").split(":")
    with socket.create_connection((host, int(port))) as connection, connection.makefile("rw") as stream:

        def send_command(command: str) -> str:
            print(command, file=stream, flush=True)
            return stream.readline()

        last_time = datetime.now()
        for command in ("USERNAME admin", "PASSWORD secret", 'SET VAR ups ups.status "OB"'):
            assert send_command(command).startswith("OK")
        while True:
            query_time = datetime.now()
            if '"OB"' in send_command("GET VAR ups ups.status"):
                return last_time
            last_time = query_time
            time.sleep(0.002)


def measure_outages(node_count: int, repeat_count: int, directory: Path) -> None:
    start_delays, safe_delays = [], []
    with NutServer() as ups, LocalCluster(directory) as cluster:
        leader = cluster.create(node_count, ups=ups.url, checkpoint_interval="off")["leader"]
        for index in range(repeat_count):
            run_workload(cluster, 1, "dirty", region=f"region{index}", size="4MiB", count=PAGE_COUNT)
            outage_time = begin_outage(ups)
            cluster.run("wait-safe")
            safe_delays.append((datetime.now() - outage_time).total_seconds())
            lines = (cluster.get_node_directory(leader) / "log").read_text().splitlines()
            start_line = [line for line in lines if "freezing within" in line][index]
            start_delays.append((datetime.fromisoformat(start_line[:23]) - outage_time).total_seconds())
            ups.set_status("OL")
            wait_until(lambda: not cluster.get_status()["power_freeze"], "the cluster thaws")
            assert run_workload(cluster, 0, "verify", region=f"region{index}")["versions"] == [PAGE_COUNT]
    for name, delays in (("the freeze starts", start_delays), ("wait-safe succeeds", safe_delays)):
        print(f"{node_count} nodes: {name} after {statistics.median(delays):.3f} s, at worst {max(delays):.3f} s")


def measure_low_batteries(battery_count: int, directory: Path) -> None:
    nodes = range(8, 8 + battery_count)
    with LocalCluster(directory) as cluster:
        cluster.create(nodes.start, checkpoint_interval="off")
        cluster.run("up", "--node", f"{nodes[0]}-{nodes[-1]}", "--battery")
        for writer in [
            start_workload(cluster, node, "dirty", region=f"region{node}", size="4MiB", count=PAGE_COUNT)
            for node in nodes
        ]:
            writer.wait()
        start_time = time.monotonic()
        for node in nodes:
            write_supply(cluster, node, status="Discharging", capacity=4)
        wait_for_node_states(cluster, nodes, "detached")
        seconds = time.monotonic() - start_time
        cluster.kill_nodes(*nodes)
        cluster.wipe_disks(*nodes)
        for node in nodes:
            assert run_workload(cluster, 0, "verify", region=f"region{node}")["versions"] == [PAGE_COUNT]
        status = cluster.get_status()
        assert (status["generation"], status["last_cut"]) == (1, None)
    print(f"{battery_count} battery nodes with 4 MiB dirty each are detached after {seconds:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=16, help="the cluster's size for the outages")
    parser.add_argument("--repeats", type=int, default=5, help="the number of outages")
    parser.add_argument("--battery-nodes", type=int, default=30)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    measure_outages(arguments.nodes, arguments.repeats, arguments.directory)
    measure_low_batteries(arguments.battery_nodes, arguments.directory)


if __name__ == "__main__":
    main()
