"""Nodes that get too little processor time. A pause stands for the starvation."""

import time

import pytest

from harness.installation import PYTHON_PREAMBLE
from harness.workload import run_workload

READER_SCRIPT = """
client = floe.connect()
array = client.open_array("array", 4096, "u1")
input("ready\\n")
reader = threading.Thread(target=client.read, args=(array, 0.1), daemon=True)
reader.start()
reader.join(3)
print("blocked" if reader.is_alive() else "returned")
"""


@pytest.mark.xfail(reason="K24: only the node enforces the timeout of a call", strict=True)
def test_a_read_returns_by_its_timeout_on_a_starved_node(installation, cluster):
    cluster.create(1)
    command = ["env", f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so", installation.python, "-uc"]
    reader = cluster.start_client(0, *command, PYTHON_PREAMBLE + READER_SCRIPT)
    assert reader.stdout.readline() == "ready\n"
    cluster.pause_nodes(0)
    print(file=reader.stdin, flush=True)
    assert reader.stdout.readline() == "returned\n"


@pytest.mark.xfail(reason="K37: the timeouts of etcd and of the leader do not adapt to slow machines", strict=False)
def test_controllers_that_run_in_turn_complete_a_freeze(cluster):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="1MiB")
    cluster.pause_nodes(0, 1, 2)
    freeze = cluster.start("freeze", "--deadline=20s")
    node = 0
    while freeze.poll() is None:
        cluster.resume_nodes(node)
        time.sleep(0.5)
        cluster.pause_nodes(node)
        node = (node + 1) % 3
    assert freeze.returncode == 0
