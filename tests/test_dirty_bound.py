"""The dirty bound on real processes. bench/dirty_bound.py measures its timing."""

import pytest

from harness.cluster import LocalCluster
from harness.dirty_load import Writers, get_segment_sizes, sample_dirty_bytes
from harness.processes import wait_until
from harness.workload import PAGE_SIZE, run_workload

NODE_COUNT = 6
# The pages that the disks of `slow_cluster` store in half its deadline: 2 of them take the parity.
FLUSHABLE_BYTES = (NODE_COUNT - 2) * 2_000_000


@pytest.fixture
def slow_cluster(cluster: LocalCluster) -> LocalCluster:
    cluster.create(NODE_COUNT, disk_rate="2MB/s", network_rate="25MB/s", deadline="2s", checkpoint_interval="off")
    return cluster


def get_limits(cluster: LocalCluster) -> list[int]:
    return [node["dirty_limit_bytes"] for node in cluster.get_status()["nodes"]]


@pytest.mark.parametrize("writer_count, uses_calls", [(1, False), (NODE_COUNT, False), (2, True)])
def test_no_node_exceeds_its_limit(slow_cluster: LocalCluster, writer_count: int, uses_calls: bool) -> None:
    page_counts = dict.fromkeys(range(writer_count), 6000 // writer_count)
    writers = Writers(slow_cluster, page_counts, is_single_pass=True, **({"calls": True} if uses_calls else {}))
    samples = sample_dirty_bytes(writers)
    assert [sample for sample in samples if sample.dirty_bytes > sample.limit_bytes] == []
    assert max(sample.dirty_bytes for sample in samples) > 0
    status = slow_cluster.get_status()
    assert status["write_stall_seconds"] > 0
    assert {node["dirty_overrun_bytes"] for node in status["nodes"]} == {0}
    for sample in samples:
        assert sample.dirty_bytes <= status["nodes"][sample.node]["dirty_lifetime_peak_bytes"]
    assert max(node["dirty_lifetime_peak_bytes"] for node in status["nodes"]) <= FLUSHABLE_BYTES

    report = slow_cluster.run_json("freeze", "--deadline", "1m")
    assert report["flushed_bytes"] <= status["dirty_bytes"] <= FLUSHABLE_BYTES
    slow_cluster.run("restore")
    writers.verify(page_counts)


def test_hot_node_gets_credit_and_writes_nothing(cluster: LocalCluster) -> None:
    cluster.create(NODE_COUNT, disk_rate="2MB/s", network_rate="25MB/s", deadline="10s", checkpoint_interval="off")
    size = 2 * get_limits(cluster)[1] // PAGE_SIZE * PAGE_SIZE
    run_workload(cluster, 1, "dirty", size=size, count=10 * size // PAGE_SIZE)
    node = cluster.get_status()["nodes"][1]
    assert size == node["dirty_bytes"] <= node["dirty_peak_bytes"] <= node["dirty_limit_bytes"]
    assert sum(get_segment_sizes(cluster).values()) == 0


def test_hot_node_probes_its_link_again_and_writes_nothing(cluster: LocalCluster) -> None:
    cluster.create(NODE_COUNT, disk_rate="4MB/s", network_rate="500kB/s", deadline="20s", checkpoint_interval="off")
    limit = get_limits(cluster)[1]
    for node in range(NODE_COUNT):
        cluster.set_rates(node, network_rate="25MB/s")
    page_count = limit * 2 // 3 // PAGE_SIZE
    run_workload(cluster, 1, "dirty", size=page_count * PAGE_SIZE, count=page_count)
    wait_until(lambda: get_limits(cluster)[1] > 2 * limit, f"the limit of {limit} bytes doubles")
    assert sum(get_segment_sizes(cluster).values()) == 0


@pytest.mark.parametrize("rates", [{"disk_rate": "500kB/s"}, {"network_rate": "1MB/s"}], ids=["disk", "link"])
def test_limit_falls_when_a_device_slows(slow_cluster: LocalCluster, rates: dict[str, str]) -> None:
    writers = Writers(slow_cluster, {1: 10_000})
    writers.processes[1].wait_for_count(3000)
    limit = get_limits(slow_cluster)[1]
    for node in range(NODE_COUNT):
        slow_cluster.set_rates(node, **rates)
    wait_until(lambda: get_limits(slow_cluster)[1] < limit / 2, f"the limit of {limit} bytes halves")
    assert {node["state"] for node in slow_cluster.get_status()["nodes"]} == {"active"}


def test_invalid_configuration_leaves_the_node_running(cluster: LocalCluster) -> None:
    cluster.create(1)
    cluster.set_rates(0, disk_rate="fast")
    wait_until(lambda: "the rates are unchanged" in cluster.format_logs(), "the node logs the error")
    assert cluster.run_json("freeze")["result"] == "completed"
