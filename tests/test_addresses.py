"""Nodes reach each other across address families, and after a machine has been renumbered."""

import subprocess

from harness.namespaces import NamespacedMachines
from harness.processes import wait_until


class DualStackMachines(NamespacedMachines):
    """Each machine has both kinds of address. The host file names machine 2 by its IPv6 address."""

    has_ipv6 = False

    def __init__(self):
        super().__init__(3)
        for node in range(3):
            change_address(self, node, "add", f"fd00::{node + 1}/64", "nodad")
        self.has_ipv6 = True

    def get_host(self, node):
        return "[fd00::3]" if node == 2 and self.has_ipv6 else super().get_host(node)


class NamedMachines(NamespacedMachines):
    """The host file has names, which the nodes resolve by `hosts_path`."""

    hosts_path = None

    def __init__(self):
        super().__init__(4)
        lines = [f"{self.get_host(node)} box{node}\n" for node in range(4)]
        self.hosts_path = self.directory / "etc_hosts"
        self.hosts_path.write_text("".join(lines))

    def get_host(self, node):
        return f"box{node}" if self.hosts_path else super().get_host(node)

    def get_command_prefix(self, node):
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        return [*super().get_command_prefix(node), "unshare", "--mount", "sh", "-c", script, str(self.hosts_path)]


class MultihomedMachines(NamedMachines):
    """Each name has three addresses, and the lowest is on no machine."""

    def __init__(self):
        super().__init__()
        lines = []
        for node in range(4):
            change_address(self, node, "add", f"fd00::{node + 1}/64", "nodad")
            change_address(self, node, "add", f"198.51.100.{60 * node + 1}/24")
            hosts = [f"fd00::{node + 1}", f"198.51.100.{60 * node + 1}", f"192.0.2.{node + 101}"]
            lines += [f"{host} box{node}\n" for host in hosts]
        self.hosts_path.write_text("".join(lines))


def change_address(machines, node, *arguments):
    subprocess.run([*machines.get_command_prefix(node), "ip", "address", *arguments, "dev", "eth0"], check=True)


def create_cluster(machines, node_count):
    machines.initialize(node_count, node_timeout="4s")
    for node in range(node_count):
        machines.start(node)
    machines.wait_for_active_nodes(node_count)
    machines.run("checkpoint")


def test_hosts_may_mix_ipv4_and_ipv6():
    with DualStackMachines() as machines:
        create_cluster(machines, 3)
        machines.cut_power(1)  # The next commit needs the etcd members of both families.
        machines.wait_for_active_nodes(2)
        machines.run("freeze")


def test_nodes_try_every_address_of_a_name():
    with MultihomedMachines() as machines:
        create_cluster(machines, 4)
        machines.cut_power(3)
        change_address(machines, 3, "delete", "198.51.100.181/24")  # Only its IPv6 address remains.
        machines.wait_for_active_nodes(3)
        machines.start(3)
        machines.wait_for_active_nodes(4)
        machines.run("freeze")


def test_running_node_follows_its_host_name_to_a_new_address():
    with NamedMachines() as machines:
        create_cluster(machines, 4)
        change_address(machines, 3, "delete", "192.0.2.4/24")
        wait_until(lambda: any(node["dropped"] for node in machines.get_status().get("nodes", [])), "node 3 is dropped")
        change_address(machines, 3, "add", "192.0.2.9/24")
        machines.hosts_path.write_text(machines.hosts_path.read_text().replace("192.0.2.4", "192.0.2.9"))
        machines.wait_for_active_nodes(4)
