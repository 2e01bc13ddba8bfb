"""What Floe reports of tasks that cannot stop, or that fail while they are stopped."""

import pytest

from harness import wait_until

# One step, which polls until the file sys.argv[1] exists. Then the process blocks inside the step, or after it.
BLOCKING_MODEL = """
import os, sys, time
import floe

def run_step(task):
    while task.step_index > 0 and not os.path.exists(sys.argv[1]):
        if task.should_yield():
            return floe.Step.YIELD
        time.sleep(0.005)
    if task.step_index > 0 and sys.argv[2] == "in_step":
        time.sleep(1000)
    return floe.Step.DONE if task.step_index > 0 else floe.Step.NEXT

floe.connect().run_task(run_step)
time.sleep(1000)
"""
FAILING_CALLBACK_MODEL = """
import time
import floe

def handle_cut(task):
    raise RuntimeError("the callback raised")

client = floe.connect()
client.set_cut_callback(handle_cut)
client.run_task(lambda task: time.sleep(0.01) or floe.Step.NEXT)
"""


def start_model(installation, cluster, *arguments):
    cluster.create(4, checkpoint_interval="off")
    options = ["--name=job", "--tasks=1", "--on=3", "--background"]
    installation.run_job(cluster.directory, *options, "--", installation.python, "-c", *arguments)
    cluster.wait_for_step("job", 1)


@pytest.mark.parametrize("blocking_point", ["in_step", "after_last_step"])
def test_prediction_includes_the_time_for_which_a_job_could_not_stop(installation, cluster, tmp_path, blocking_point):
    start_model(installation, cluster, BLOCKING_MODEL, tmp_path / "block", blocking_point)
    cluster.run("checkpoint")
    initial_seconds = cluster.get_status()["predicted_freeze_seconds"]
    (tmp_path / "block").touch()
    wait_until(lambda: cluster.get_status()["predicted_freeze_seconds"] > initial_seconds + 5, "the prediction grows")


def test_exception_of_a_cut_callback_fails_a_job_that_moves(installation, cluster):
    start_model(installation, cluster, FAILING_CALLBACK_MODEL)
    cluster.run("detach", 3)
    wait_until(lambda: cluster.get_job("job")["state"] == "failed", "the job fails")
    assert "failed in its cut callback" in cluster.get_job("job")["reason"]
