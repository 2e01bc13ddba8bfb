"""The metrics of nodes."""

import urllib.request

from harness import wait_until
from harness.machines import Machines


def test_dead_node_counts_as_unreachable_until_it_is_detached():
    """W718."""
    with Machines() as machines:
        machines.initialize(4, node_timeout="3s")
        for node in range(4):
            machines.start(node)
        machines.wait_for_active_nodes(4)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def read_sample():
            texts = [opener.open(f"http://{machines.get_host(node)}:{machines.port + 5}/metrics").read().decode()
                     for node in range(3)]
            prefix = 'floe_node_unreachable{node="3"} '
            return next((line.removeprefix(prefix) for line in "".join(texts).splitlines() if prefix in line), None)

        machines.cut_power(3)
        wait_until(lambda: "detached" in [node["state"] for node in machines.get_status().get("nodes", [])[3:]],
                   "node 3 is dropped and rebuilt")
        assert wait_until(read_sample, "the leader has metrics") == "1"
        machines.run("detach", 3)
        wait_until(lambda: read_sample() == "0", "the detach clears the metric")
