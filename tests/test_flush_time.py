"""What the dirty limits must count, so that an alarm's freeze is in time."""

import time

import pytest

from harness.processes import wait_until
from harness.workload import make_workload_command, run_workload, start_workload_job


@pytest.mark.parametrize("key", ["disk_rate", "network_rate"])
def test_a_reloaded_rate_lowers_the_dirty_limits(cluster, key):
    cluster.create(3, disk_rate="30MB/s", deadline="10s", checkpoint_interval="off")
    cluster.run("checkpoint")
    for node in range(3):
        cluster.set_rates(node, **{key: "1MB/s"})
    wait_until(
        lambda: sum(node["dirty_limit_bytes"] for node in cluster.get_status()["nodes"]) < 10_000_000,
        "the limits have fallen",
    )


def test_a_raised_network_rate_raises_the_dirty_limits(cluster):
    cluster.create(4, network_rate="1MB/s", deadline="10s", checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="6MiB")
    cluster.run("checkpoint")
    for node in range(4):
        cluster.set_rates(node, network_rate="30MB/s")
    wait_until(
        lambda: sum(node["dirty_limit_bytes"] for node in cluster.get_status()["nodes"]) > 30_000_000,
        "the limits have risen",
        timeout=20,
    )


def test_an_alarm_just_after_a_move_does_not_interrupt_the_job(cluster):
    cluster.create(8, disk_rate="4MB/s", network_rate="10MB/s", deadline="20s")
    start_workload_job(cluster, "job", 2, "dirty", size="100MiB", count=12800, steps=10**6, step_seconds="0.2")
    cluster.wait_for_step("job", 20)
    hosts = [str(node["id"]) for node in cluster.get_status()["nodes"] if node["task_count"]]
    cluster.start("detach", ",".join(hosts))
    wait_until(
        lambda: any(node["task_count"] and str(node["id"]) not in hosts for node in cluster.get_status()["nodes"]),
        "a task has moved",
    )
    time.sleep(0.5)
    cluster.run("freeze", "--alarm")
    cluster.cut_power()
    cluster.power_on()
    assert cluster.get_job("job")["state"] == "running"


def test_spooled_output_does_not_delay_a_freeze_during_a_detach(cluster, tmp_path):
    cluster.create(4, deadline="8s", network_rate="6MB/s", checkpoint_interval="off")
    script = '(until [ -e "$0/start" ]; do sleep 0.1; done; seq 10000000; touch "$0/end") & exec "$@"'
    task = make_workload_command("dirty", size="4KiB", count=1, steps=10**6, step_seconds="0.1")
    reader = cluster.start("run", "--name=ocean", "--tasks=1", "--on=1", "--", "sh", "-c", script, tmp_path, *task)
    wait_until(lambda: cluster.get_status()["jobs"], "the job exists")
    cluster.wait_for_step("ocean", 5)
    reader.kill()
    reader.wait()
    (tmp_path / "start").touch()
    wait_until((tmp_path / "end").exists, "the task has printed 79 MB")
    cluster.start("detach", 3)  # The job's home.
    time.sleep(1.5)
    assert cluster.run_json("freeze", "--alarm", exit_code=None)["result"] == "completed"
