"""What the commands say about jobs that have ended, about their output and about their regions."""

import os
import signal
import subprocess

import pytest

from harness import get_program
from harness.groups import list_processes


@pytest.mark.parametrize("redirection", [">&-", ">/dev/full"])
def test_command_that_cannot_write_its_stdout_fails(shared_cluster, tmp_path, redirection):
    name = f"stdout{len(redirection)}"
    (tmp_path / "data").write_bytes(b"data")
    shared_cluster.run("import", name, tmp_path / "data")
    shared_cluster.run("run", f"--name={name}", "--tasks=1", "--", "echo", "result")
    shared_cluster.run("run", f"--name={name}-long", "--tasks=1", "--background", "--", "sh", "-c", "echo; sleep 999")
    for command in [
        ["run", f"--name={name}-again", "--tasks=1", "--", "echo", "result"], ["logs", name], ["wait", name],
        ["logs", "--follow", f"{name}-long"], ["--json", "status"], ["status"], ["top"], ["cuts"], ["tasks", name],
        ["export", name, "/dev/stdout"], ["--version"],
    ]:
        floe = [get_program("floe"), "--cluster", shared_cluster.directory]
        assert subprocess.run(["sh", "-c", f'"$@" {redirection}', "-", *floe, *command], timeout=100).returncode == 1
    shared_cluster.run("cancel", f"{name}-long")


def test_late_output_of_a_child_arrives(shared_cluster):
    script = "exec > >(sleep 2; cat); echo result"
    assert shared_cluster.run("run", "--name=late", "--tasks=1", "--", "bash", "-c", script).stdout == "result\n"


def test_killed_child_that_held_the_output_is_reported(shared_cluster):
    command = ["bash", "-c", "exec > >(sleep 1000; cat); echo result"]
    report = shared_cluster.run_json("run", "--name=killed-filter", "--tasks=1", "--", *command, exit_code=1)
    assert (report["state"], report["output_incomplete"]) == ("done", True)
    assert "a child of task 0 outlived it" in shared_cluster.run("logs", "killed-filter").stderr


def test_commands_for_a_crashed_job_continue_the_other_jobs(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    for name in ["bystander", "model", "idle"]:
        jobs.start_job(name, "--tasks=1")
    cluster.run("pause", "idle")
    cluster.run("checkpoint")
    os.kill(list_processes(cluster, "model")[0][1], signal.SIGKILL)
    for line in cluster.run("wait", "model", exit_code=1).stderr.splitlines():
        if line.startswith("  floe "):
            cluster.run(*line.split()[1:])
    assert jobs.get_states() == {"bystander": "running", "model": "running", "idle": "paused"}


def test_removed_job_stays_removed_and_its_region_is_named(cluster, jobs):
    cluster.create(3)
    jobs.start_job("job", "--tasks=1", setup='client.open_array("field", 1000)')

    def get_former_user():
        return cluster.get_status()["regions"][0]["left_by"]

    assert "floe cancel job" in cluster.run("remove", "job", exit_code=1).stderr
    assert get_former_user() is None
    os.kill(list_processes(cluster, "job")[0][1], signal.SIGKILL)
    cluster.run("wait", "job", exit_code=1)
    assert get_former_user() == "failed job job"
    assert "left by failed job job" in cluster.run("status").stdout
    cluster.run("checkpoint")
    cluster.run("remove", "job")
    assert jobs.get_states() == {}
    cluster.run("down")
    cluster.power_on()
    assert jobs.get_states() == {} and get_former_user() == "a job that was removed or replaced"
    for command in ["wait", "logs", "tasks", "cancel", "remove"]:
        assert "no job named" in cluster.run(command, "job", exit_code=1).stderr
    cluster.run("run", "--name=job", "--tasks=1", "--", "true")
    assert jobs.get_states() == {"job": "done"}


def test_job_is_told_once_that_its_region_has_the_data_of_an_ended_job(cluster, jobs):
    cluster.create(2)

    def count_notices(name):
        jobs.start_job(name, "--tasks=4", setup='client.open_array("field", 1000)')
        return cluster.run("logs", name).stderr.count("has the data of an earlier job")

    assert count_notices("first") == count_notices("concurrent") == 0
    jobs.create_files("first.done", "concurrent.done")
    cluster.run("wait", "first")
    cluster.run("wait", "concurrent")
    assert count_notices("second") == 1
