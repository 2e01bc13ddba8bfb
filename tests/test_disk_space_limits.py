"""Limits of a disk's space that statvfs does not show."""

import os
import subprocess

import pytest

from harness import get_program, wait_until
from harness.workload import run_workload


def create_on_image(cluster, tmp_path, mount_script, node_count=1):
    """Copies each disk directory to the file system that `mount_script` mounts at $1, with $0 as its own directory."""
    cluster.create(node_count, checkpoint_interval="off", deadline="20s")
    cluster.run("down")
    (tmp_path / "mount").mkdir()
    script = f'{mount_script} && for disk in "$2"/node*/disk; do copy=$(mktemp -d -p "$1") && cp -aT "$disk" "$copy" '
    script += '&& mount --bind "$copy" "$disk" || exit; done && touch "$0/mounted" && exec "$3" up --cluster "$2"'
    # The mounts end with the last process of their namespace.
    arguments = [tmp_path, tmp_path / "mount", cluster.directory, get_program("floe")]
    result = subprocess.run(["unshare", "--mount", "sh", "-c", script, *arguments], check=False)
    if not (tmp_path / "mounted").exists():
        pytest.skip("needs a loop device and the file system")
    assert result.returncode == 0


BTRFS_QUOTA_SCRIPT = (
    'truncate -s 3G "$0/image" && mkfs.btrfs -q "$0/image" && mount -o loop "$0/image" "$1" '
    '&& btrfs quota enable "$1" && btrfs quota rescan -w "$1" && btrfs qgroup limit 300M "$1"'
)


def import_random_bytes(cluster, tmp_path, size):
    (tmp_path / "input").write_bytes(os.urandom(size))
    return cluster.run("import", "data", tmp_path / "input", exit_code=None)


def test_region_that_exceeds_a_btrfs_quota_is_refused(cluster, tmp_path):
    create_on_image(cluster, tmp_path, BTRFS_QUOTA_SCRIPT)
    assert "does not fit" in import_random_bytes(cluster, tmp_path, 320 << 20).stderr
    assert import_random_bytes(cluster, tmp_path, 64 << 20).returncode == 0
    cluster.run("freeze")


def test_status_notices_another_program_that_uses_up_a_btrfs_quota(cluster, tmp_path):
    create_on_image(cluster, tmp_path, BTRFS_QUOTA_SCRIPT)
    run_workload(cluster, 0, "fill", size="16MiB")
    path = f"/proc/{cluster.get_process_group(0)}/root{tmp_path}/mount/other"
    subprocess.run(["fallocate", "--length=280M", path], check=True)
    wait_until(lambda: "lack the space" in cluster.get_status()["unprotected_reason"], "the status says so", 30)


def test_rewrites_under_a_btrfs_quota_do_not_stall(cluster, tmp_path):
    create_on_image(cluster, tmp_path, BTRFS_QUOTA_SCRIPT)
    for seed in range(1, 16):  # Writes more than the quota. A wait for the periodic commit would take up to 30 s.
        assert "error" not in run_workload(cluster, 0, "fill", size="32MiB", seed=seed, calls=True, timeout_ms=12000)
        cluster.run("checkpoint")


def test_imports_and_deletions_under_a_btrfs_quota_do_not_stall(cluster, tmp_path):
    create_on_image(cluster, tmp_path, BTRFS_QUOTA_SCRIPT)
    for _ in range(12):
        (tmp_path / "input").write_bytes(os.urandom(32 << 20))
        cluster.run("import", "data", tmp_path / "input", timeout=10)
        cluster.run("checkpoint", "--deadline=10s")
        cluster.run("delete", "data")


def test_region_that_exceeds_the_pool_of_a_thin_volume_is_refused(cluster, tmp_path):
    pool_script = 'mkdir "$0/pool" && mount -t tmpfs -o size=128m none "$0/pool"'
    volume_script = 'mkfs.ext4 -qF -J size=4 -N 1024 "$0/pool/image" 2G && mount -o loop "$0/pool/image" "$1"'
    create_on_image(cluster, tmp_path, f"{pool_script} && {volume_script}")
    assert "does not fit" in import_random_bytes(cluster, tmp_path, 160 << 20).stderr


def test_region_that_exceeds_the_pool_of_a_virtual_volume_is_refused(cluster, tmp_path):
    """The pool is unmounted lazily, so that the node can read its size but not its free space, as with thin LVM."""
    pool_script = 'mkdir "$0/pool" && mkfs.ext4 -qF -J size=4 "$0/pool.ext4" 128M && mount "$0/pool.ext4" "$0/pool"'
    volume_script = 'mkfs.ext4 -qF -J size=4 -N 1024 "$0/pool/image" 2G && mount -o loop "$0/pool/image" "$1"'
    create_on_image(cluster, tmp_path, f'{pool_script} && {volume_script} && umount -l "$0/pool"')
    assert "does not fit" in import_random_bytes(cluster, tmp_path, 160 << 20).stderr
    assert "set disk_size" in cluster.get_status()["unprotected_reason"]
