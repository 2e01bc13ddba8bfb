"""The disks that each released format version left must restore whole. The fixtures are never regenerated.

format-1.tar.gz holds the disks of 3 nodes. Cut 1 is a pinned checkpoint of a region filled with seed 1. Cut 2 is a
freeze of the same region filled with seed 2, and of a finished job that printed "hello".
"""

import re
import tarfile
from pathlib import Path

import pytest

from harness.workload import run_workload

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
FIXTURE_CLUSTER_ID = "format-fixture"


@pytest.mark.parametrize("wiped_nodes", [(), (0, 2)], ids=["all disks", "one disk"])
def test_format_version_1_restores(cluster, wiped_nodes):
    cluster.create(3, checkpoint_interval="off")
    cluster.cut_power()
    cluster.wipe_disks(0, 1, 2)
    with tarfile.open(FIXTURE_DIRECTORY / "format-1.tar.gz") as archive:
        archive.extractall(cluster.directory)
    cluster.wipe_disks(*wiped_nodes)
    for node in range(3):
        path = cluster.get_node_directory(node) / "node.toml"
        path.write_text(re.sub(r"(?m)^cluster_id = .*$", f'cluster_id = "{FIXTURE_CLUSTER_ID}"', path.read_text()))

    assert cluster.power_on()["last_cut"] == 2
    assert run_workload(cluster, 1, "verify", seed=2)["versions"] == [0]
    assert cluster.get_job("greeting")["state"] == "done"
    assert cluster.run("logs", "greeting").stdout == "hello\n"
    cluster.run("restore", "--cut", 1)
    assert run_workload(cluster, 2, "verify", seed=1)["versions"] == [0]
