"""Nodes that run out of file descriptors, and clusters that run out of epochs."""

import contextlib
import os
import resource
import socket
import struct
import time

import pytest

from harness import wait_until
from harness.seals import SEAL_HEADER_SIZE, find_field, write_seal
from harness.ups import MockUpsd
from harness.workload import run_workload, start_workload


def set_sealed_epoch(path, epoch):
    seal = bytearray(path.read_bytes())
    struct.pack_into("<I", seal, find_field(seal, find_field(seal, SEAL_HEADER_SIZE, 4), 7), epoch)
    write_seal(path, seal)


@pytest.mark.parametrize("epoch", [2**26 - 40, 2**26 + 16], ids=["nearly exhausted", "exhausted"])
def test_cuts_continue_beyond_the_epochs_of_short_stripe_ids(cluster, epoch):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 1, "fill", region="old", size="1MiB")
    cluster.run("down")
    for node in range(3):
        set_sealed_epoch(cluster.get_disk_directory(node) / "seal", epoch)
    cluster.power_on(timeout="60s")
    for _ in range(15):
        cluster.run("checkpoint")
    run_workload(cluster, 2, "fill", region="new", size="1MiB")
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on(timeout="60s")
    for region in "old", "new":
        assert run_workload(cluster, 0, "verify", region=region)["versions"] == [0]


def limit_descriptors(cluster, node, limit):
    process_id = cluster.get_process_group(node)
    hard_limit = resource.prlimit(process_id, resource.RLIMIT_NOFILE)[1]
    return resource.prlimit(process_id, resource.RLIMIT_NOFILE, (limit, hard_limit))[0]


def test_clients_leave_descriptors_for_commands_and_a_freeze(cluster):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 1, "fill", size="4MiB")
    limit_descriptors(cluster, 1, 2 * len(os.listdir(f"/proc/{cluster.get_process_group(1)}/fd")))
    while True:
        client = start_workload(cluster, 1, "dirty", region="small", size="4KiB", rate=1)
        wait_until(lambda: client.get_count() > 0 or client.process.poll() is not None, "the client starts or exits")
        if client.get_count() == 0:
            break
    assert "file descriptors" in "".join(client.process.communicate())
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(socket.socket(socket.AF_UNIX)).connect(str(cluster.get_socket(1)))
        assert cluster.run_json("freeze", "--deadline", "30s")["redundancy"] == 2
    cluster.cut_power()
    cluster.power_on()
    assert run_workload(cluster, 0, "verify")["versions"] == [0]


@pytest.fixture(name="ups_url")
def serve_ups():
    with MockUpsd({"ups.status": "OL"}) as ups:
        yield ups.url


def test_node_without_descriptors_keeps_its_writes_and_its_disk(cluster, ups_url):
    cluster.create(3, checkpoint_interval="off", ups=ups_url)
    run_workload(cluster, 1, "fill", size="4MiB")
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    run_workload(cluster, 1, "fill", seed=2, size="4MiB")
    initial_limit = limit_descriptors(cluster, 1, 3)
    commands = [cluster.start("verify"), cluster.start("checkpoint")]
    wait_until(lambda: "Too many open files" in cluster.format_logs(line_count=1000), "node 1 lacks a descriptor")
    time.sleep(3)  # The duration of the fault.
    limit_descriptors(cluster, 1, initial_limit)
    for command in commands:
        command.wait(120)
    assert cluster.run_json("freeze")["redundancy"] == 2
    logs = cluster.format_logs(line_count=1000)
    assert "Too many open files" in logs and "has failed" not in logs and "corrupt fragments" not in logs
    assert run_workload(cluster, 0, "verify", seed=2)["versions"] == [0]
