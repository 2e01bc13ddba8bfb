#!/usr/bin/python3
"""Measures how much each fault that may coincide with an outage delays the freeze. Each run starts a new cluster with
default timeouts, dirties pages, keeps Zipf writers running, injects one fault and times `floe freeze --alarm`. It then
kills every process, powers on and verifies every acknowledged write. It runs in a network namespace of its own."""

import argparse
import dataclasses
import os
import subprocess
import sys
import time
from collections.abc import Callable
from unittest import mock

from cluster_options import MEBIBYTE, add_cluster_options, create_cluster, time_call
from harness.cluster import LocalCluster
from harness.dirty_load import SEED, Writers
from harness.membership import format_node_list
from harness.processes import get_build_directory
from harness.workload import PAGE_SIZE, run_workload, start_workload

REBOOTED_NODE_COUNT = 3
LAPTOP_WRITE_COUNT = 256


def set_input_rules(*rules: str) -> None:
    chain = "\n".join(["type filter hook input priority 0", *rules])
    ruleset = f"flush ruleset\ntable inet outage {{\nchain input {{\n{chain}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


class Outage:
    """A cluster under load. The leader's eighth of the nodes, and the last three, hold only saved pages."""

    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace, laptop_count: int) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.has_laptop_written = False
        create_cluster(cluster, arguments)
        self.laptops = list(range(arguments.nodes, arguments.nodes + laptop_count))
        if self.laptops:
            cluster.power_on(node=format_node_list(self.laptops), battery=True)
        status = cluster.get_status()
        self.leader = status["leader"]
        self.hosts = [node["address"].rpartition(":")[0] for node in status["nodes"]]
        rack_size = arguments.nodes // 8
        self.rack = [node for node in range(arguments.nodes) if node // rack_size == self.leader // rack_size]
        other_nodes = [node for node in status["nodes"][: arguments.nodes] if node["id"] not in self.rack]
        ordinary_nodes = [node["id"] for node in other_nodes if not node["controller"]]
        self.idle_nodes = ordinary_nodes[-REBOOTED_NODE_COUNT:]
        self.writer_nodes = ordinary_nodes[:-REBOOTED_NODE_COUNT]

        self.fill_region("saved", list(range(arguments.nodes)), MEBIBYTE // PAGE_SIZE)
        cluster.run("checkpoint")
        page_count = round(arguments.dirty * MEBIBYTE / PAGE_SIZE / len(self.writer_nodes))
        self.fill_region("workload", self.writer_nodes, page_count)
        page_counts = dict.fromkeys(self.writer_nodes, page_count)
        self.writers = Writers(cluster, page_counts, pattern="zipf", rate=arguments.write_rate)
        for process in self.writers.processes.values():
            process.wait_for_count(1)

    def fill_region(self, region: str, nodes: list[int], page_count: int) -> None:
        size = len(nodes) * page_count * PAGE_SIZE
        run_workload(self.cluster, nodes[0], "open", region=region, size=size)
        fillers = [
            start_workload(self.cluster, node, "fill", region=region, first_page=page, page_count=page_count, seed=SEED)
            for node, page in zip(nodes, range(0, len(nodes) * page_count, page_count))
        ]
        for filler in fillers:
            filler.wait()

    def read_hot_pages(self, readers: list[int]) -> None:
        """Each reader takes a copy of the first page of another writer."""
        for reader, writer in zip(readers, self.writer_nodes):
            run_workload(self.cluster, reader, "read-counter", first_page=self.writers.first_pages[writer])

    def pause_reading_laptops(self) -> None:
        self.read_hot_pages(self.laptops)
        self.cluster.pause_nodes(*self.laptops)

    def kill_writing_laptop(self) -> None:
        run_workload(self.cluster, self.laptops[0], "dirty", region="laptop", size="1MiB", count=LAPTOP_WRITE_COUNT)
        self.has_laptop_written = True
        time.sleep(2)
        self.cluster.kill_nodes(self.laptops[0])

    def hang_disk(self) -> None:
        (self.cluster.get_node_directory(self.writer_nodes[0]) / "hang-syncs").touch()

    def lose_packets(self) -> None:
        set_input_rules("drop")
        time.sleep(5)
        set_input_rules()

    def break_link(self) -> None:
        first, second = (self.hosts[node] for node in self.writer_nodes[:2])
        set_input_rules(f"ip saddr {first} ip daddr {second} drop", f"ip saddr {second} ip daddr {first} drop")
        self.read_hot_pages(self.writer_nodes[1:2])
        time.sleep(self.arguments.link_seconds)

    def reboot_nodes(self) -> None:
        self.cluster.kill_nodes(*self.idle_nodes)
        self.cluster.power_on(node=format_node_list(self.idle_nodes))

    def cycle_power_and_verify(self) -> None:
        counts = self.writers.kill()
        self.cluster.cut_power()
        set_input_rules()
        for path in self.cluster.directory.glob("node*/hang-syncs"):
            path.unlink()
        self.cluster.power_on()
        self.writers.verify(counts, self.writers.prepare_readers(pattern="zipf"))
        if self.has_laptop_written:
            assert run_workload(self.cluster, 0, "verify", region="laptop")["versions"] == [LAPTOP_WRITE_COUNT]


@dataclasses.dataclass
class Fault:
    inject: Callable[[Outage], None]
    laptop_count: int = 0
    library: str = ""  # For LD_PRELOAD.


FAULTS = {
    "none": Fault(lambda outage: None),
    "dead-node": Fault(lambda outage: outage.cluster.kill_nodes(outage.idle_nodes[0])),
    "dead-leader": Fault(lambda outage: outage.cluster.kill_nodes(outage.leader)),
    "hung-leader-and-node": Fault(lambda outage: outage.cluster.pause_nodes(outage.leader, outage.idle_nodes[0])),
    "dead-rack": Fault(lambda outage: outage.cluster.kill_nodes(*outage.rack)),
    "reading-laptops": Fault(Outage.pause_reading_laptops, laptop_count=30),
    "writing-laptop": Fault(Outage.kill_writing_laptop, laptop_count=1),
    "hung-disk": Fault(Outage.hang_disk, library="libhanging_sync.so"),
    "packet-loss": Fault(Outage.lose_packets),
    "broken-link": Fault(Outage.break_link),
    "reboots": Fault(Outage.reboot_nodes),
}


def measure_freeze(name: str, arguments: argparse.Namespace) -> tuple[float, int]:
    """Returns the seconds from the alarm to `completed`, and the cut's redundancy."""
    fault = FAULTS[name]
    environment = {"LD_PRELOAD": str(get_build_directory() / "lib" / fault.library)} if fault.library else {}
    with LocalCluster(arguments.directory) as cluster, mock.patch.dict(os.environ, environment):
        outage = Outage(cluster, arguments, fault.laptop_count)
        dirty_bytes = cluster.get_status()["dirty_bytes"]
        fault.inject(outage)
        report, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
        redundancy = report["redundancy"]
        print(f"{name}: {seconds:.2f} s, {dirty_bytes / MEBIBYTE:.0f} MiB dirty before the fault", file=sys.stderr)
        outage.cycle_power_and_verify()
    return seconds, redundancy


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=256, deadline=240)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="to measure")
    parser.add_argument("--dirty", type=float, default=1144, help="in MiB")
    parser.add_argument("--write-rate", type=int, default=100, help="of each writer, in pages a second")
    parser.add_argument("--link-seconds", type=float, default=60, help="from the break of the link to the alarm")
    parser.add_argument("--runs", type=int, default=3, help="of each fault")
    parser.add_argument("--parent-namespace", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.nodes < 16:
        parser.error("--nodes must be at least 16")
    namespace = os.readlink("/proc/self/ns/net")
    if arguments.parent_namespace in (None, namespace):  # The firewall rules must never apply to the machine itself.
        script = 'ip link set lo up && exec "$@"'
        command = [sys.executable, *sys.argv, f"--parent-namespace={namespace}"]
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh", *command])

    print(f"{'fault':22} worst seconds  over none  redundancy")
    baseline_seconds = float("nan")
    for name in sorted(arguments.faults, key=list(FAULTS).index):
        times, redundancies = zip(*(measure_freeze(name, arguments) for _ in range(arguments.runs)))
        baseline_seconds = max(times) if name == "none" else baseline_seconds
        print(f"{name:22} {max(times):13.2f} {max(times) - baseline_seconds:10.2f} {min(redundancies):11}", flush=True)


if __name__ == "__main__":
    main()
