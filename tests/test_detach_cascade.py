"""A small version of long/detach_cascade.py."""

import pytest

from harness.detach_cascade import CascadeOptions, run_detach_cascade


@pytest.mark.parametrize("seed", [1, 2])
def test_readers_that_die_among_leaving_battery_nodes_defeat_no_freeze(cluster, seed):
    run_detach_cascade(cluster, CascadeOptions(mains_count=4, battery_count=6, seconds=1.5, node_timeout="5s"), seed)
