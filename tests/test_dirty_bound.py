"""The dirty bound on real processes. bench/dirty_bound.py measures its timing."""

import pytest

from harness.cluster import LocalCluster
from harness.dirty_load import Writers, count_stored_pages, get_segment_sizes, read_block_heads, sample_dirty_bytes
from harness.processes import wait_until
from harness.workload import PAGE_SIZE, run_workload, start_workload_job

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
    slow_cluster.disable_features("compression")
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


def start_rewriting_job(cluster: LocalCluster, size: int) -> int:
    """Starts a task on each node. Together they rewrite about `size` bytes in each step. Returns the exact size."""
    page_count = size // NODE_COUNT // PAGE_SIZE
    size = NODE_COUNT * page_count * PAGE_SIZE
    start_workload_job(
        cluster, "model", NODE_COUNT, "dirty", size=size, count=page_count, steps=10**9, step_seconds="0.05"
    )
    return size


def test_freeze_during_a_checkpoint_flushes_no_images(cluster: LocalCluster) -> None:
    cluster.create(NODE_COUNT, disk_rate="2MB/s", network_rate="25MB/s", deadline="1m", checkpoint_interval="off")
    size = start_rewriting_job(cluster, 60_000_000)
    cluster.wait_for_step("model", 2)
    checkpoint = cluster.start("checkpoint")
    wait_until(lambda: sum(get_segment_sizes(cluster).values()) > 0, "the checkpoint flushes")
    cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 2)
    assert cluster.run_json("freeze")["flushed_bytes"] <= size
    checkpoint.communicate(timeout=60)
    status = cluster.get_status()
    assert sum(node["dirty_lifetime_peak_bytes"] for node in status["nodes"]) < 1.3 * size
    assert status["write_stall_seconds"] > 0
    assert status["throttle"] is None

    cluster.run("restore", "--paused")
    write_count = cluster.get_job("model")["step_index"] * size // NODE_COUNT // PAGE_SIZE
    assert run_workload(cluster, 0, "verify", slices=NODE_COUNT)["versions"] == NODE_COUNT * [write_count]


def test_credit_covers_unequal_working_sets(cluster: LocalCluster) -> None:
    cluster.create(NODE_COUNT, disk_rate="2MB/s", network_rate="25MB/s", deadline="20s", checkpoint_interval="off")
    share = sum(get_limits(cluster)) // NODE_COUNT // PAGE_SIZE
    page_counts = {**dict.fromkeys(range(NODE_COUNT - 1), share * 6 // 10), NODE_COUNT - 1: share * 3 // 2}
    writers = Writers(cluster, page_counts, rate=10_000)
    for node, process in writers.processes.items():
        process.wait_for_count(3 * page_counts[node])
    expected_sizes = [page_count * PAGE_SIZE for page_count in page_counts.values()]
    wait_until(
        lambda: [node["dirty_bytes"] for node in cluster.get_status()["nodes"]] == expected_sizes,
        "every working set is dirty as a whole",
    )


def test_status_explains_a_throttled_job(slow_cluster: LocalCluster) -> None:
    size = start_rewriting_job(slow_cluster, 2 * FLUSHABLE_BYTES)
    slow_cluster.wait_for_step("model", 2)
    throttle = wait_until(lambda: slow_cluster.get_status()["throttle"], "the job is throttled")
    assert throttle["limit_bytes"] < throttle["working_set_bytes"] <= size
    assert 0 < throttle["stall_fraction"] <= 1
    assert throttle["required_deadline_seconds"] > 2
    wait_until(lambda: "to fix: raise the deadline to" in slow_cluster.run("status").stdout, "the remedy is printed")
    slow_cluster.run("cancel", "model")
    wait_until(lambda: slow_cluster.get_status()["throttle"] is None, "nothing is throttled")


def test_only_cold_pages_are_written_back(cluster: LocalCluster) -> None:
    cluster.create(NODE_COUNT, checkpoint_interval="off")
    cluster.disable_features("compression")
    page_count = 2000
    cold_range = {"region": "cold", "first_page": page_count}  # The contents of a page depend on its index.
    hot_writers = Writers(cluster, {1: page_count}, rate=page_count)
    run_workload(cluster, 2, "dirty", **cold_range, size=2 * page_count * PAGE_SIZE, count=page_count)
    wait_until(lambda: cluster.get_status()["nodes"][2]["dirty_bytes"] == 0, "the cold pages are clean")
    # The total size would depend on the load: stripes that avoid slow disks are narrower, and have more parity.
    blocks = [read_block_heads(path, size) for path, size in get_segment_sizes(cluster).items()]
    assert [count_stored_pages(blocks, first_page, page_count) for first_page in (0, page_count)] == [0, page_count]
    assert cluster.run_json("freeze")["flushed_bytes"] == page_count * PAGE_SIZE
    counts = hot_writers.kill()
    cluster.cut_power()
    cluster.power_on()
    hot_writers.verify(counts)
    assert run_workload(cluster, 0, "verify", **cold_range)["versions"] == [page_count]


def test_invalid_configuration_leaves_the_node_running(cluster: LocalCluster) -> None:
    cluster.create(1)
    cluster.set_rates(0, disk_rate="fast")
    wait_until(lambda: "the rates are unchanged" in cluster.format_logs(), "the node logs the error")
    assert cluster.run_json("freeze")["result"] == "completed"
