"""A job command that has exited with 0 stays in effect."""

import time

import pytest

from harness import wait_until

BLOCKING_STEP = "if task.step_index == 1: wait_for_file('continue')"


@pytest.fixture
def writer(cluster, jobs, request):
    """A job that makes the loss of node 4 need a rollback. Its parameter is the checkpoint interval."""
    cluster.create(5, node_timeout="5s", checkpoint_interval=getattr(request, "param", "5m"))
    jobs.start_job("writer", "--tasks=1", "--on=4", setup="data = client.open_array('data', 1)", step="data[0] += 1")


def wait_for_failure_decision(cluster):
    """Returns the status once the space has been rolled back, or the leader has declined to do so."""

    def get_decided_status():
        status = cluster.run_json("status", exit_code=None)
        is_rolled_back = status.get("generation", 1) > 1 and status["state"] == "running"
        return status if is_rolled_back or "no automatic rollback" in status.get("reason", "") else None

    return wait_until(get_decided_status, "the leader decides on a rollback")


@pytest.mark.parametrize("command, expected_state", [("pause", "paused"), ("resume", "running"), ("cancel", "failed")])
def test_command_survives_a_rollback_but_not_a_restore(cluster, jobs, writer, command, expected_state):
    jobs.start_job("model", "--tasks=1", "--on=3")
    if command == "resume":
        cluster.run("pause", "model")
    cut = cluster.run_json("checkpoint")["cut"]
    cluster.run(command, "model")
    cluster.kill_nodes(4)
    assert wait_for_failure_decision(cluster)["state"] == "running"
    assert cluster.run_json("logs", "model")["state"] == expected_state
    cluster.run("restore", "--cut", cut, "--yes")
    assert cluster.run_json("logs", "model")["state"] == ("paused" if command == "resume" else "running")


def test_accepted_program_survives_a_rollback(cluster, jobs, writer):
    jobs.create_files("library")
    jobs.start_job("model", "--tasks=1", "--on=3", "--program-file=library")
    cluster.run("pause", "model")
    cluster.run("checkpoint")
    (jobs.directory / "library").write_text("version 2")
    cluster.run("resume", "--accept-program", "model")
    cluster.kill_nodes(4)
    wait_for_failure_decision(cluster)
    jobs.create_files("model.done")
    cluster.run("wait", "model", timeout=30)


def test_rollback_removes_no_accepted_job(cluster, jobs, writer):
    cluster.kill_nodes(4)
    cluster.run("run", "--name=c", "--tasks=1", "--on=0", "--background", "--", "sleep", 1000)  # Its home is node 0.
    wait_for_failure_decision(cluster)
    assert cluster.run_json("logs", "c")["state"] == "running"


@pytest.mark.parametrize("writer", ["off"], indirect=True)
def test_rollback_reruns_no_finished_job(cluster, jobs, writer):
    jobs.start_job("report", "--tasks=1", "--on=3")
    cluster.run("checkpoint")
    jobs.create_files("report.done")
    cluster.run("wait", "report")
    cluster.kill_nodes(4)
    assert "job report finished after the last cut" in wait_for_failure_decision(cluster)["reason"]


def test_rollback_reruns_no_failed_job(cluster, jobs, writer):
    jobs.start_job("model", "--tasks=1", "--on=3", setup="import os", step="assert not os.path.exists('fail')")
    cluster.run("checkpoint")
    jobs.create_files("fail")
    reason = cluster.run_json("wait", "model", exit_code=1)["reason"]
    (jobs.directory / "fail").unlink()
    cluster.kill_nodes(4)
    assert wait_for_failure_decision(cluster)["state"] == "running"
    job = cluster.run_json("logs", "model")
    assert (job["state"], job["reason"]) == ("failed", reason)


def test_rollback_interrupts_no_running_job(cluster, jobs, writer):
    jobs.start_job("long", "--tasks=1", "--on=3", step=BLOCKING_STEP)
    assert cluster.run_json("freeze", "--deadline=10s", exit_code=None)["interrupted_jobs"] == ["long"]
    cluster.run("thaw")
    cluster.kill_nodes(4)
    assert "inside a step of job long" in wait_for_failure_decision(cluster)["reason"]


def test_resume_withdraws_a_pending_pause(cluster, jobs):
    cluster.create(3)
    jobs.start_job("model", "--tasks=2", step=BLOCKING_STEP)
    pause = cluster.start("pause", "model")
    time.sleep(1)  # A pending pause is not observable.
    pause.kill()
    pause.wait()
    cluster.run("resume", "model")
    jobs.create_files("continue")
    wait_until(lambda: (job := cluster.get_job("model"))["step_index"] > 5 or job["state"] != "running", "step 1 ends")
    assert jobs.get_states() == {"model": "running"}


def test_wait_follows_its_job_through_a_frozen_detach(cluster, jobs):
    cluster.create(5, network_rate="50MB/s")
    names = [f"job{index}" for index in range(6)]
    for name in names:
        jobs.start_job(name, "--tasks=1", "--on=0", setup="print(('x' * 999 + '\\n') * 4000)")
    waits = [cluster.start("wait", name) for name in names]
    cluster.run("freeze")
    time.sleep(11)  # Longer than kAdoptionTimeout.
    cluster.run("detach", "3,4")
    jobs.create_files(*(f"{name}.done" for name in names))
    cluster.run("thaw")
    assert [wait.wait(60) for wait in waits] == [0] * len(names)
