"""Unannounced failures: pauses, kills and restarts of single nodes, and what each of them may cost."""

import os
import signal
import time

import pytest

from harness.cluster import LocalCluster
from harness.membership import list_nodes
from harness.processes import wait_until
from harness.step_gate import StepGate
from harness.workload import run_workload, start_workload, start_workload_job

NODE_TIMEOUT_SECONDS = 5
TASK_COUNT = 6
STEP_COUNT = 300
WRITES_PER_STEP = 4


def create_cluster(cluster: LocalCluster, node_count: int = 6) -> None:
    cluster.create(node_count, node_timeout=f"{NODE_TIMEOUT_SECONDS}s")


def start_job(cluster: LocalCluster) -> StepGate:
    gate = StepGate(cluster.directory, STEP_COUNT - 50)
    options = {"size": "3MiB", "steps": STEP_COUNT, "count": WRITES_PER_STEP, "step_seconds": 0.01}
    start_workload_job(cluster, "job", TASK_COUNT, "dirty", gate=gate, **options)
    cluster.wait_for_step("job", 20)
    return gate


def check_job_result(cluster: LocalCluster, gate: StepGate, node: int) -> None:
    gate.open()
    cluster.run("wait", "job")
    versions = run_workload(cluster, node, "verify", slices=TASK_COUNT)["versions"]
    assert versions == [STEP_COUNT * WRITES_PER_STEP] * TASK_COUNT


def wait_for_state(cluster: LocalCluster, state: str, generation: int) -> None:
    def has_state() -> bool:
        status = cluster.get_status()
        return (status["state"], status["generation"]) == (state, generation)

    wait_until(has_state, f"the cluster is {state} in generation {generation}")


def get_node_state(cluster: LocalCluster, node: int) -> str:
    return next(entry["state"] for entry in cluster.get_status()["nodes"] if entry["id"] == node)


@pytest.mark.parametrize("node", [0, 5], ids=["leader", "other"])
def test_pause_shorter_than_node_timeout_costs_only_time(cluster, node):
    cluster.create(6, node_timeout="60s")
    gate = start_job(cluster)
    cluster.pause_nodes(node)
    time.sleep(8)  # Longer than a lease.
    cluster.resume_nodes(node)
    check_job_result(cluster, gate, node)
    assert cluster.get_status()["generation"] == 1


@pytest.mark.parametrize("nodes", [(5,), (0,), (0, 1)], ids=["other", "leader", "two controllers"])
def test_killed_nodes_roll_a_job_back(cluster, nodes):
    create_cluster(cluster, 7)
    gate = start_job(cluster)
    cluster.kill_nodes(*nodes)
    check_job_result(cluster, gate, 3)
    status = cluster.get_status()
    assert status["generation"] == 2
    assert [node["id"] for node in status["nodes"] if node["dropped"]] == list(nodes)
    wait_until(lambda: list_nodes(cluster, "detached") == list(nodes), "their fragments are rebuilt")

    def has_five_controllers() -> bool:
        return sum(node["controller"] and node["state"] == "active" for node in cluster.get_status()["nodes"]) == 5

    wait_until(has_five_controllers, "the controllers are replaced")


def test_job_can_be_rolled_back_only_to_a_cut_that_holds_it(cluster):
    cluster.create(6, node_timeout=f"{NODE_TIMEOUT_SECONDS}s", checkpoint_interval="off")
    cluster.run("checkpoint")
    gate = start_job(cluster)
    cluster.pause_nodes(5)
    wait_for_state(cluster, "degraded", 1)
    cluster.resume_nodes(5)
    wait_for_state(cluster, "running", 1)

    cluster.run("checkpoint")
    cluster.kill_nodes(5)
    wait_for_state(cluster, "running", 2)
    check_job_result(cluster, gate, 3)


def test_node_that_wakes_after_the_rollback_joins_again(cluster):
    create_cluster(cluster)
    gate = start_job(cluster)
    cluster.pause_nodes(5)
    wait_for_state(cluster, "running", 2)
    cluster.resume_nodes(5)
    wait_until(lambda: get_node_state(cluster, 5) == "active", "node 5 joins")
    check_job_result(cluster, gate, 5)


def test_restarted_majority_of_controllers_forms_a_new_ensemble(cluster):
    create_cluster(cluster)
    gate = start_job(cluster)
    cluster.kill_nodes(0, 1, 2)
    cluster.run("up", "--node", "0-2")
    check_job_result(cluster, gate, 0)


def test_plain_write_is_never_rolled_back_without_the_operator(cluster):
    create_cluster(cluster)
    run_workload(cluster, 5, "increment", size="4KiB", count=10)
    cluster.run("checkpoint")
    run_workload(cluster, 5, "increment", count=5)
    cluster.pause_nodes(5)
    wait_for_state(cluster, "degraded", 1)
    assert "a plain client of node 5 wrote" in cluster.get_status()["reason"]
    assert "floe restore" in cluster.get_status()["reason"]
    assert start_workload(cluster, 1, "read-counter", calls=True, timeout_ms=300).wait(exit_code=1)

    cluster.resume_nodes(5)
    wait_for_state(cluster, "running", 1)
    assert run_workload(cluster, 1, "read-counter")["value"] == 15

    cluster.kill_nodes(5)
    wait_for_state(cluster, "degraded", 1)
    cluster.run("restore")
    assert run_workload(cluster, 1, "read-counter")["value"] == 10


def test_checkpoint_makes_earlier_plain_writes_safe_to_roll_back_to(cluster):
    create_cluster(cluster)
    run_workload(cluster, 5, "increment", size="4KiB", count=10, region="counter")
    start_job(cluster)
    cluster.run("checkpoint")
    cluster.kill_nodes(5)
    wait_for_state(cluster, "running", 2)
    assert run_workload(cluster, 1, "read-counter", region="counter")["value"] == 10


@pytest.mark.parametrize(
    ("node_count", "lost_node", "writer", "fault"),
    [(2, 1, 0, "kill"), (3, 0, 1, "kill"), (3, 2, 0, "restart"), (5, 0, 1, "pause"), (6, 5, 0, "kill")],
)
def test_ordinary_node_that_only_read_since_the_cut_is_dropped(cluster, node_count, lost_node, writer, fault):
    create_cluster(cluster, node_count)
    run_workload(cluster, lost_node, "dirty", region="saved", size="32MiB", count=8192)
    cluster.run("checkpoint")
    counter = start_workload(cluster, writer, "increment", size="4KiB")
    counter.wait_for_count(1000)
    assert run_workload(cluster, lost_node, "read-counter")["value"] >= 1000

    if fault == "pause":
        cluster.pause_nodes(lost_node)
    else:
        cluster.kill_nodes(lost_node)
    if fault == "restart":
        assert cluster.run_json("up", "--node", lost_node)["state"] == "running"
    assert run_workload(cluster, writer, "verify", region="saved")["versions"] == [8192]
    counter.wait_for_count(counter.get_count() + 1000)
    count = counter.stop()["count"]

    if fault == "pause":
        cluster.resume_nodes(lost_node)
    cluster.run("up", "--node", lost_node)  # A node that has woken is joining again by itself.
    assert run_workload(cluster, lost_node, "read-counter")["value"] == count
    wait_for_state(cluster, "running", 1)


def test_dead_reader_is_dropped_without_a_rollback(cluster):
    create_cluster(cluster, 3)
    cluster.run("up", "--node", 3, "--battery")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    assert run_workload(cluster, 3, "read-counter")["value"] == 10
    cluster.pause_nodes(3)
    run_workload(cluster, 1, "increment", count=5)
    status = cluster.get_status()
    assert (status["state"], status["generation"], status["nodes"][3]["state"]) == ("running", 1, "detached")

    cluster.resume_nodes(3)
    wait_until(lambda: get_node_state(cluster, 3) == "active", "node 3 joins")
    assert run_workload(cluster, 3, "read-counter")["value"] == 15


def test_clients_stall_while_only_their_node_process_is_stopped(cluster):
    create_cluster(cluster, 3)
    writer = start_workload(cluster, 2, "increment", size="4KiB")
    writer.wait_for_count(1000)
    os.kill(cluster.get_process_group(2), signal.SIGSTOP)
    wait_for_state(cluster, "degraded", 1)
    stalled_count = writer.get_count()
    time.sleep(0.5)
    assert writer.get_count() == stalled_count

    os.kill(cluster.get_process_group(2), signal.SIGCONT)
    writer.wait_for_count(stalled_count + 1000)
    count = writer.stop()["count"]
    assert run_workload(cluster, 0, "read-counter")["value"] == count


def test_frozen_cluster_waits_for_its_machines(cluster):
    create_cluster(cluster)
    gate = start_job(cluster)
    cluster.run("freeze")
    cluster.kill_nodes(4, 5)
    time.sleep(NODE_TIMEOUT_SECONDS + 3)
    status = cluster.get_status()
    assert (status["state"], status["generation"]) == ("frozen", 1)
    cluster.run("up", "--node", "4-5")
    cluster.run("thaw")
    check_job_result(cluster, gate, 4)
