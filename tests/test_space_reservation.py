"""What was admitted always runs and always freezes, and there is always a recent cut."""

import os
import signal
import time

import pytest

from harness import wait_until
from harness.workload import make_workload_command, run_workload, start_workload, start_workload_job

PAGE_SIZE = 4096
NODE_COUNT = 6
ADMITTED_PAGE_COUNT = int(NODE_COUNT * (32 << 20) / (3 * 1.5) / PAGE_SIZE)


def create_filled_cluster(cluster, percent, **options):
    """Fills a region of `percent` of the admitted size, saves it, and returns its page count."""
    page_count = ADMITTED_PAGE_COUNT * percent // 100
    cluster.create(NODE_COUNT, disk_size="32MiB", **options)
    run_workload(cluster, 0, "fill", size=page_count * PAGE_SIZE)
    cluster.run("checkpoint")
    return page_count


def list_cuts(cluster):
    return [cut["id"] for cut in cluster.run_json("cuts")["cuts"]]


@pytest.mark.parametrize("percent, writes_per_page", [(78, 0.36), (100, 0.36), (100, 2)])
def test_job_that_rewrites_random_pages_finishes(cluster, percent, writes_per_page):
    page_count = create_filled_cluster(cluster, percent, checkpoint_interval="200ms")
    count = int(page_count * writes_per_page / NODE_COUNT)
    step_count = int(8 / writes_per_page)
    start_workload_job(
        cluster, "model", NODE_COUNT, "dirty", pattern="uniform", steps=step_count, count=count, step_seconds=0.3
    )
    cluster.run("wait", "model", timeout=240)
    cluster.run("down")
    cluster.power_on()
    report = run_workload(cluster, 1, "verify", slices=NODE_COUNT, pattern="uniform")
    assert report["versions"] == [step_count * count] * NODE_COUNT


def test_alarm_freezes_disks_that_are_as_full_as_admission_allows(cluster):
    page_count = create_filled_cluster(cluster, 100, checkpoint_interval="off", deadline="30s")
    writer = start_workload(cluster, 1, "dirty", pattern="uniform")
    for round_index in range(1, 4):
        if round_index > 1:
            cluster.run("thaw")
        writer.wait_for_count(writer.get_count() + page_count)
        report = cluster.run_json("freeze", "--alarm")
        assert (report["result"], report["cut"], report["redundancy"]) == ("completed", round_index + 1, 2)
    count = writer.get_count()
    cluster.cut_power()
    cluster.wipe_disks(0, 1)
    cluster.power_on()
    assert run_workload(cluster, 2, "verify", pattern="uniform")["versions"][0] in (count, count + 1)


def test_jobs_that_fail_at_once_hold_no_space(cluster):
    create_filled_cluster(cluster, 78)
    for seed in range(4):
        cluster.run("run", "--name", f"false{seed}", "--tasks", 1, "--", "false", exit_code=1)
        start_workload_job(cluster, "fill", NODE_COUNT, "fill", seed=seed, steps=1)
        cluster.run("wait", "fill")
    assert run_workload(cluster, 1, "verify", seed=3)["zero_page_count"] == 0


def test_restart_cut_with_the_most_steps_outlasts_the_others(cluster):
    create_filled_cluster(cluster, 60, checkpoint_interval="off")
    restart_cuts = []
    for seed, step_index in enumerate([2, 200, 2, 2]):
        name = f"crash{seed}"
        pid_file = cluster.directory / f"{name}.pid"
        command = make_workload_command("dirty", steps=10**6, count=0, step_seconds=1 / step_index)
        script = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', pid_file, *command]
        cluster.run("run", "--name", name, "--tasks", 1, "--background", "--", *script)
        cluster.wait_for_step(name, step_index)
        restart_cuts.append(cluster.run_json("checkpoint")["cut"])
        os.kill(int(pid_file.read_text()), signal.SIGKILL)
        cluster.run("wait", name, exit_code=1)
        cluster.run("checkpoint")
        run_workload(cluster, 1, "fill", seed=seed)
    assert restart_cuts[1] in list_cuts(cluster) and restart_cuts[0] not in list_cuts(cluster)
    cluster.run("restore", "--cut", restart_cuts[1], "--paused")
    assert run_workload(cluster, 2, "verify", seed=0)["zero_page_count"] == 0


def test_pinned_cuts_count_in_admission_and_are_named_in_the_status(cluster):
    page_count = create_filled_cluster(cluster, 70, checkpoint_interval="off")
    for seed in (2, 3):
        cluster.run("pin", list_cuts(cluster)[-1])
        run_workload(cluster, 1, "fill", seed=seed)
        cluster.run("checkpoint")
    report = start_workload(cluster, 0, "open", region="other", size="1MiB").wait(exit_code=1)
    assert "pinned cut 1, pinned cut 2" in report["error"]

    writer = start_workload(cluster, 2, "fill", seed=4)
    wait_until(lambda: "pinned cut 1, pinned cut 2" in cluster.get_status()["space_shortage"], "the cuts are named")
    cluster.run("unpin", 1)
    assert writer.wait()["count"] == page_count


def test_many_jobs_with_long_steps_do_not_starve_checkpoints(cluster):
    cluster.create(4, deadline="16s", checkpoint_interval="5s")
    run_workload(cluster, 0, "open", size="1MiB")
    for index in range(8):
        start_workload_job(cluster, f"job{index}", 1, "dirty", steps=10**6, count=0, step_seconds=3 + 0.43 * index)
        time.sleep(0.5)

    def is_every_job_saved():
        jobs = cluster.run_json("cuts")["cuts"][-1]["jobs"]
        return len(jobs) == 8 and min(job["step_index"] for job in jobs) >= 3

    wait_until(is_every_job_saved, "a cut holds three steps of every job")


def test_status_names_the_job_that_delays_the_checkpoint(cluster):
    cluster.create(3, checkpoint_interval="1s")
    start_workload_job(cluster, "endless", 1, "dirty", size="1MiB", steps=2, step_seconds=3600)
    wait_until(lambda: "job endless" in cluster.get_status()["overdue_checkpoint_reason"], "the job is named")
    assert not cluster.get_status()["protected"]
    assert "overdue: job endless has not ended its step" in cluster.run("status").stdout
    cluster.run("cancel", "endless")
    wait_until(lambda: not cluster.get_status()["overdue_checkpoint_reason"], "the checkpoint completes")


def test_checkpoint_holds_no_job_while_a_node_is_silent(cluster):
    cluster.create(6, checkpoint_interval="off", node_timeout="10m", deadline="10m")
    run_workload(cluster, 0, "open", size="1MiB")
    progress_files = [cluster.directory / f"progress{index}" for index in range(3)]
    for index, path in enumerate(progress_files):  # Node 5 may be the home of some of them.
        options = {"steps": 10**6, "count": 1, "step_seconds": 0.01, "progress_file": path}
        start_workload_job(cluster, f"job{index}", 1, "increment", "--on", 1, **options)
        cluster.wait_for_step(f"job{index}", 1)

    def get_step_count():
        return sum(int.from_bytes(path.read_bytes(), "little") for path in progress_files)

    cluster.pause_nodes(5)
    checkpoint = cluster.start("checkpoint")
    expected_count = get_step_count() + 1000
    wait_until(lambda: get_step_count() > expected_count, "the jobs advance")
    assert checkpoint.poll() is None
    cluster.resume_nodes(5)
    assert checkpoint.wait(timeout=60) == 0
