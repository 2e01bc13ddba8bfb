"""The saves of an MPI job count in the dirty bound, the prediction and the verdict."""

import pytest

from harness import wait_until

MIB = 1 << 20


def sum_dirty_limits(cluster):
    return sum(node["dirty_limit_bytes"] for node in cluster.get_status()["nodes"])


@pytest.mark.parametrize(
    "options, size, message",
    [
        ({"disk_size": "64MiB"}, "32MiB", "does not fit the disks"),
        ({"disk_rate": "2MB/s", "deadline": "20s"}, "64MiB", "does not fit the deadline: the disks store"),
        ({"memory": "16MiB"}, "64MiB", "does not fit the memory: node 0 would save 21.3MiB"),
        ({}, "40TiB", "exceeds the space"),
    ],
)
def test_job_that_cannot_fit_is_refused(cluster, options, size, message):
    cluster.create(3, **options)
    command = ["mpirun", "--name=model", "--ranks=3", f"--state-size={size}", "--background", "--", "true"]
    assert message in cluster.run(*command, exit_code=1).stderr
    status = cluster.get_status()
    assert status["jobs"] == status["regions"] == []


def test_declared_size_counts_in_the_bound_and_the_prediction(cluster, ring):
    cluster.create(3, disk_rate="4MB/s", deadline="60s", checkpoint_interval="off")
    wait_until(lambda: sum_dirty_limits(cluster) > 64 * MIB, "the nodes have their credit")  # 36% of 60 s at 4 MB/s
    ring.start(rank_count=3, rank_bytes=16 * MIB)
    wait_until(lambda: sum_dirty_limits(cluster) < 48 * MIB, "the credit leaves room for the save")
    assert cluster.get_status()["predicted_freeze_seconds"] > 48 * MIB / 4e6
    command = ["mpirun", "--name=second", "--ranks=3", "--state-size=48MiB", "--background", "--", "true"]
    assert "other MPI jobs need 48.0MiB" in cluster.run(*command, exit_code=1).stderr


def test_verdict_follows_the_saves_and_the_time_to_reach_one(cluster, ring):
    def get_reason():
        return cluster.get_status()["unprotected_reason"]

    cluster.create(3, deadline="12s", checkpoint_interval="off")
    ring.start(rank_count=2, rank_bytes=4096)
    ring.wait_for_progress()
    wait_until(lambda: "job ring has not saved yet" in get_reason(), "the status names the job")
    cluster.run("checkpoint")
    wait_until(lambda: get_reason() == "no UPS is configured", "the job is no risk")
    ring.set_file("hold")
    wait_until(lambda: "a freeze could not wait" in get_reason() or "longer than" in get_reason(), "a step is too long")
