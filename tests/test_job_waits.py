"""The status says why a running job makes no progress."""

from harness.processes import wait_until
from harness.workload import start_workload_job


def wait_for_cause(cluster, cause):
    waits = []

    def has_cause():
        waits.append(cluster.get_job("job")["waiting"])
        return waits[-1] is not None and waits[-1]["cause"] == cause

    wait_until(has_cause, f"the job waits with cause {cause}")
    return waits[-1]


def test_status_names_the_silent_host_of_a_waiting_job(cluster):
    cluster.create(5, checkpoint_interval="off")
    start_workload_job(cluster, "job", 2, "dirty", "--on=3,4", size="1MiB", steps=10**9, count=10, step_seconds=0.01)
    cluster.wait_for_step("job", 3)
    assert cluster.get_job("job")["waiting"] is None
    cluster.pause_nodes(4)
    assert wait_for_cause(cluster, "silent_nodes")["nodes"] == [4]
    assert "node 4 does not answer" in cluster.run("status").stdout.partition("job job is waiting")[2]
    cluster.resume_nodes(4)
    wait_until(lambda: cluster.get_job("job")["waiting"] is None, "the job no longer waits")


def test_status_shows_the_progress_of_a_reload(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_workload_job(cluster, "job", 1, "dirty", "--on=1", size="24MiB", steps=10**9, count=6144)
    cluster.wait_for_step("job", 2)
    cluster.run("checkpoint")
    cluster.run("restore", "--paused")
    for node in range(3):
        cluster.set_rates(node, disk_rate="1MB/s")
    cluster.run("resume", "job")
    first_wait = wait_for_cause(cluster, "reload")
    assert 1 in first_wait["nodes"] and 0 <= first_wait["progress"] < 1
    assert "% are in memory" in first_wait["reason"]
    wait_until(lambda: wait_for_cause(cluster, "reload")["progress"] > first_wait["progress"], "the reload advances")
