"""A job that runs only on laptops, whose home is a mains node with no task."""

import pytest

from harness import wait_until

LAPTOPS = (5, 6)
STEP = """
    print("step", task.step_index, "task", task.index, flush=True)
"""


def find_standby_home(cluster):
    """Returns the node whose log shows that the job has a standby, or None."""
    for node in range(LAPTOPS[0]):
        if "is the standby of job job" in (cluster.get_node_directory(node) / "log").read_text():
            return node
    return None


@pytest.mark.parametrize("has_alarm", [False, True], ids=["running", "alarm"])
def test_job_on_laptops_survives_the_death_of_its_home(cluster, jobs, has_alarm):
    cluster.create(LAPTOPS[0], node_timeout="3s", checkpoint_interval="off")
    cluster.run("up", "--node", "5-6", "--battery")
    jobs.start_job("job", "--tasks=2", "--on=5-6", step=STEP)
    wait_until(lambda: find_standby_home(cluster) is not None, "the job has a standby")
    cluster.kill_nodes(find_standby_home(cluster))
    if has_alarm:
        report = cluster.run_json("freeze", "--alarm", "--deadline=60s")
        assert (report["result"], report["interrupted_jobs"]) == ("completed", [])
        cluster.run("thaw")
    jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    cluster.run("wait", "job")
    lines = cluster.run("logs", "job").stdout.splitlines()
    for task in range(2):
        step_indexes = [int(line.split()[1]) for line in lines if line.endswith(f"task {task}")]
        assert step_indexes == list(range(max(len(step_indexes), 5)))
    assert cluster.get_status()["generation"] == 1


@pytest.mark.xfail(reason="L552: until the next cut, only the home has a job's end", raises=AssertionError, strict=True)
def test_freeze_survives_the_death_of_the_home_of_a_finished_job(cluster, jobs):
    cluster.create(LAPTOPS[0], node_timeout="3s", checkpoint_interval="off")
    cluster.run("up", "--node", "5-6", "--battery")
    jobs.start_job("job", "--tasks=2", "--on=5-6", step=STEP)
    wait_until(lambda: find_standby_home(cluster) is not None, "the job has a standby")
    jobs.create_files("job.done")
    cluster.run("wait", "job")
    cluster.kill_nodes(find_standby_home(cluster))
    assert cluster.run_json("freeze", "--alarm", "--deadline=10s", exit_code=None)["result"] == "completed"
