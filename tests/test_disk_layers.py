"""Disk directories on overlays and loop devices."""

import pytest

from harness.workload import run_workload
from test_disk_space_limits import create_on_image, import_random_bytes

MEMORY = 'mkdir "$0/base" && mount -t tmpfs none "$0/base"'
DISK = 'mkdir "$0/base"'
HIDE = 'umount -l "$0/base"'
IMAGE = 'mkfs.ext4 -qF -J size=4 "$0/base/image" 1G && mount -o loop "$0/base/image" "$1"'
OVERLAY = (
    'cd "$0/base" && mkdir lower upper work && cd / && mount -t overlay '
    '-o "lowerdir=$0/base/lower,upperdir=$0/base/upper,workdir=$0/base/work" overlay "$1"'
)


@pytest.mark.parametrize("layer", [OVERLAY, IMAGE], ids=["overlay", "loop"])
@pytest.mark.parametrize("base, last_step", [(MEMORY, "true"), (MEMORY, HIDE), (DISK, "true")],
                         ids=["tmpfs", "unlisted tmpfs", "disk"])
def test_layer_is_as_durable_as_its_base(cluster, tmp_path, layer, base, last_step):
    create_on_image(cluster, tmp_path, f"{base} && {layer} && {last_step}")
    assert ("is in memory" in cluster.get_status()["unprotected_reason"]) == (base == MEMORY)


def test_overlay_on_an_unlisted_ram_disk_is_not_durable(cluster, tmp_path):
    ram_disk = (
        'mkdir "$0/memory" "$0/base" && mount -t tmpfs none "$0/memory" && mkfs.ext4 -qF -J size=4 "$0/memory/image" 1G'
        ' && mount -o loop "$0/memory/image" "$0/base"'
    )
    create_on_image(cluster, tmp_path, f"{ram_disk} && {OVERLAY} && {HIDE}")
    assert "is in memory" in cluster.get_status()["unprotected_reason"]


def test_btrfs_with_a_later_device_in_memory_is_not_durable(cluster, tmp_path):
    script = (
        f'{MEMORY} && truncate -s 1G "$0/image" "$0/base/image" && mkfs.btrfs -q "$0/image" && '
        'mount -o loop "$0/image" "$1" && device=$(losetup -f --show "$0/base/image") && '
        '{ btrfs device add $device "$1"; status=$?; losetup -d $device; [ $status = 0 ]; }'
    )
    create_on_image(cluster, tmp_path, script)
    assert "is in memory" in cluster.get_status()["unprotected_reason"]


def test_freeze_on_sectors_of_16_kib_restores(cluster, tmp_path):
    script = (
        'truncate -s 1G "$0/image" && device=$(losetup -f --show -b 16384 "$0/image") && '
        '{ mkfs.xfs -q -b size=16384 -s size=16384 $device && mount $device "$1"; status=$?; '
        "losetup -d $device; [ $status = 0 ]; }"
    )
    create_on_image(cluster, tmp_path, script)
    run_workload(cluster, 0, "fill", size="4MiB")
    cluster.run("freeze", "--deadline", "20s")
    cluster.run("restore")
    assert run_workload(cluster, 0, "verify")["versions"] == [0]


@pytest.mark.parametrize("option, is_enforced", [("gquota", True), ("gqnoenforce", False)])
def test_only_an_enforced_quota_limits_the_capacity(cluster, tmp_path, option, is_enforced):
    script = (
        f'truncate -s 1G "$0/image" && mkfs.xfs -q "$0/image" && mount -o loop,{option} "$0/image" "$1" && '
        'xfs_quota -x -c "limit -g bhard=80m 4242" "$1" && chgrp 4242 "$2"/node0/disk && chmod g+s "$2"/node0/disk'
    )
    create_on_image(cluster, tmp_path, script)
    assert ("does not fit" in import_random_bytes(cluster, tmp_path, 80 << 20).stderr) == is_enforced
