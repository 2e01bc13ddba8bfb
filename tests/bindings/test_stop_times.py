"""A job that the status calls safe stops in time for a freeze."""

from harness import wait_until

# One endless step. Task 0 spends nearly all of it waiting for task 1 in the allreduce.
UNBALANCED_MODEL = """
import time
import floe

row_index = 0

def run_step(task):
    global row_index
    print("running", flush=True)
    while True:
        while row_index < (100 if task.index == 1 else 1):
            if task.should_yield():
                return floe.Step.YIELD
            time.sleep(0.005 * task.index)
            row_index += 1
        task.allreduce(1.0)
        row_index = 0

floe.connect().run_task(run_step)
"""
# Its start blocks while the file sys.argv[1] exists.
SLOW_START_MODEL = """
import os, sys, time
import floe

client = floe.connect()
if os.path.exists(sys.argv[1]):
    print("blocked", flush=True)
while os.path.exists(sys.argv[1]):
    time.sleep(0.01)
client.run_task(lambda task: time.sleep(0.01) or floe.Step.NEXT)
"""
GZIP_MODEL = """
import gzip, os, sys, time
import floe

with gzip.open(f"{sys.argv[1]}/{os.environ['FLOE_TASK_INDEX']}.gz", "at") as records:
    floe.connect().run_task(lambda task: print(task.step_index, file=records) or time.sleep(0.01) or floe.Step.NEXT)
"""


def start_model(installation, cluster, *arguments):
    cluster.create(3, checkpoint_interval="off")
    options = ["--name=job", "--tasks=2", "--on=1,2", "--background"]
    installation.run_job(cluster.directory, *options, "--", installation.python, "-c", *arguments)


def wait_for_lines(cluster, line):
    wait_until(lambda: cluster.run("logs", "job").stdout.count(line) >= 2, f"both tasks print {line}")


def test_freeze_stops_a_polling_step_whose_tasks_wait_in_a_collective(installation, cluster):
    start_model(installation, cluster, UNBALANCED_MODEL)
    wait_for_lines(cluster, "running")
    for _ in range(3):
        assert cluster.run_json("freeze", "--deadline", "30s")["interrupted_jobs"] == []
        cluster.run("thaw")


def test_freeze_during_the_start_of_a_restored_job_does_not_interrupt_it(installation, cluster, tmp_path):
    start_model(installation, cluster, SLOW_START_MODEL, tmp_path / "block")
    cluster.wait_for_step("job", 2)
    cluster.run("checkpoint")
    (tmp_path / "block").touch()
    cluster.run("restore")
    wait_for_lines(cluster, "blocked")
    assert cluster.run_json("freeze", "--deadline", "30s")["interrupted_jobs"] == []
    (tmp_path / "block").unlink()
    cluster.run("restore")
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 5)


def test_prediction_includes_an_exit_that_no_freeze_has_measured(installation, cluster, tmp_path):
    start_model(installation, cluster, GZIP_MODEL, tmp_path)
    cluster.wait_for_step("job", 2)
    cluster.run("checkpoint")
    assert cluster.get_status()["predicted_freeze_seconds"] >= 60
    cluster.run("freeze")
    cluster.run("thaw")
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 5)
    assert cluster.get_status()["predicted_freeze_seconds"] < 60
