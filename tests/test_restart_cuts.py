"""Which cut a job restarts from."""

import os
import signal

from harness import get_program, wait_until
from harness.workload import make_workload_command


def start_job(cluster):
    command = make_workload_command("dirty", size="1MiB", count=1, steps=10**6, step_seconds=0.02)
    cluster.run("run", "--name=job", "--tasks=1", "--background", "--", *command)
    cluster.wait_for_step("job", 2)


def crash_job(cluster):
    """Returns the job's `last_good_cut`, after checking that it outlasts later cuts."""
    os.kill(cluster.run_json("tasks", "job")["tasks"][0]["pid"], signal.SIGKILL)
    cut = cluster.run_json("wait", "job", exit_code=1)["last_good_cut"]
    for _ in range(3):
        cluster.run("checkpoint")
    assert cut in [retained["id"] for retained in cluster.run_json("cuts")["cuts"]]
    return cut


def test_last_good_cut_is_not_one_that_a_restore_abandoned(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_job(cluster)
    restored_cut = cluster.run_json("checkpoint")["cut"]
    cluster.run("checkpoint")
    cluster.run("restore", "--cut", restored_cut)
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 2)
    assert crash_job(cluster) == restored_cut


def test_last_good_cut_is_kept_if_the_job_fails_while_a_checkpoint_is_written(cluster, tmp_path):
    cluster.create(3, checkpoint_interval="off", disk_rate="4MB/s")
    start_job(cluster)
    cluster.run("checkpoint")
    (tmp_path / "data").write_bytes(os.urandom(16 << 20))
    cluster.run("import", "data", tmp_path / "data")
    used_bytes = cluster.get_status()["nodes"][0]["disk_used_bytes"]
    checkpoint = cluster.start("checkpoint")
    wait_until(
        lambda: checkpoint.poll() == 0 or cluster.get_status()["nodes"][0]["disk_used_bytes"] > used_bytes,
        "the checkpoint writes pages",
    )
    crash_job(cluster)
    assert checkpoint.wait() == 0


def test_job_that_never_connects_blocks_no_checkpoint(cluster):
    cluster.create(3, checkpoint_interval="off")
    cluster.run("run", "--name=job", "--tasks=1", "--background", "--", "sh", "-c", "echo started; exec sleep 600")
    wait_until(lambda: cluster.run("logs", "job").stdout == "started\n", "the job runs")
    cluster.run("checkpoint", "--deadline=20s")


def test_job_that_never_connects_blocks_no_periodic_checkpoint(cluster):
    cluster.create(3, checkpoint_interval="1s")
    cluster.run("run", "--name=job", "--tasks=1", "--background", "--", "sh", "-c", "echo started; exec sleep 600")
    wait_until(lambda: cluster.run("logs", "job").stdout == "started\n", "the job runs")
    last_cut = cluster.get_status()["last_cut"] or 0
    wait_until(lambda: (cluster.get_status()["last_cut"] or 0) > last_cut + 1, "periodic checkpoints complete")


def test_job_that_never_connects_restarts_from_a_checkpoint(cluster, tmp_path):
    cluster.create(3, checkpoint_interval="off")
    script = f"echo started; [ $FLOE_TASK_INDEX = 0 -o -e {tmp_path}/done ] || exec sleep 600"
    cluster.run("run", "--name=script", "--tasks=2", "--background", "--", "sh", "-c", script)
    wait_until(lambda: cluster.run("logs", "script").stdout == "started\n" * 2, "the job runs")
    start_job(cluster)
    cluster.run("checkpoint")
    (tmp_path / "done").touch()
    cluster.run("restore")
    assert cluster.get_job("job")["step_index"] >= 2
    cluster.run("wait", "script")
    assert cluster.run("logs", "script").stdout == "started\n" * 2


def test_checkpoint_waits_for_a_script_that_has_changed_the_space(cluster, tmp_path):
    cluster.create(3, checkpoint_interval="off")
    (tmp_path / "data").write_text("data")
    command = [get_program("floe"), "--cluster", cluster.directory, "import", "data", tmp_path / "data"]
    script = '"$@" > /dev/null && echo imported; exec sleep 600'
    cluster.run("run", "--name=job", "--tasks=1", "--on=2", "--background", "--", "sh", "-c", script, "sh", *command)
    wait_until(lambda: cluster.run("logs", "job").stdout == "imported\n", "the job imports the region")
    assert cluster.run_json("checkpoint", "--deadline=10s", exit_code=1)["result"] == "failed"


def test_new_jobs_replace_those_that_are_done_before_one_that_has_failed(cluster):
    """L963. A home keeps 128 jobs."""
    cluster.create(1, checkpoint_interval="off")
    start_job(cluster)
    cluster.run("checkpoint")
    cut = crash_job(cluster)
    for index in range(130):
        cluster.run("run", f"--name=short{index}", "--tasks=1", "--", "true")
    cluster.run("checkpoint")
    assert cluster.run_json("wait", "job", exit_code=1)["last_good_cut"] == cut
    names = [job["name"] for job in cluster.get_status()["jobs"]]
    assert len(names) == 128 and "short0" not in names
