from collections.abc import Iterator

import pytest

from harness import LocalCluster
from harness.installation import Installation


@pytest.fixture(scope="session")
def installation(tmp_path_factory: pytest.TempPathFactory) -> Installation:
    return Installation(tmp_path_factory.mktemp("installation"))


@pytest.fixture(scope="session")
def shared_cluster() -> Iterator[LocalCluster]:
    """A running cluster for the tests that cause no fault. Each uses its own names of regions and jobs."""
    with LocalCluster() as cluster:
        cluster.create(3)
        yield cluster
