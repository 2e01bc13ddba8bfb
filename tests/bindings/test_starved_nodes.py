"""Nodes that get too little processor time. A pause stands for the starvation."""

import select
import time

import pytest

from harness.installation import PYTHON_PREAMBLE
from harness.workload import run_workload

TRANSFER_SCRIPT = """
client = floe.connect()
array = client.open_array("array", 4096, "u1")
input("ready\\n")
reader = threading.Thread(target=lambda: {}, daemon=True)
reader.start()
reader.join(3)
print("blocked" if reader.is_alive() else "returned")
"""


@pytest.mark.parametrize("call", ["client.read(array, 0.1)", "client.write(array, 1, 0.1)"])
def test_a_transfer_returns_by_its_timeout_on_a_starved_node(installation, cluster, call):
    cluster.create(1)
    command = ["env", f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so", installation.python, "-uc"]
    reader = cluster.start_client(0, *command, PYTHON_PREAMBLE + TRANSFER_SCRIPT.format(call))
    assert reader.stdout.readline() == "ready\n"
    cluster.pause_nodes(0)
    print(file=reader.stdin, flush=True)
    assert reader.stdout.readline() == "returned\n"


@pytest.mark.parametrize("size", [4096, 8 << 20])
def test_unanswered_write_has_an_unknown_outcome_and_disturbs_no_later_call(installation, cluster, size):
    script = f"""
client = floe.connect()
array = client.open_array("array", {size}, "u1")
input("ready\\n")
pytest.raises(floe.OutcomeUnknownError, client.write, array, 1, 0.1)
input("returned\\n")
client.write(array, 2)
assert (client.read(array) == 2).all()
"""
    cluster.create(1, node_timeout="60s")
    command = ["env", f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so", installation.python, "-uc"]
    writer = cluster.start_client(0, *command, PYTHON_PREAMBLE + script)
    assert writer.stdout.readline() == "ready\n"
    cluster.pause_nodes(0)
    print(file=writer.stdin, flush=True)
    assert select.select([writer.stdout], [], [], 30)[0] and writer.stdout.readline() == "returned\n"
    cluster.resume_nodes(0)
    print(file=writer.stdin, flush=True)
    assert writer.wait(timeout=100) == 0


def test_late_replies_to_reads_disturb_no_later_call(installation, cluster):
    script = """
client = floe.connect()
array = client.open_array("array", 8 << 20, "u1")
input("ready\\n")
for _ in range(12):
    pytest.raises(floe.UnavailableError, client.read, array, 0.1)
input("returned\\n")
for value in range(1, 6):
    client.write(array, np.full_like(array, value))
    assert (client.read(array) == value).all()
"""
    cluster.create(1, node_timeout="60s")
    command = ["env", f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so", installation.python, "-uc"]
    for first_call in ["pass", "client.read(array)"]:
        source = PYTHON_PREAMBLE + script.replace("for value", f"{first_call}\nfor value")
        reader = cluster.start_client(0, *command, source)
        assert reader.stdout.readline() == "ready\n"
        cluster.pause_nodes(0)
        print(file=reader.stdin, flush=True)
        assert select.select([reader.stdout], [], [], 20)[0] and reader.stdout.readline() == "returned\n"
        cluster.resume_nodes(0)
        print(file=reader.stdin, flush=True)
        assert reader.wait(30) == 0


@pytest.mark.xfail(reason="K37: the timeouts of etcd and of the leader do not adapt to slow machines", strict=True)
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
