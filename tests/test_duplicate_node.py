"""A copy of a node that only one running peer has accepted."""

import json
import shutil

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
