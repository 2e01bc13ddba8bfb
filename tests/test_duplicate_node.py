"""A copy of a node that only some of its peers can reach."""

import json
import shutil
import subprocess
import time

from harness.namespaces import NamespacedMachines
from harness.processes import wait_until
from test_outage_network import WRITE_COUNT, run_client, set_input_rules, start_cluster


def test_running_node_replaces_a_copy_that_it_accepted_by_the_member_that_the_leader_admits():
    with NamespacedMachines(6) as machines:
        start_cluster(machines, deadline="20s", node_count=5)
        run_client(machines, 0, "dirty", "--size=16MiB", f"--count={WRITE_COUNT}")
        machines.run("checkpoint")
        machines.cut_power(3)
        # Only node 2 and the copy reach each other, so the other nodes never see a second node 3.
        shutil.copytree(machines.authority_directory / "hosts" / machines.get_host(3), machines.get_directory(5))
        configuration = machines.get_directory(5) / "node.toml"
        configuration.write_text(configuration.read_text().replace(machines.get_host(3), machines.get_host(5)))
        set_input_rules(machines, 5, f"ip saddr != {{ {machines.get_host(2)}, {machines.get_host(5)} }} drop")
        # Node 2 relays nothing while it cannot open connections.
        set_input_rules(machines, 2, f"ip saddr != {machines.get_host(2)} tcp flags & (syn | ack) == syn | ack drop")
        token = machines.get_directory(5) / "creation_token"
        assert token.exists()
        machines.start(5)
        wait_until(lambda: not token.exists(), "the answer of node 2 has made the copy delete its creation token")
        machines.start(3)
        wait_until(lambda: "node 3 answers" in machines.read_log(0), "the leader has contact with the original")
        set_input_rules(machines, 2, "")
        wait_until(lambda: "dropped node 3" in machines.read_log(0), "the leader has replaced the process of node 3")
        machines.wait_for_active_nodes(5)
        run_client(machines, 3, "dirty", f"--count={2 * WRITE_COUNT}")
        run_client(machines, 2, "dirty", f"--count={2 * WRITE_COUNT}")
        assert json.loads(machines.run("--json", "freeze", "--alarm").stdout)["result"] == "completed"


def test_only_one_side_of_a_partition_with_a_copied_node_acknowledges_writes():
    with NamespacedMachines(4) as machines:
        start_cluster(machines, node_count=3, node_timeout="3s")
        run_client(machines, 0, "increment", "--size=4096", "--count=1")
        machines.run("freeze")
        machines.cut_power()
        # Machine 3 is a clone of node 1, with its address. It shares a separate bridge with node 2.
        shutil.copytree(machines.get_directory(1), machines.get_directory(3), ignore=shutil.ignore_patterns("socket"))
        script = "link add switch2 up type bridge\nlink set port2 master switch2\nlink set port3 master switch2\n"
        subprocess.run([*machines.bridge_prefix, "ip", "-batch", "-"], input=script, text=True, check=True)
        script = f"address flush dev eth0\naddress add {machines.get_host(1)}/24 dev eth0\n"
        subprocess.run([*machines.get_command_prefix(3), "ip", "-batch", "-"], input=script, text=True, check=True)
        for node in range(4):
            machines.start(node)

        def get_status(node):
            return json.loads(machines.run("--json", "status", node=node, exit_code=None).stdout)

        wait_until(lambda: get_status(0).get("state") == "running", "the side of the original runs")
        assert run_client(machines, 0, "increment", "--count=1")["count"] == 1
        wait_until(lambda: "node 1 were copied" in get_status(2).get("reason", ""), "the other side names the copy")
        time.sleep(4)  # Longer than the node timeout.
        assert get_status(2)["state"] == "restoring"
