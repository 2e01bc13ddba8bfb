"""floe_exchange and the collectives between tasks. The job's checksum must equal that of a model in Python."""

import functools
import re
import struct

import numpy as np
import pytest

from harness import get_program, wait_until

TASK_COUNT = 7


def mix_bits(value):
    value = value + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


def sum_pairwise(values):
    while len(values) > 1:
        values = [sum(values[index:index + 2]) for index in range(0, len(values), 2)]
    return values[0]


@functools.cache
def compute_checksum(step_count, row_count):
    task, row, column = np.ogrid[:TASK_COUNT, :row_count, 1:5]
    offsets = (task + row + column).astype(np.uint64)
    cells = np.zeros_like(offsets)
    for _ in range(step_count):
        for shift, sent_column in [(-1, 0), (1, 3)]:
            cells = mix_bits(cells + np.roll(cells[:, :, sent_column], shift, axis=0)[:, :, None] + offsets)
        checksums = mix_bits(cells[:, :, 0]).sum(axis=1, dtype=np.uint64)
        total = sum_pairwise([1 / (int(checksum) % 1000003 + 1) for checksum in checksums])
        cells[:, 0, 0] += np.uint64(struct.unpack("<Q", struct.pack("<d", total))[0])
    return total


def start_job(cluster, step_count, row_count, *arguments):
    command = [get_program("floe-exchange-job"), f"--steps={step_count}", f"--rows={row_count}", *arguments]
    cluster.run("run", "--name=job", "--tasks", TASK_COUNT, "--background", "--", *command)


def check_result(cluster, row_count):
    """Returns the number of sockets that the tasks had in their last step."""
    cluster.run("wait", "job")
    figures = dict(re.findall(r"(\w+)=(\S+)", cluster.run("logs", "job").stdout))
    assert float.fromhex(figures["checksum"]) == compute_checksum(int(figures["steps"]), row_count)
    return int(figures["sockets"])


@pytest.mark.parametrize("node_count", [1, 2, 3, 7])
@pytest.mark.parametrize("step_count, row_count, arguments", [(500, 3, ["--neighbors"]), (4, 100000, [])])
def test_result_is_the_same_for_every_placement(cluster, node_count, step_count, row_count, arguments):
    cluster.create(node_count)
    start_job(cluster, step_count, row_count, *arguments)
    check_result(cluster, row_count)


def test_nodes_forward_the_messages_under_a_rate_limit(cluster):
    cluster.create(3, network_rate="100MB/s")
    start_job(cluster, 4, 100000, "--neighbors")
    assert check_result(cluster, 100000) == 0


@pytest.mark.parametrize("fault", ["close", "block", "corrupt"])
@pytest.mark.parametrize("row_count", [3, 10000])
def test_broken_socket_loses_no_message(cluster, fault, row_count):
    cluster.create(4)
    start_job(cluster, 250, row_count, "--neighbors", f"--socket-fault={fault}")
    check_result(cluster, row_count)


def test_move_at_a_yield_between_two_exchanges(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_job(cluster, 100, 50, "--yield-step=50")
    cluster.wait_for_step("job", 50)
    assert cluster.run_json("freeze")["interrupted_jobs"] == []
    cluster.cut_power()
    cluster.power_on()
    check_result(cluster, 50)


@pytest.mark.parametrize("arguments", [[], ["--neighbors"]])
def test_result_survives_cuts_moves_and_a_death(cluster, tmp_path, arguments):
    cluster.create(5, node_timeout="3s", checkpoint_interval="off")
    start_job(cluster, 1, 3, f"--end-file={tmp_path / 'end'}", *arguments)
    cluster.wait_for_step("job", 100)
    cluster.run("checkpoint")
    cluster.run("detach", 4)
    cluster.kill_nodes(3)
    wait_until(lambda: (status := cluster.get_status())["generation"] == 2 and status["jobs"], "the rollback")
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 300)
    (tmp_path / "end").touch()
    assert check_result(cluster, 3) > 0
