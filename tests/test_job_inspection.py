"""What the commands tell about a job and its tasks."""

import os
import signal
from pathlib import Path

from harness import get_program, wait_until


def test_status_and_tasks_name_the_rate_the_slowest_task_and_the_processes(cluster):
    cluster.create(2, checkpoint_interval="off")
    command = [get_program("floe-bands"), "--cpu-microseconds", 5000, "--heavy-tasks", 1]
    cluster.run("run", "--name", "bands", "--tasks", 3, "--background", "--", *command)
    wait_until(lambda: cluster.get_job("bands")["steps_per_second"] is not None, "the job is measured")
    job = cluster.get_job("bands")
    assert 0 < job["steps_per_second"] < 40
    assert (job["slowest_task"]["index"], job["slowest_task"]["node"]) == (0, 0)
    assert job["slowest_task"]["compute_seconds"] > 0.03
    for name in ("status", "top"):
        assert "steps/s; slowest: task 0 on node 0" in cluster.run(name).stdout

    tasks = cluster.run_json("tasks", "bands")["tasks"]
    assert [(task["node"], task["host"]) for task in tasks] == [(0, "localhost"), (0, "localhost"), (1, "localhost")]
    for task, row in zip(tasks, cluster.run("tasks", "bands").stdout.splitlines()[1:], strict=True):
        assert f"FLOE_TASK_INDEX={task['index']}\0" in Path(f"/proc/{task['pid']}/environ").read_text()
        assert str(task["pid"]) in row.split()

    os.kill(tasks[2]["pid"], signal.SIGSTOP)
    wait_until(lambda: cluster.get_job("bands")["steps_per_second"] < 1, "the rate of the stuck job falls")
    assert "no job named 'other'" in cluster.run("tasks", "other", exit_code=1).stderr


def test_logs_follow_prints_output_until_the_job_ends(cluster, tmp_path):
    cluster.create(1, checkpoint_interval="off")
    script = f"echo first; until [ -e {tmp_path}/continue ]; do sleep 0.05; done; echo second"
    cluster.run("run", "--name", "script", "--tasks", 1, "--background", "--", "sh", "-c", script)
    follower = cluster.start("logs", "--follow", "script")
    assert follower.stdout.readline() == "first\n"
    (tmp_path / "continue").touch()
    assert (follower.stdout.read(), follower.wait(30)) == ("second\n", 0)


def test_a_cancelled_job_says_so(cluster):
    cluster.create(1, checkpoint_interval="off")
    cluster.run("run", "--name", "sleeper", "--tasks", 1, "--background", "--", "sleep", 600)
    assert cluster.run("cancel", "sleeper").stdout == "job sleeper was cancelled at step 0\n"
    assert "job sleeper was cancelled" in cluster.run("wait", "sleeper", exit_code=1).stderr
    assert "job sleeper was cancelled" in cluster.run("status").stdout
    job = cluster.get_job("sleeper")
    assert (job["state"], job["cancelled"]) == ("failed", True)
    assert cluster.run_json("tasks", "sleeper")["tasks"][0]["pid"] is None
