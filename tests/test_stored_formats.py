"""The disks that each released format version left must restore whole. The fixtures are never regenerated.

format-1.tar.gz holds the disks of 3 nodes. Cut 1 is a pinned checkpoint of a region filled with seed 1. Cut 2 is a
freeze of the same region filled with seed 2, and of a finished job that printed "hello".

format-2.tar.gz holds the disks of 3 nodes. Cut 2 is a freeze with a packed manifest. Its region has 256 pages,
and each whose index is a multiple of 2 or 3 is filled with that index, as doubles.

format-3.tar.gz holds the disks of 3 nodes. Its last cut is a freeze with a compressed stripe, which has units of every
encoding, word size and order. The region "pages" is `make_format_3_image`, and the region "zeros" is 64 KiB of zeros.
"""

import hashlib
import math
import re
import struct
import tarfile
from pathlib import Path

import pytest

from harness.workload import run_workload

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
CLUSTER_IDS = {1: "format-fixture", 2: "89bec3742978e73d", 3: "f3c3b40daa06e6af"}


def install_fixture(cluster, format_version, wiped_nodes):
    cluster.create(3, checkpoint_interval="off")
    cluster.cut_power()
    cluster.wipe_disks(0, 1, 2)
    with tarfile.open(FIXTURE_DIRECTORY / f"format-{format_version}.tar.gz") as archive:
        archive.extractall(cluster.directory)
    cluster.wipe_disks(*wiped_nodes)
    setting = f'cluster_id = "{CLUSTER_IDS[format_version]}"'
    for node in range(3):
        path = cluster.get_node_directory(node) / "node.toml"
        path.write_text(re.sub(r"(?m)^cluster_id = .*$", setting, path.read_text()))


@pytest.mark.parametrize("wiped_nodes", [(), (0, 2)], ids=["all disks", "one disk"])
def test_format_version_1_restores(cluster, wiped_nodes):
    install_fixture(cluster, 1, wiped_nodes)
    assert cluster.power_on()["last_cut"] == 2
    assert run_workload(cluster, 1, "verify", seed=2)["versions"] == [0]
    assert cluster.get_job("greeting")["state"] == "done"
    assert cluster.run("logs", "greeting").stdout == "hello\n"
    cluster.run("restore", "--cut", 1)
    assert run_workload(cluster, 2, "verify", seed=1)["versions"] == [0]


def test_format_version_2_restores(cluster, tmp_path):
    install_fixture(cluster, 2, wiped_nodes=(0,))
    assert cluster.power_on()["last_cut"] == 2
    cluster.run("export", "pages", tmp_path / "image")
    values = [0 if page % 2 and page % 3 else page for page in range(256)]
    assert (tmp_path / "image").read_bytes() == b"".join(struct.pack("<d", value) * 512 for value in values)


def make_format_3_image():
    unit_size = 8 * 4096
    noise = hashlib.shake_128(b"floe").digest(unit_size)
    units = [
        struct.pack("<4096d", *(math.sqrt(1000 + index) if index % 300 < 200 else 0 for index in range(4096))),
        struct.pack("<8192f", *(math.sqrt(1000 + index) for index in range(8192))),
        struct.pack("<4096Q", *(index * index * 1000 + noise[index] * 100 for index in range(4096))),
        struct.pack("<4096Q", *((1 << 60) + noise[index] for index in range(4096))),
        struct.pack("<8192i", *(byte - 128 for byte in noise[:8192])),
        (noise[:301] * 200)[:unit_size],
        bytes(unit_size),
        noise[:4096] + bytes(unit_size - 8192) + noise[4096:8192],
        b"a short last unit" * 500,
    ]
    return b"".join(units)


def test_format_version_3_restores(cluster, tmp_path):
    install_fixture(cluster, 3, wiped_nodes=(0,))
    cluster.power_on()
    for region, expected in (("pages", make_format_3_image()), ("zeros", bytes(65536))):
        cluster.run("export", region, tmp_path / region)
        assert (tmp_path / region).read_bytes() == expected
