"""The pytest fixtures. Every cluster is closed when its test ends, and a failed test shows the logs of its nodes."""

import contextlib
from collections.abc import Callable, Iterator

import pytest

from harness.cluster import LocalCluster


@pytest.fixture
def make_cluster() -> Iterator[Callable[[], LocalCluster]]:
    """A function that returns a new LocalCluster, on which `create` has not yet run."""
    with contextlib.ExitStack() as stack:

        def add_cluster() -> LocalCluster:
            new_cluster = stack.enter_context(LocalCluster())
            stack.callback(lambda: print(new_cluster.format_logs()))  # pytest shows this only for a failed test.
            return new_cluster

        yield add_cluster


@pytest.fixture
def cluster(make_cluster: Callable[[], LocalCluster]) -> LocalCluster:
    """A LocalCluster on which `create` has not yet run."""
    return make_cluster()
