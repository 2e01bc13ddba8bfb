"""Detach and join on running clusters. Every detached node is killed and wiped at once."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import LocalCluster
from harness.membership import detach_and_wipe, list_nodes
from harness.processes import list_live_groups, wait_until
from harness.workload import run_workload, start_workload, start_workload_job

FLOE_DISCONNECTED = 6


def write_region(cluster: LocalCluster, node: int, size_mebibytes: int, region: str = "workload") -> int:
    """Writes each page of a new region once, and returns the number of writes."""
    page_count = size_mebibytes * 256
    run_workload(cluster, node, "dirty", region=region, size=f"{size_mebibytes}MiB", count=page_count)
    return page_count


def verify_region(cluster: LocalCluster, node: int, write_count: int, region: str = "workload") -> None:
    assert run_workload(cluster, node, "verify", region=region)["versions"] == [write_count]


def wait_for_state(cluster: LocalCluster, node: int, state: str) -> None:
    wait_until(lambda: node in list_nodes(cluster, state), f"node {node} is {state}")


def wait_for_exit(cluster: LocalCluster, *nodes: int) -> None:
    groups = {cluster.get_process_group(node) for node in nodes}
    wait_until(lambda: groups.isdisjoint(list_live_groups()), f"the processes of nodes {nodes} exit")
    cluster.kill_nodes(*nodes)


def test_every_controller_leaves_with_pages_fragments_and_tasks(cluster: LocalCluster) -> None:
    cluster.create(12, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="8MiB")
    cut = cluster.run_json("checkpoint")["cut"]
    run_workload(cluster, 0, "dirty", count=3000)
    start_workload_job(cluster, "job", 12, "dirty", region="job", size="3MiB", steps=600, count=8, step_seconds="0.01")
    cluster.wait_for_step("job", 5)
    controllers = [node["id"] for node in cluster.get_status()["nodes"] if node["controller"]]
    waiter = cluster.start("wait", "job")  # Its first connection is to node 0.

    detach_and_wipe(cluster, controllers)

    assert waiter.wait() == 0
    status = cluster.get_status()
    assert (status["state"], status["generation"]) == ("running", 1)
    assert list_nodes(cluster, "detached") == controllers
    assert sum(node["controller"] for node in status["nodes"]) == 5
    verify_region(cluster, 11, 3000)
    assert run_workload(cluster, 11, "verify", region="job", slices=12)["versions"] == [4800] * 12
    assert cluster.run_json("verify")["redundancy"] == 2
    cluster.run("restore", "--cut", cut)
    assert run_workload(cluster, 11, "verify")["filled_page_count"] == 2048


def test_plain_clients_of_a_detached_node_are_disconnected(cluster: LocalCluster) -> None:
    cluster.create(4)
    writer = start_workload(cluster, 3, "dirty", size="1MiB", calls=True)
    writer.wait_for_count(500)
    cluster.run("detach", 3)
    report = writer.wait(exit_code=1)
    assert report["status"] == FLOE_DISCONNECTED
    verify_region(cluster, 0, report["count"])


def test_silent_node_that_is_reported_as_detached_stays_so_when_it_wakes(cluster: LocalCluster) -> None:
    cluster.create(3)
    cluster.run("up", "--node", 3, "--battery")
    write_count = write_region(cluster, 0, 1)
    verify_region(cluster, 3, write_count)
    cluster.pause_nodes(3)
    cluster.run("detach", 3)
    cluster.resume_nodes(3)
    wait_until(lambda: "this node is detached, and may be powered off" in cluster.format_logs(), "node 3 is idle")
    assert list_nodes(cluster, "detached") == [3]
    cluster.run("up", "--node", 3)
    verify_region(cluster, 3, write_count)


def test_cluster_shrinks_to_one_node_and_grows_again(cluster: LocalCluster) -> None:
    cluster.create(16, checkpoint_interval="off")
    write_count = write_region(cluster, 0, 8)
    cut = cluster.run_json("checkpoint")["cut"]
    for nodes in (list(range(7)), [7, 8, 9, 10], [11, 12], [13], [14]):
        detach_and_wipe(cluster, nodes)
    verify_region(cluster, 15, write_count)
    assert "freeze" in detach_and_wipe(cluster, [15], exit_code=1)[15]["reason"]
    assert cluster.run_json("verify")["redundancy"] == 0

    cluster.run("up", "--node", "0,1,16")
    wait_until(lambda: cluster.run_json("verify")["redundancy"] == 2, "the cut has two parities again")
    cluster.cut_power()
    cluster.wipe_disks(15, 0)
    assert cluster.power_on()["last_cut"] == cut
    assert cluster.list_started_nodes() == [0, 1, 15, 16]
    verify_region(cluster, 16, write_count)


def test_overlapping_requests_detach_a_destination_of_the_first(cluster: LocalCluster) -> None:
    cluster.create(8, disk_rate="4MB/s", checkpoint_interval="off")
    write_count = write_region(cluster, 7, 12)
    cluster.run("checkpoint")
    dirty_count = write_region(cluster, 7, 12, "dirty")
    with ThreadPoolExecutor() as executor:
        first = executor.submit(detach_and_wipe, cluster, [7, 0])
        wait_until(lambda: 7 not in list_nodes(cluster, "active"), "node 7 begins to leave")
        detach_and_wipe(cluster, [6, 1])
        first.result()
    verify_region(cluster, 2, write_count)
    verify_region(cluster, 3, dirty_count, "dirty")
    assert cluster.run_json("verify")["redundancy"] == 2


def test_earlier_deadline_overtakes_a_slow_detach_and_every_cut_restores(cluster: LocalCluster) -> None:
    cluster.create(13, checkpoint_interval="off")
    cuts = {}
    for seed in (1, 2, 3):
        run_workload(cluster, 0, "fill", size="8MiB", seed=seed)
        cuts[seed] = cluster.run_json("checkpoint")["cut"]
        cluster.run("pin", cuts[seed])
    write_region(cluster, 11, 4, "slow")
    cluster.set_rates(11, network_rate="20kB/s")
    wait_until(lambda: "reloaded the rates" in (cluster.get_node_directory(11) / "log").read_text(), "node 11 is slow")
    slow_detach = cluster.start("detach", 11)
    wait_for_state(cluster, 11, "leaving")

    detach_and_wipe(cluster, [12], deadline="60s")

    # The slow node is unreachable until it has fetched the new view.
    wait_until(lambda: list_nodes(cluster, "leaving") == [11], "only node 11 is leaving")
    assert slow_detach.poll() is None
    cluster.set_rates(11, network_rate="1GB/s")
    assert slow_detach.wait() == 0
    cluster.cut_power()
    cluster.wipe_disks(11, 0, 1)
    cluster.power_on()
    for seed, cut in cuts.items():
        cluster.run("restore", "--cut", cut)
        assert run_workload(cluster, 2, "verify", seed=seed)["filled_page_count"] == 2048


def test_nodes_that_do_not_fit_are_refused_and_the_cluster_still_freezes(cluster: LocalCluster) -> None:
    cluster.create(8, disk_size="64MiB", checkpoint_interval="off")
    write_count = write_region(cluster, 7, 80)
    prediction = cluster.run_json("detach", "2-7", "--dry-run", exit_code=1)["nodes"]
    assert len(list_nodes(cluster, "active")) == 8

    results = detach_and_wipe(cluster, list(range(2, 8)), exit_code=1)

    assert [node["result"] for node in prediction] == [node["result"] for node in results.values()]
    refused = [node for node, result in results.items() if result["result"] == "failed"]
    assert 0 < len(refused) < 6
    assert all("short" in results[node]["reason"] for node in refused)
    assert list_nodes(cluster, "active") == [0, 1, *refused]
    verify_region(cluster, refused[0], write_count)
    cluster.run("checkpoint")
    run_workload(cluster, refused[0], "dirty", count=2 * write_count)
    cluster.run("down")
    cluster.power_on()
    verify_region(cluster, 0, 2 * write_count)


def test_missed_deadline_leaves_the_node_active_and_whole(cluster: LocalCluster) -> None:
    cluster.create(4, disk_rate="1MB/s", checkpoint_interval="off")
    write_count = write_region(cluster, 3, 12, "bulk")
    writer = start_workload(cluster, 3, "dirty", size="64KiB", rate=1000)
    writer.wait_for_count(10)

    assert "deadline" in detach_and_wipe(cluster, [3], exit_code=1, deadline="1s")[3]["reason"]

    assert list_nodes(cluster, "active") == [0, 1, 2, 3]
    writer.wait_for_count(writer.get_count() + 100)
    verify_region(cluster, 0, writer.stop()["count"])
    verify_region(cluster, 3, write_count, "bulk")


def test_long_step_delays_only_the_nodes_that_run_it(cluster: LocalCluster) -> None:
    cluster.create(8, checkpoint_interval="off")
    start_workload_job(cluster, "slow", 1, "fill", "--on", 6, size="4KiB", steps=1, step_seconds=1000)
    wait_until(lambda: cluster.get_status()["nodes"][6]["task_count"] == 1, "the task starts")
    blocked = cluster.start("detach", 6)
    wait_for_state(cluster, 6, "leaving")
    detach_and_wipe(cluster, [7], deadline="60s")
    assert blocked.poll() is None
    cluster.run("cancel", "slow")
    assert blocked.wait() == 0


def test_freeze_during_a_detach(cluster: LocalCluster) -> None:
    cluster.create(6, disk_rate="2MB/s", checkpoint_interval="off")
    write_count = write_region(cluster, 5, 16)
    detach = cluster.start("detach", "4-5")
    wait_until(lambda: 5 not in list_nodes(cluster, "active"), "node 5 begins to leave")
    assert cluster.run_json("freeze")["result"] == "completed"
    assert detach.wait() == 0
    cluster.cut_power()
    cluster.wipe_disks(4, 5, 0, 1)
    cluster.power_on()
    verify_region(cluster, 2, write_count)


@pytest.mark.parametrize("is_powered_off", [False, True])
def test_detach_while_frozen(cluster: LocalCluster, is_powered_off: bool) -> None:
    cluster.create(6)
    start_workload_job(cluster, "job", 6, "dirty", size="3MiB", steps=300, count=8, step_seconds="0.01")
    cluster.wait_for_step("job", 5)
    cluster.run("freeze")
    detach_and_wipe(cluster, [0, 5])
    assert cluster.get_status()["state"] == "frozen"
    if is_powered_off:
        cluster.cut_power()
        cluster.power_on()
    else:
        cluster.run("thaw")
    cluster.run("wait", "job")
    assert run_workload(cluster, 1, "verify", slices=6)["versions"] == [2400] * 6


def test_battery_node_does_not_wait_for_a_running_checkpoint(cluster: LocalCluster) -> None:
    cluster.create(4, disk_rate="1MB/s", checkpoint_interval="off")
    cluster.run("up", "--node", 4, "--battery")
    write_count = write_region(cluster, 1, 16)
    run_workload(cluster, 4, "verify", page_count=16)
    checkpoint = cluster.start("checkpoint")
    wait_until(lambda: cluster.get_status()["dirty_bytes"] < 15 << 20, "the checkpoint flushes")
    detach_and_wipe(cluster, [4])
    assert checkpoint.poll() is None
    assert checkpoint.wait() == 0
    cluster.cut_power()
    cluster.power_on()
    verify_region(cluster, 0, write_count)


def test_dirty_pages_are_reduced_before_the_disks_are(cluster: LocalCluster) -> None:
    cluster.create(12, disk_rate="2MB/s", deadline="8s", checkpoint_interval="off")
    write_count = write_region(cluster, 0, 32)
    detach = cluster.start("detach", "4-11", "--deadline", "4m")
    wait_until(lambda: 11 not in list_nodes(cluster, "active"), "node 11 begins to leave")
    assert cluster.run_json("freeze")["result"] == "completed"
    detach.kill()
    verify_region(cluster, 0, write_count)


def test_joining_nodes_take_tasks_and_fragments(cluster: LocalCluster) -> None:
    cluster.create(3)
    write_region(cluster, 0, 8, "bulk")
    start_workload_job(cluster, "job", 6, "dirty", size="3MiB", steps=10**6, count=8, step_seconds="0.01")
    cluster.wait_for_step("job", 5)
    cluster.run("up", "--node", "3-5")
    cluster.run("up", "--node", 6, "--battery")
    wait_until(lambda: [node["task_count"] for node in cluster.get_status()["nodes"]] == [1] * 6 + [0], "tasks spread")
    write_region(cluster, 0, 8, "later")
    cluster.run("checkpoint")
    status = cluster.get_status()
    assert [node["disk_used_bytes"] > 1 << 20 for node in status["nodes"]] == [True] * 6 + [False]
    assert status["generation"] == 1
    cluster.run("pause", "job")
    versions = run_workload(cluster, 6, "verify", slices=6)["versions"]
    assert versions == [8 * cluster.get_job("job")["step_index"]] * 6


@pytest.mark.parametrize("is_group_signalled", [False, True])
def test_sigterm_detaches_a_node(cluster: LocalCluster, is_group_signalled: bool) -> None:
    cluster.create(6)
    write_count = write_region(cluster, 0, 4, "bulk")
    start_workload_job(cluster, "job", 6, "dirty", size="3MiB", steps=300, count=8, step_seconds="0.01")
    cluster.wait_for_step("job", 5)
    (os.killpg if is_group_signalled else os.kill)(cluster.get_process_group(0), signal.SIGTERM)
    wait_for_exit(cluster, 0)
    cluster.wipe_disks(0)
    assert list_nodes(cluster, "detached") == [0]
    cluster.run("wait", "job")
    assert cluster.get_status()["generation"] == 1
    verify_region(cluster, 1, write_count, "bulk")

    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    assert cluster.list_started_nodes() == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("node_count, is_group_signalled", [(1, False), (8, False), (8, True)])
def test_sigterm_to_every_node_freezes(cluster: LocalCluster, node_count: int, is_group_signalled: bool) -> None:
    cluster.create(node_count, checkpoint_interval="off")
    write_count = write_region(cluster, node_count - 1, 4, "bulk")
    start_workload_job(cluster, "job", 4, "dirty", size="3MiB", steps=300, count=8, step_seconds="0.01")
    cluster.wait_for_step("job", 5)
    for node in range(node_count):
        (os.killpg if is_group_signalled else os.kill)(cluster.get_process_group(node), signal.SIGTERM)
    wait_for_exit(cluster, *range(node_count))
    cluster.power_on()
    assert list_nodes(cluster, "active") == list(range(node_count))
    verify_region(cluster, 0, write_count, "bulk")
    cluster.run("wait", "job")
    assert run_workload(cluster, 0, "verify", slices=4)["versions"] == [2400] * 4


def test_sigterm_freezes_if_the_node_cannot_detach(cluster: LocalCluster) -> None:
    cluster.create(4, disk_size="64MiB", checkpoint_interval="off")
    write_count = write_region(cluster, 3, 40)
    os.kill(cluster.get_process_group(3), signal.SIGTERM)
    wait_for_exit(cluster, 3)
    assert cluster.get_status()["state"] == "frozen"
    cluster.run("up", "--node", 3)
    cluster.run("thaw")
    verify_region(cluster, 0, write_count)


@pytest.mark.parametrize(
    "arguments",
    [
        "waves --nodes=12 --leaving=7 --mebibytes=1",
        "waves --nodes=12 --leaving=9 --mebibytes=10 --disk-size=64MiB",
        "replace --nodes=5",
    ],
)
def test_detach_under_load(arguments: str) -> None:
    script = Path(__file__).parent / "long" / "detach_under_load.py"
    subprocess.run([sys.executable, script, *arguments.split(), "--tasks=4", "--steps=1000"], check=True)
