"""The disks that each released format version left must restore whole. The fixtures are never regenerated.

format-1.tar.gz holds the disks of 3 nodes. Cut 1 is a pinned checkpoint of a region filled with seed 1. Cut 2 is a
freeze of the same region filled with seed 2, and of a finished job that printed "hello".

format-2.tar.gz holds the disks of 3 nodes. Cut 2 is a freeze with a packed manifest. Its region has 256 pages,
and each whose index is a multiple of 2 or 3 is filled with that index, as doubles.

format-3.tar.gz holds the disks of 3 nodes. Its last cut is a freeze with a compressed stripe, which has units of every
encoding, word size and order. The region "pages" is `make_format_3_image`, and the region "zeros" is 64 KiB of zeros.

format-4.tar.gz holds the disks of 3 nodes. Its last cut is a freeze of two groups. The region "pages" of the default
group is `make_format_4_image`, in packed units, and the region "notes" of the group "notes" is the text "notes".

backup-1.tar.gz holds a backup. Its region "pages" is `make_format_4_image` and then `make_format_3_image`, its region
"noise" of the group "notes" has a raw block, and its finished job printed "hello".

handover-image.tar.gz holds the disks of 5 nodes after a power cut. Cut 1 has a region filled with seed 1. Node 4 then
filled it with seed 2 and detached, so the record has a hand-over image, which later releases lack. Node 3 is leaving.

ocean-job.tar.gz holds one of 3 disks, as 36616be froze them in the middle of 3,000 steps of floe-ocean with 5 tasks.
The job runs the program `ocean` of the cluster's directory.

checkpointed-job.tar.gz holds one of 3 disks. Its last cut is a checkpoint, after which 36616be ran the job "model" on.
"""

import hashlib
import itertools
import math
import re
import struct
import tarfile
from pathlib import Path

import pytest

from harness import get_program, wait_until
from harness.workload import run_workload

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
# What floe-ocean --reference of 36616be printed.
OCEAN_DIGEST = "6db717b1c076dcbe082922c5ce94d72d7d9a7fb5b566d8f25eb52944991e9a3b"
CLUSTER_IDS = {
    "checkpointed-job": "0c7852c754a754b1",
    "format-1": "format-fixture",
    "format-2": "89bec3742978e73d",
    "format-3": "f3c3b40daa06e6af",
    "format-4": "d039533c3314d9d6",
    "handover-image": "f35ec063de75ae63",
    "ocean-job": "3928a462a9856379",
}


def install_fixture(cluster, name, wiped_nodes, node_count=3):
    cluster.create(node_count, checkpoint_interval="off")
    cluster.cut_power()
    cluster.wipe_disks(*range(node_count))
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.gz") as archive:
        archive.extractall(cluster.directory)
    cluster.wipe_disks(*wiped_nodes)
    setting = f'cluster_id = "{CLUSTER_IDS[name]}"'
    for node in range(node_count):
        path = cluster.get_node_directory(node) / "node.toml"
        path.write_text(re.sub(r"(?m)^cluster_id = .*$", setting, path.read_text()))


@pytest.mark.parametrize("wiped_nodes", [(), (0, 2)], ids=["all disks", "one disk"])
def test_format_version_1_restores(cluster, wiped_nodes):
    install_fixture(cluster, "format-1", wiped_nodes)
    assert cluster.power_on()["last_cut"] == 2
    assert run_workload(cluster, 1, "verify", seed=2)["versions"] == [0]
    assert cluster.get_job("greeting")["state"] == "done"
    assert cluster.run("logs", "greeting").stdout == "hello\n"
    cluster.run("restore", "--cut", 1)
    assert run_workload(cluster, 2, "verify", seed=1)["versions"] == [0]


def test_frozen_ocean_job_finishes_as_it_would_have_without_the_upgrade(cluster):
    install_fixture(cluster, "ocean-job", wiped_nodes=())
    (cluster.directory / "ocean").symlink_to(get_program("floe-ocean"))
    cluster.power_on()
    (job,) = cluster.run_json("cuts")["cuts"][0]["jobs"]
    assert job["state"] == "running" and 0 < job["step_index"] < 3000
    # The shell and the root directory of the job are those of another machine.
    cluster.run("restore", "--paused")
    cluster.run("resume", "--accept-program", "ocean")
    cluster.run("wait", "ocean")
    assert f"sha256={OCEAN_DIGEST}" in cluster.run("logs", "ocean").stdout


def test_job_that_a_release_without_undo_logs_has_run_past_its_cut_is_paused(cluster):
    install_fixture(cluster, "checkpointed-job", wiped_nodes=())
    cluster.power_on()
    cluster.run("restore", "--paused")
    cluster.run("resume", "--accept-program", "model", exit_code=None)
    wait_until(lambda: cluster.get_job("model")["state"] != "running", "the job pauses or fails")
    job = cluster.get_job("model")
    assert job["state"] == "paused" and "could not roll back" in job["reason"] and job["untruncated_files"]


def test_format_version_2_restores(cluster, tmp_path):
    install_fixture(cluster, "format-2", wiped_nodes=(0,))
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
    install_fixture(cluster, "format-3", wiped_nodes=(0,))
    cluster.power_on()
    for region, expected in (("pages", make_format_3_image()), ("zeros", bytes(65536))):
        cluster.run("export", region, tmp_path / region)
        assert (tmp_path / region).read_bytes() == expected


def make_format_4_image():
    """Each unit has one word size, runs of zeros, and noise as the differences of one order."""
    units = []
    for code, bit_count in (("Q", 64), ("I", 32)):
        for order in range(4):
            count = 8 * 4096 * 8 // bit_count
            noise = struct.unpack(f"<{count}{code.lower()}", hashlib.shake_128(b"floe").digest(8 * 4096))
            words = [word >> 6 + noise[index // 8] % (bit_count - 12) for index, word in enumerate(noise)]
            for _ in range(order):
                words = list(itertools.accumulate(words))
            words = [0] * 200 + [word % (1 << bit_count) or 1 for word in words[:-200]]
            units.append(struct.pack(f"<{len(words)}{code}", *words))
    return b"".join(units)


def test_format_version_4_restores(cluster, tmp_path):
    install_fixture(cluster, "format-4", wiped_nodes=(0,))
    assert "notes" in [group["name"] for group in cluster.power_on()["groups"]]
    for region, expected in (("pages", make_format_4_image()), ("notes", b"notes")):
        cluster.run("export", region, tmp_path / region)
        assert (tmp_path / region).read_bytes() == expected


def test_backup_of_version_1_restores(cluster, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "backup-1.tar.gz") as archive:
        archive.extractall(tmp_path)
    cluster.create(2)
    cluster.run("restore", "--from", tmp_path / "backup-1")
    assert [(region["name"], region["group"], region["address"]) for region in cluster.get_status()["regions"]] == [
        ("pages", "default", "0x200000000000"), ("noise", "notes", "0x200000400000"),
    ]
    noise = hashlib.shake_128(b"floe").digest(8192)
    for region, expected in (("pages", make_format_4_image() + make_format_3_image()), ("noise", noise)):
        cluster.run("export", region, tmp_path / region)
        assert (tmp_path / region).read_bytes() == expected
    assert cluster.run("logs", "greeting").stdout == "hello\n"


def test_record_with_a_handover_image_and_a_leaving_node_restores(cluster):
    install_fixture(cluster, "handover-image", wiped_nodes=(), node_count=5)
    status = cluster.power_on()
    assert status["last_cut"] == 1
    assert [node["state"] for node in status["nodes"]] == ["active"] * 4 + ["detached"]

    # The adopters of the dropped node's pages must ignore the image, whose writes the restore has discarded.
    cluster.kill_nodes(max(status["nodes"], key=lambda node: node["owned_pages"])["id"])
    assert cluster.run_json("freeze", "--alarm")["result"] == "completed"
    cluster.cut_power()
    cluster.power_on()
    assert run_workload(cluster, 0, "verify", seed=1)["versions"] == [0]
