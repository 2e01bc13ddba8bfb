"""Paging under --memory, retention, the reclamation of disk space, and full disks."""

import contextlib
import shlex
import subprocess
from pathlib import Path

import pytest

from harness import get_program, wait_until
from harness.processes import list_group_members, read_memory_size
from harness.workload import run_workload, start_workload, start_workload_job

MIB = 1 << 20
MEMORY_OVERHEAD = 80 * MIB  # Of a node with --memory 16MiB. Its resident size excludes the frames.


def list_cuts(cluster):
    return [cut["id"] for cut in cluster.run_json("cuts")["cuts"]]


def get_disk_use(cluster):
    return sum(node["disk_used_bytes"] for node in cluster.get_status()["nodes"])


@pytest.mark.parametrize("node_count", [1, 4])
def test_space_of_four_times_the_memory(cluster, node_count):
    cluster.create(node_count, memory="16MiB")
    page_count = node_count * 64 * MIB // 4096
    start_workload_job(cluster, "fill", node_count, "fill", size=page_count * 4096, steps=1)
    cluster.run("wait", "fill")
    start_workload_job(cluster, "dirty", node_count, "dirty", pattern="uniform", steps=2, count=1000)
    cluster.run("wait", "dirty")
    for is_restored in (False, True):
        report = run_workload(cluster, 0, "verify", slices=node_count, pattern="uniform")
        assert (report["versions"], report["zero_page_count"]) == ([2000] * node_count, 0)
        for node in range(node_count):
            assert read_memory_size(cluster.get_process_group(node), "VmHWM") <= MEMORY_OVERHEAD
            assert cluster.get_status()["nodes"][node]["resident_bytes"] <= 16 * MIB
        if not is_restored:
            cluster.run("down")
            cluster.power_on()


def test_retention_pins_and_export_of_an_old_cut(cluster, tmp_path):
    cluster.create(3, checkpoint_interval="off")
    cuts = []
    for seed in range(5):
        run_workload(cluster, seed % 3, "fill", size="4MiB", seed=seed)
        cuts.append(cluster.run_json("checkpoint")["cut"])
        if seed == 0:
            cluster.run("pin", cuts[0])
            cluster.run("export", "workload", tmp_path / "live")
    assert list_cuts(cluster) == [cuts[0], *cuts[-2:]]
    export = ["export", "workload", tmp_path / "expired", "--cut"]
    for command in (["pin"], ["verify", "--cut"], ["restore", "--cut"], export):
        assert f"cut {cuts[1]}" in cluster.run_json(*command, cuts[1], exit_code=1)["error"]

    run_workload(cluster, 1, "delete")
    cluster.run("export", "workload", tmp_path / "old", "--cut", cuts[0])
    assert (tmp_path / "old").read_bytes() == (tmp_path / "live").read_bytes()
    cluster.run("down")
    cluster.power_on(cut=cuts[0])
    assert run_workload(cluster, 2, "verify", seed=0)["filled_page_count"] == 1024

    cluster.run("unpin", cuts[0])
    run_workload(cluster, 0, "delete")
    for _ in range(2):
        cluster.run("checkpoint")
    assert cuts[0] not in list_cuts(cluster)
    wait_until(lambda: get_disk_use(cluster) < MIB, "the disks are empty")


@pytest.mark.parametrize("node_count, size", [(1, "20MiB"), (4, "40MiB")])
def test_garbage_is_reclaimed_with_checkpoints_off(cluster, node_count, size):
    cluster.create(node_count, memory="16MiB", disk_size="64MiB", checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size=size)
    cluster.run("checkpoint")
    count = node_count * 128 * MIB // 4096
    run_workload(cluster, 0, "dirty", count=count)
    assert run_workload(cluster, node_count - 1, "verify")["versions"] == [count]
    cluster.run("restore")
    assert run_workload(cluster, 0, "verify")["versions"] == [0]


def test_small_disk_does_not_limit_the_others(cluster):
    cluster.create(4, disk_size="256MiB", checkpoint_interval="off")
    cluster.run("up", "--node", 4, "--disk-size", "16MiB")
    run_workload(cluster, 1, "fill", size="96MiB")  # Five disks of 16 MiB hold 48 MiB of pages.
    assert cluster.run_json("freeze")["redundancy"] == 2
    cluster.cut_power()
    cluster.wipe_disks(0, 1)
    cluster.power_on()
    assert run_workload(cluster, 2, "verify")["filled_page_count"] == 24576


def test_checkpoints_leave_no_lasting_growth(cluster):
    cluster.create(3, checkpoint_interval="off")
    node_process = cluster.get_process_group(1)
    idle_size = read_memory_size(node_process, "RssAnon")
    run_workload(cluster, 1, "fill", size="16MiB")
    writer = start_workload(cluster, 1, "dirty", pattern="uniform", rate=4000)
    writer.wait_for_count(1)
    for _ in range(50):
        cluster.run("checkpoint")
    count = writer.stop()["count"]

    def is_disk_use_bounded():
        """Three copies on three disks, in stripes and segments that are each at least half live."""
        cluster.run("checkpoint")
        return get_disk_use(cluster) < 3 * 2 * 2 * 16 * MIB

    wait_until(is_disk_use_bounded, "the garbage is reclaimed")
    assert run_workload(cluster, 1, "verify", pattern="uniform")["versions"] == [count]
    wait_until(lambda: read_memory_size(node_process, "RssAnon") < idle_size + 8 * MIB, "the node frees its buffers")


def test_concurrent_exports_stay_within_the_memory_overhead(cluster):
    cluster.create(4, memory="16MiB")
    run_workload(cluster, 1, "fill", region="data", size="64MiB")
    cut = cluster.run_json("checkpoint")["cut"]
    exports = [cluster.start("export", "data", "/dev/null", f"--cut={cut}") for _ in range(32)]
    assert [export.wait() for export in exports] == [0] * 32
    peak_size = read_memory_size(cluster.get_process_group(0), "VmHWM")
    assert peak_size < MEMORY_OVERHEAD + 16 * MIB


def test_ensemble_is_replaced_before_its_log_grows_large(cluster):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 1, "fill", size="1MiB")
    cut = cluster.run_json("checkpoint")["cut"]

    def list_etcd_members():
        groups = {cluster.get_process_group(node) for node in range(3)}
        return {member for group in groups for member in list_group_members(group)} - groups

    first_members = list_etcd_members()
    region_count = 250  # Each is a write of the whole record, for 9 MiB in all.
    for index in range(region_count):
        run_workload(cluster, index % 3, "open", region=f"{index:0255}", size=4096)
    wait_until(lambda: first_members.isdisjoint(list_etcd_members()), "every etcd member is replaced")
    status = cluster.get_status()
    assert (status["generation"], status["last_cut"], len(status["regions"])) == (1, cut, region_count + 1)
    cluster.run("down")
    assert len(cluster.power_on()["regions"]) == region_count + 1
    assert run_workload(cluster, 2, "verify")["filled_page_count"] == 256


def test_pinned_cuts_that_fill_the_quota_stall_writes_until_an_unpin(cluster):
    cluster.create(4, disk_size="64MiB", checkpoint_interval="off")
    run_workload(cluster, 0, "open", size="32MiB")
    cuts = []
    for seed in range(6):
        report = start_workload(cluster, 1, "fill", seed=seed, calls=True, timeout_ms=5000).wait(exit_code=None)
        if "error" in report:
            break
        cuts.append(cluster.run_json("checkpoint")["cut"])
        cluster.run("pin", cuts[-1])
    assert "timed out" in report["error"]
    assert cluster.run_json("verify")["restorable"]
    assert cluster.run_json("freeze")["result"] == "completed"  # The dirty pages had their disk space reserved.
    cluster.run("thaw")

    writer = start_workload(cluster, 2, "fill", seed=9)
    for cut in cuts[:-1]:
        cluster.run("unpin", cut)
    writer.wait()
    cluster.run("restore", "--cut", cuts[-1])
    assert run_workload(cluster, 0, "verify", seed=len(cuts) - 1)["filled_page_count"] == 8192


def power_on_with_small_file_systems(cluster, node_count, size):
    """Moves each disk to a tmpfs, in a private mount namespace. Returns their paths for this process."""
    disks = [cluster.get_disk_directory(node) for node in range(node_count)]
    commands = []
    for disk in disks:
        original = disk.rename(disk.with_name("original-disk"))
        disk.mkdir()
        commands += [["mount", "-t", "tmpfs", "-o", f"size={size}", "none", disk], ["cp", "-RT", original, disk]]
    commands.append([get_program("floe"), "up", "--cluster", cluster.directory])
    script = " && ".join(shlex.join(map(str, command)) for command in commands)
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this account cannot create a mount namespace")
    subprocess.run(["unshare", "--map-root-user", "--mount", "sh", "-c", script], check=True)
    return [Path(f"/proc/{cluster.get_process_group(0)}/root{disk}") for disk in disks]


def fill_file_system(path):
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
        while True:
            file.write(bytes(MIB))


@pytest.mark.parametrize("node_count, full_count", [(1, 1), (3, 3), (6, 1)])
def test_file_system_that_another_program_keeps_full(cluster, node_count, full_count):
    cluster.create(node_count, memory="16MiB", checkpoint_interval="off")
    cluster.run("down", "--force")
    fillers = [disk / "filler" for disk in power_on_with_small_file_systems(cluster, node_count, "256m")[:full_count]]
    run_workload(cluster, 0, "fill", size="24MiB")
    cut = cluster.run_json("checkpoint")["cut"]
    cluster.run("pin", cut)
    writer = start_workload(cluster, 0, "dirty", rate=5000)
    writer.wait_for_count(4096)
    for _ in range(3):  # Each round also takes the space that the node has freed.
        for filler in fillers:
            fill_file_system(filler)
        report = cluster.run_json("checkpoint", "--deadline", "2s", exit_code=None)
        assert report["result"] == "completed" or report["reason"]

    for filler in fillers:
        filler.unlink()
    writer.wait_for_count(writer.get_count() + 8192)
    count = writer.stop()["count"]
    cluster.run("checkpoint")
    assert run_workload(cluster, node_count - 1, "verify")["versions"] == [count]
    cluster.run("restore", "--cut", cut)
    assert run_workload(cluster, 0, "verify")["filled_page_count"] == 6144
