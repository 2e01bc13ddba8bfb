"""Faults that coincide with an alarm. The freeze must complete, and a power-on must find every acknowledged write.

The node timeout is longer than the deadline, so no test can pass by waiting for it.
"""

import time

import pytest

from harness.cluster import Json, LocalCluster
from harness.dirty_load import Writers
from harness.membership import format_node_list
from harness.processes import get_build_directory
from harness.workload import run_workload, start_workload_job

TIMEOUTS = {"node_timeout": "10m", "deadline": "100s"}
PAGE_COUNT = 4096
STEP_COUNT = 60
JOB_OPTIONS = {"size": "4KiB", "steps": STEP_COUNT, "count": 1, "step_seconds": 0.2}


def start_writers(cluster: LocalCluster, nodes: list[int], idle_nodes: list[int]) -> Writers:
    """Each of `idle_nodes` owns pages of a checkpoint, after which `nodes` write without a pause."""
    for node in idle_nodes:
        run_workload(cluster, node, "dirty", region=f"saved{node}", size="1MiB", count=256)
    cluster.run("checkpoint")
    writers = Writers(cluster, dict.fromkeys(nodes, PAGE_COUNT), rate=4000)
    for process in writers.processes.values():
        process.wait_for_count(PAGE_COUNT)
    return writers


def freeze_and_verify(cluster: LocalCluster, writers: Writers, idle_nodes: list[int]) -> Json:
    report = cluster.run_json("freeze", "--alarm")
    assert (report["result"], report["interrupted_jobs"]) == ("completed", [])
    counts = writers.kill()
    cluster.cut_power()
    for path in cluster.directory.glob("node*/hang-syncs"):
        path.unlink()
    cluster.power_on()
    writers.verify(counts)
    for node in idle_nodes:
        assert run_workload(cluster, 0, "verify", region=f"saved{node}")["versions"] == [256]
    return report


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes"])
@pytest.mark.parametrize(("node_count", "victims"), [(7, [6]), (7, [0]), (7, [0, 1]), (3, [0])], ids=str)
def test_idle_machines_die_or_hang(cluster, fault, node_count, victims):
    assert cluster.create(node_count, **TIMEOUTS)["leader"] == 0
    writers = start_writers(cluster, [2], victims)
    getattr(cluster, fault)(*victims)
    assert freeze_and_verify(cluster, writers, victims)["redundancy"] == 2 - len(victims)


def test_an_eighth_of_the_machines_die_with_the_leader(cluster):
    cluster.create(24, **TIMEOUTS)
    victims = [0, 1, 2]
    writers = start_writers(cluster, [7, 8], victims)
    cluster.kill_nodes(*victims)
    freeze_and_verify(cluster, writers, victims)


def test_three_idle_machines_have_rebooted(cluster):
    cluster.create(8, **TIMEOUTS)
    victims = [5, 6, 7]
    writers = start_writers(cluster, [2], victims)
    cluster.kill_nodes(*victims)
    cluster.power_on(node=format_node_list(victims))
    assert freeze_and_verify(cluster, writers, victims)["redundancy"] == 2


@pytest.mark.parametrize("victim", [0, 2, 5])
def test_a_disk_hangs_in_a_sync(cluster, monkeypatch, victim):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/libhanging_sync.so"))
        cluster.create(6, **TIMEOUTS)
    writers = start_writers(cluster, [2], [victim])
    (cluster.get_node_directory(victim) / "hang-syncs").touch()
    assert freeze_and_verify(cluster, writers, [victim])["redundancy"] == 2


def add_laptops(cluster: LocalCluster, count: int) -> list[int]:
    first_node = len(cluster.get_status()["nodes"])
    laptops = list(range(first_node, first_node + count))
    cluster.power_on(node=format_node_list(laptops), battery=True)
    return laptops


def freeze_and_finish_job(cluster: LocalCluster) -> None:
    assert cluster.run_json("freeze", "--alarm")["interrupted_jobs"] == []
    cluster.cut_power()
    cluster.power_on()
    cluster.run("wait", "job")
    assert run_workload(cluster, 0, "read-counter")["value"] == 2 * STEP_COUNT


def test_thirty_laptops_that_read_the_pages_of_a_job_lose_their_network(cluster):
    cluster.create(3, **TIMEOUTS)
    laptops = add_laptops(cluster, 30)
    start_workload_job(cluster, "job", 2, "increment", **JOB_OPTIONS)
    cluster.wait_for_step("job", 2)
    for laptop in laptops:
        run_workload(cluster, laptop, "read-counter")
    cluster.pause_nodes(*reversed(laptops))
    freeze_and_finish_job(cluster)


def test_a_laptop_that_wrote_two_seconds_ago_falls_silent(cluster):
    cluster.create(3, **TIMEOUTS)
    [laptop] = add_laptops(cluster, 1)
    writers = start_writers(cluster, [2], [])
    run_workload(cluster, laptop, "dirty", region=f"saved{laptop}", size="1MiB", count=256)
    time.sleep(2)
    cluster.kill_nodes(laptop)
    assert freeze_and_verify(cluster, writers, [laptop])["redundancy"] == 2


@pytest.mark.parametrize("victims", [[0, 1], [2, 3], [4, 5]], ids=str)
def test_a_job_survives_its_home(cluster, victims):
    """One of the three pairs includes the home."""
    cluster.create(6, **TIMEOUTS, checkpoint_interval="off")
    hosts = format_node_list([node for node in range(6) if node not in victims][:2])
    start_workload_job(cluster, "job", 2, "increment", "--on", hosts, **JOB_OPTIONS)
    cluster.wait_for_step("job", 2)
    cluster.kill_nodes(*victims)
    freeze_and_finish_job(cluster)
