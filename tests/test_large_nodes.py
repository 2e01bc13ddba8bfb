"""Nodes with more pages than one turn of the event loop handles. bench/large_node.py measures their delays."""

import pytest

from harness.large_state import LargeWriters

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
