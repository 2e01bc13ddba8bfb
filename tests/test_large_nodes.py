"""Nodes with more pages than one turn of the event loop handles. bench/large_node.py measures their delays."""

import pytest

from harness.large_state import LargeWriters
from harness.processes import get_program

PAGE_COUNT = 40_000  # About five slices.


@pytest.mark.parametrize(("client_count", "stride"), [(1, 1), (3, 3)])
def test_cuts_of_running_writers_are_of_one_instant(cluster, client_count, stride):
    cluster.create(3, memory="2GiB", checkpoint_interval="off")
    writers = LargeWriters(cluster, 1, PAGE_COUNT, stride, client_count)
    writers.wait_for_pass(2)
    checkpoint = cluster.run_json("checkpoint")["cut"]
    writers.wait_for_pass(5)
    assert cluster.run_json("freeze")["result"] == "completed"
    frozen_pass_counts = writers.verify(2)

    cluster.run("restore")
    assert all(process.wait(60) != 0 for process in writers.processes)
    assert writers.verify(0) == frozen_pass_counts
    cluster.run("restore", "--cut", checkpoint)
    assert min(writers.verify(1)) >= 2


def test_pages_of_a_lost_node_follow_its_tasks(cluster):
    page_count, task_count = 32768, 4
    cluster.create(5, checkpoint_interval="off")
    command = (get_program("floe-large-writer"), "task", page_count, 1)
    cluster.run("run", "--name", "job", "--tasks", task_count, "--on", 3, "--background", "--", *command)
    cluster.wait_for_step("job", 2)
    cluster.run("freeze")
    step_index = cluster.get_job("job")["step_index"]
    cluster.cut_power()
    cluster.power_on(without=3)
    cluster.wait_for_step("job", step_index + 2)
    cluster.run("freeze")
    for index in range(task_count):
        reader = cluster.start_client(0, command[0], "verify", page_count, 1, index, task_count)
        output, errors = reader.communicate()
        assert reader.returncode == 0 and int(output) >= step_index + 2, errors
