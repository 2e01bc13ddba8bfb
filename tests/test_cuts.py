"""Freezes, checkpoints and restores under load, and cuts that fail."""

import json
import signal

import pytest

from harness import wait_until
from harness.processes import get_build_directory, is_stopped
from harness.step_gate import StepGate
from harness.workload import run_workload, start_workload, start_workload_job

PAGES_PER_WRITER = 256


def start_writers(cluster, nodes, **options):
    """Starts one Zipf writer on each of `nodes`, on its own slice of the region. Every other one uses floe_write."""
    size = len(nodes) * PAGES_PER_WRITER * 4096
    writers = [
        start_workload(
            cluster,
            node,
            "dirty",
            size=size,
            first_page=index * PAGES_PER_WRITER,
            page_count=PAGES_PER_WRITER,
            pattern="zipf",
            rate=2000,
            **({"calls": True} if index % 2 else {}),
            **options,
        )
        for index, node in enumerate(nodes)
    ]
    for writer in writers:
        writer.wait_for_count(1)
    return writers


def get_counts(writers):
    return [writer.get_count() for writer in writers]


def read_versions(cluster, writer_count, node=0):
    """Asserts that each slice is a prefix of its writer's sequence, and returns the lengths of the prefixes."""
    return run_workload(cluster, node, "verify", slices=writer_count, pattern="zipf")["versions"]


def assert_between(low_counts, versions, high_counts):
    """A write may be present just before its writer has counted it."""
    for low, version, high in zip(low_counts, versions, high_counts, strict=True):
        assert low <= version <= high + 1, (low_counts, versions, high_counts)


def wait_for_progress(writers):
    for writer, count in zip(writers, get_counts(writers)):
        writer.wait_for_count(count + 20)


def restart_cluster(cluster, **options):
    cluster.cut_power()
    return cluster.power_on(**options)


@pytest.mark.parametrize("nodes", [[0, 0, 0], [0, 1, 1], [0, 1, 2, 3, 4, 4]])
def test_freeze_restores_every_acknowledged_write_and_no_later_one(cluster, nodes):
    cluster.create(max(nodes) + 1)
    writers = start_writers(cluster, nodes)
    report = cluster.run_json("freeze")
    assert (report["result"], report["redundancy"]) == ("completed", min(max(nodes), 2))
    frozen_versions = read_versions(cluster, len(nodes))
    assert cluster.get_status()["state"] == "frozen"
    assert cluster.run_json("freeze")["cut"] == cluster.run_json("checkpoint")["cut"] == report["cut"]
    assert cluster.run_json("verify")["restorable"]
    assert_between(get_counts(writers), frozen_versions, get_counts(writers))

    cluster.run("thaw")
    wait_for_progress(writers)
    status = restart_cluster(cluster)
    assert (status["generation"], status["last_cut"]) == (2, report["cut"])
    assert read_versions(cluster, len(nodes), node=max(nodes)) == frozen_versions


def test_contended_counter_is_exact_through_checkpoints_and_a_freeze(cluster):
    cluster.create(16)
    nodes = [*range(16), 0, 0]
    writers = [start_workload(cluster, node, "increment", size=4096, rate=500) for node in nodes]
    for command in ("checkpoint", "freeze", "thaw", "checkpoint"):
        if command != "thaw":
            wait_for_progress(writers)
        cluster.run(command)
    total = sum(writer.stop()["count"] for writer in writers)
    assert run_workload(cluster, 5, "read-counter")["value"] == total

    writers = [start_workload(cluster, node, "increment", rate=500) for node in nodes]
    wait_for_progress(writers)
    cluster.run("freeze")
    (frozen_value,) = {run_workload(cluster, node, "read-counter")["value"] for node in range(16)}
    wait_until(lambda: total + sum(get_counts(writers)) == frozen_value, "each completed increment is counted")
    cluster.cut_power()
    cluster.wipe_disks(0, 7)
    cluster.power_on()
    assert run_workload(cluster, 7, "read-counter")["value"] == frozen_value


def test_restore_ends_the_generation_of_plain_clients(cluster):
    cluster.create(3)
    writers = start_writers(cluster, [1, 2])
    low_counts = get_counts(writers)
    cut = run_workload(cluster, 0, "checkpoint")["cut"]
    high_counts = get_counts(writers)
    wait_for_progress(writers)
    assert cluster.run_json("restore") == {"cut": cut, "generation": 2}
    writers[0].wait(exit_code=-signal.SIGBUS)
    assert "generation 1 has ended" in writers[1].wait(exit_code=1)["error"]
    assert_between(low_counts, read_versions(cluster, 2), high_counts)


def test_freeze_with_too_short_a_deadline_fails_and_is_never_committed(cluster):
    cluster.create(4, disk_rate="2MB/s", checkpoint_interval="off")
    run_workload(cluster, 1, "fill", size="8MiB", page_count=16, seed=1)
    cut = cluster.run_json("checkpoint")["cut"]
    run_workload(cluster, 1, "fill", seed=2)
    report = cluster.run_json("freeze", "--deadline", "500ms", exit_code=1)
    assert report["result"] == "failed" and report["reason"]

    run_workload(cluster, 2, "fill", page_count=1, seed=3)  # A failed freeze thaws.
    assert cluster.get_status()["last_cut"] == cut
    assert restart_cluster(cluster)["last_cut"] == cut
    restored = run_workload(cluster, 0, "verify", seed=1)
    assert (restored["filled_page_count"], restored["zero_page_count"]) == (16, 2032)
    assert cluster.run_json("checkpoint")["cut"] > (report["cut"] or cut)


@pytest.mark.parametrize("paused_node", [0, 3])
def test_freeze_names_a_paused_node(cluster, paused_node):
    cluster.create(4, checkpoint_interval="off")
    writers = start_writers(cluster, range(4))
    cut = cluster.run_json("freeze")["cut"]
    versions = read_versions(cluster, 4)
    cluster.run("thaw")
    cluster.pause_nodes(paused_node)
    report = cluster.run_json("freeze", "--deadline", "8s", exit_code=1)
    assert report["result"] == "failed" and f"node {paused_node}" in report["reason"]
    cluster.resume_nodes(paused_node)
    wait_for_progress(writers)
    assert restart_cluster(cluster)["last_cut"] == cut
    assert read_versions(cluster, 4) == versions


def test_alarm_stays_stopped_and_retries(cluster):
    cluster.create(4)
    writers = start_writers(cluster, [0, 1])
    cluster.pause_nodes(3)
    assert cluster.run_json("freeze", "--alarm", "--deadline", "2s", exit_code=1)["result"] == "failed"
    assert cluster.get_status()["state"] == "freezing"
    counts = get_counts(writers)
    assert cluster.run_json("checkpoint", "--deadline", "1s", exit_code=1)["result"] == "failed"
    cluster.resume_nodes(3)
    wait_until(lambda: cluster.get_status()["state"] == "frozen", "the retry completes")
    restart_cluster(cluster)
    assert_between(counts, read_versions(cluster, 2), counts)


def test_thaw_ends_a_failing_alarm(cluster):
    cluster.create(4)
    writers = start_writers(cluster, [0, 1])
    cluster.pause_nodes(3)
    cluster.run("freeze", "--alarm", "--deadline", "1s", exit_code=1)
    cluster.run("thaw")
    cluster.resume_nodes(3)
    wait_for_progress(writers)
    assert cluster.get_status()["last_cut"] is None


def test_freezes_take_over_a_checkpoint_and_join_each_other(cluster):
    cluster.create(4, disk_rate="2MB/s")
    run_workload(cluster, 1, "fill", size="8MiB")
    commands = [cluster.start(command, "--json") for command in ("checkpoint", "freeze", "freeze")]
    reports = [json.loads(command.communicate()[0]) for command in commands]
    assert [report["result"] for report in reports] == ["completed"] * 3
    assert reports[1]["cut"] == reports[2]["cut"] == restart_cluster(cluster)["last_cut"]
    assert run_workload(cluster, 0, "verify")["filled_page_count"] == 2048


def write_scattered_pages(cluster, count):
    """Makes the first `count` writes of a sequence on each of 4 nodes. Their manifests are too large to be inline."""
    options = {"page_count": 1024, "pattern": "uniform", "count": count}
    for writer in [start_workload(cluster, node, "dirty", first_page=1024 * node, **options) for node in range(4)]:
        writer.wait()


# Each phase has the node that stops in it, the line at which it does, and whether the new cut may be restored.
CUT_PHASES = {
    "prepare": ("leader", "the cut is recording the cut in etcd", False),
    "stop": ("leader", "the cut is stopping the nodes", False),
    "capture": ("leader", "the cut is capturing the nodes", False),
    "flush of pages": ("leader", "the cut is flushing", False),
    "flush of manifests": ("follower", "the cut is writing this node's manifest", False),
    "root": ("leader", "the cut is writing the root", False),
    "commit": ("leader", "the cut is committing", False),
    "seal": ("leader", "sealing the record in mode kFrozen", True),
    "report": ("leader", "completed in", True),
}


def test_power_cut_in_each_phase_of_a_freeze_restores_one_whole_cut(cluster, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/libstopping_log.so"))
    monkeypatch.setenv("SPDLOG_LEVEL", "debug")
    cluster.create(4, disk_rate="8MB/s", checkpoint_interval="off")
    run_workload(cluster, 0, "open", size="16MiB")
    count = 500
    write_scattered_pages(cluster, count)
    cut = cluster.run_json("checkpoint")["cut"]
    for index, (phase, (role, line, may_commit)) in enumerate(CUT_PHASES.items()):
        new_count = 600 + 100 * index
        write_scattered_pages(cluster, new_count)
        leader = cluster.get_status()["leader"]
        node = leader if role == "leader" else (leader + 1) % 4
        (cluster.get_node_directory(node) / "stop-at").write_text(line)
        freeze = cluster.start("freeze", "--json")
        wait_until(lambda: is_stopped(cluster.get_process_group(node)), f"node {node} stops in the {phase}")
        cluster.cut_power()
        result = json.loads(freeze.communicate()[0])["result"]
        assert result != ("failed" if may_commit else "completed"), phase

        last_cut = cluster.power_on()["last_cut"]
        assert last_cut == cut or may_commit, phase
        assert result != ("completed" if last_cut == cut else "failed"), phase
        assert last_cut != cut or phase != "report"
        if last_cut != cut:
            count, cut = new_count, last_cut
        assert run_workload(cluster, 3, "verify", slices=4, pattern="uniform")["versions"] == [count] * 4, phase


def test_rebuild_restores_the_redundancy_that_wiped_disks_took(cluster):
    cluster.create(8)
    run_workload(cluster, 0, "fill", size="32MiB")
    for wiped_nodes in ((0, 1), (2, 3), (4, 7)):
        # A freeze does not wait for the rebuild, but must never report more redundancy than the disks have.
        assert cluster.run_json("freeze")["redundancy"] <= cluster.run_json("verify")["redundancy"]
        wait_until(lambda: cluster.run_json("freeze")["redundancy"] == 2, "the rebuild ends while frozen")
        assert cluster.run_json("verify")["redundancy"] == 2
        cluster.cut_power()
        cluster.wipe_disks(*wiped_nodes)
        cluster.power_on()
    assert run_workload(cluster, 5, "verify")["filled_page_count"] == 8192


def test_unreadable_cut_is_reported_and_never_replaced(cluster):
    cluster.create(6)
    run_workload(cluster, 0, "fill", size="8MiB")
    cut = cluster.run_json("down")["cut"]
    cluster.wipe_disks(1, 2, 3)
    assert f"cut {cut} cannot be restored" in cluster.run_json("up", exit_code=1)["error"]


def test_periodic_checkpoints_advance_the_last_cut(cluster):
    cluster.create(3, checkpoint_interval="200ms")
    writers = start_writers(cluster, [1, 2])
    low_counts = get_counts(writers)
    first_cut = cluster.get_status()["last_cut"] or 0
    wait_until(lambda: (cluster.get_status()["last_cut"] or 0) >= first_cut + 3, "three checkpoints complete")
    restart_cluster(cluster)
    assert_between(low_counts, read_versions(cluster, 2), get_counts(writers))


@pytest.mark.parametrize(
    "run_options, options, state",
    [
        ([], {"rate": 100}, "interrupted"),
        (["--restartable"], {"rate": 100}, "running"),
        ([], {"step_seconds": 600, "yields": True}, "running"),
    ],
)
def test_freeze_during_a_long_step(cluster, run_options, options, state):
    cluster.create(3)
    start_workload_job(cluster, "slow", 3, "dirty", *run_options, size="1MiB", steps=2, **options)
    first_cut = wait_until(lambda: cluster.get_status()["last_cut"], "the job's first checkpoint completes")
    # The region exists before step 0 begins. A job that yields has the same result before that step and in it.
    wait_until(lambda: cluster.get_status()["regions" if "yields" in options else "dirty_bytes"], "the tasks run")
    report = cluster.run_json("freeze", "--deadline", "10s")
    assert report["interrupted_jobs"] == (["slow"] if state == "interrupted" else [])
    restart_cluster(cluster)
    assert cluster.get_job("slow")["state"] == state
    if state == "interrupted":
        cluster.run("wait", "slow", exit_code=1)
        for _ in range(3):
            cluster.run("checkpoint")
        cluster.run("restore", "--cut", first_cut)
        assert cluster.get_job("slow")["state"] == "running"
    cluster.run("cancel", "slow")
    assert cluster.get_job("slow")["state"] == "failed"


def test_joining_freeze_shortens_the_wait_for_a_step_boundary(cluster):
    cluster.create(2, deadline="1h")
    start_workload_job(cluster, "slow", 2, "dirty", size="1MiB", steps=2, rate=100)  # It never ends a step.
    wait_until(lambda: cluster.get_status()["dirty_bytes"] > 0, "the job is in its step")
    first = cluster.start("freeze", "--json")
    wait_until(lambda: cluster.get_status()["state"] == "freezing", "the first freeze starts")
    assert cluster.run_json("freeze", "--deadline", "10s")["cut"] == json.loads(first.communicate()[0])["cut"]


def test_checkpoint_that_waits_for_one_job_stalls_no_other(cluster):
    cluster.create(3, deadline="1h")
    start_workload_job(cluster, "slow", 1, "dirty", region="slow", size="1MiB", steps=2, rate=100)
    wait_until(lambda: cluster.get_status()["dirty_bytes"] > 0, "the job is in its step, which never ends")
    report = cluster.run_json("checkpoint", "--deadline", "2s", exit_code=1)
    assert "slow" in report["reason"]
    checkpoint = cluster.start("checkpoint")
    start_workload_job(cluster, "fast", 3, "dirty", size="1MiB", steps=200, count=10, step_seconds=0.01)
    cluster.run("wait", "fast")
    assert checkpoint.poll() is None
    cluster.run("cancel", "slow")
    assert checkpoint.wait() == 0


@pytest.mark.parametrize("node_count", [1, 4])
def test_job_survives_pause_resume_and_restore(cluster, tmp_path, node_count):
    cluster.create(node_count)
    gate = StepGate(tmp_path, 250)
    start_workload_job(cluster, "job", 4, "dirty", gate=gate, size="4MiB", steps=300, count=10, step_seconds=0.01)
    cluster.wait_for_step("job", 5)
    cluster.run("pause", "job")
    paused = cluster.get_job("job")
    assert paused["state"] == "paused"
    assert sum(node["task_count"] for node in cluster.get_status()["nodes"]) == 0
    assert run_workload(cluster, 0, "verify", slices=4)["versions"] == [10 * paused["step_index"]] * 4
    cluster.run("down")
    cluster.power_on()
    assert cluster.get_job("job")["state"] == "paused"

    cluster.run("resume", "job")
    cluster.run("checkpoint")
    gate.open()
    cluster.run("wait", "job")
    cluster.run("restore", "--paused")
    assert cluster.get_job("job")["state"] == "paused"
    cluster.run("resume", "job")
    cluster.run("wait", "job")
    assert run_workload(cluster, 0, "verify", slices=4)["versions"] == [3000] * 4


def test_frozen_cluster_refuses_to_start_or_change_a_job(cluster):
    cluster.create(3)
    start_workload_job(cluster, "job", 3, "dirty", size="3MiB", steps=1_000_000, count=1, step_seconds=0.01)
    cluster.wait_for_step("job", 1)
    cluster.run("freeze")
    run_command = ["run", "--name", "new", "--tasks", 1, "--", "true"]
    for command in [run_command, ["pause", "job"], ["resume", "job"], ["cancel", "job"]]:
        assert "the cluster is frozen" in cluster.run(*command, exit_code=1).stderr
    cluster.run("logs", "job")

    step_index = cluster.get_job("job")["step_index"]
    cluster.run("thaw")
    cluster.wait_for_step("job", step_index + 10)
    assert [(job["name"], job["state"]) for job in cluster.get_status()["jobs"]] == [("job", "running")]
    cluster.run("freeze")
    cluster.run("thaw")
    cluster.run(*run_command)
