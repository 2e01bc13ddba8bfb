"""Firewalls and faulty ports must not give two generations, or a status that promises a freeze that would fail."""

import json
import subprocess

import pytest

from harness.namespaces import NamespacedMachines
from harness.processes import wait_until
from test_outage_network import run_client, set_input_rules, start_cluster


def cut_off_last_node(machines, action):
    start_cluster(machines, node_count=3, node_timeout="3s")
    run_client(machines, 0, "increment", "--size=4096", "--count=1")
    machines.run("checkpoint")
    for node in range(3):
        sources = ", ".join(machines.get_host(peer) for peer in ((0, 1) if node == 2 else (2,)))
        set_input_rules(machines, node, f"ip saddr {{ {sources} }} tcp flags & rst == 0 {action}")
    wait_until(lambda: any(node["dropped"] for node in machines.get_status().get("nodes", [])), "node 2 is dropped")


def test_rejected_connections_do_not_show_that_the_majority_is_off():
    with NamespacedMachines(3) as machines:
        cut_off_last_node(machines, "reject with tcp reset")
        assert "--powered-off" in machines.run("restore", "--without=0,1", node=2, exit_code=1).stderr
        assert run_client(machines, 0, "increment", "--count=1")["count"] == 1


@pytest.mark.xfail(reason="W4: no message can refute a false --powered-off", raises=AssertionError, strict=True)
def test_majority_that_is_falsely_declared_off_acknowledges_no_write():
    with NamespacedMachines(3) as machines:
        cut_off_last_node(machines, "drop")
        machines.run("restore", "--without=0,1", "--powered-off", node=2)
        assert sum(run_client(machines, node, "increment", "--count=1")["count"] for node in (0, 2)) <= 1


@pytest.mark.parametrize("direction", ["iifname", "oifname"])
def test_port_that_begins_to_drop_large_packets_ends_the_protection(direction):
    with NamespacedMachines(4) as machines:
        start_cluster(machines, node_count=4)
        run_client(machines, 3, "dirty", "--size=1MiB", "--count=16")
        rule = f"{direction} port3 meta length > 1400 drop"
        ruleset = f"table bridge test {{\nchain forward {{\ntype filter hook forward priority 0\n{rule}\n}}\n}}\n"
        subprocess.run([*machines.bridge_prefix, "nft", "-f", "-"], input=ruleset, text=True, check=True)

        def get_writer_state():
            return {node["id"]: node["state"] for node in machines.get_status().get("nodes", [])}.get(3)

        wait_until(lambda: get_writer_state() == "unreachable", "the writer is unreachable", timeout=30)
        subprocess.run([*machines.bridge_prefix, "nft", "flush", "ruleset"], check=True)
        assert json.loads(machines.run("--json", "freeze", "--alarm").stdout)["result"] == "completed"
