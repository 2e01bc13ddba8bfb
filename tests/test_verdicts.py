"""`floe status` and `floe detach` call nothing safe that is not."""

import pytest

from harness.membership import list_nodes
from harness.processes import wait_until
from harness.ups import NutServer
from harness.workload import run_workload, start_workload_job


def get_rebuild_progress(cluster):
    return cluster.get_status()["rebuild_progress"]


def drop_two_holders(cluster, **options):
    """Nodes 6 and 7 crash and are dropped. Slow disks keep their rebuild from ending."""
    cluster.create(8, checkpoint_interval="off", node_timeout="5s", **options)
    run_workload(cluster, 0, "fill", size="64MiB")
    cluster.run("checkpoint")
    set_disk_rates(cluster, "200kB/s")
    cluster.kill_nodes(6, 7)
    wait_until(lambda: "dropped nodes 6, 7" in cluster.format_logs(1000), "the nodes are dropped")


def set_disk_rates(cluster, rate):
    for node in range(6):
        cluster.set_rates(node, disk_rate=rate)


def test_dropped_nodes_are_detached_only_after_the_rebuild(cluster):
    drop_two_holders(cluster)
    report = cluster.run_json("detach", "6-7", "--deadline", "2s", exit_code=1)
    assert [node["result"] for node in report["nodes"]] == ["failed"] * 2
    assert "its disk is needed" in report["nodes"][0]["reason"]
    assert list_nodes(cluster, "detached") == []

    set_disk_rates(cluster, "100MB/s")
    cluster.run("detach", "6-7")
    assert list_nodes(cluster, "detached") == [6, 7]
    cluster.cut_power()
    cluster.wipe_disks(4, 5, 6, 7)
    cluster.power_on()
    run_workload(cluster, 0, "verify")


def test_status_follows_the_rebuild_of_dropped_nodes(cluster):
    with NutServer() as ups:
        drop_two_holders(cluster, ups=ups.url, deadline="1h")
        text = cluster.run("status").stdout
        assert text.startswith("UNPROTECTED: cut 1 survives the loss of 0 more disks")
        assert "dropped, but the disk is needed until the rebuild ends: node 6-7\n" in text
        status = cluster.get_status()
        assert (status["protected"], status["redundancy"]) == (False, 0)
        assert [(node["state"], node["dropped"]) for node in status["nodes"][5:7]] == [
            ("active", False),
            ("unreachable", True),
        ]
        assert 0 < wait_until(lambda: get_rebuild_progress(cluster), "the rebuild advances") < 1

        set_disk_rates(cluster, "100MB/s")
        wait_until(lambda: cluster.get_status()["protected"], "the rebuild ends")
        assert (cluster.get_status()["redundancy"], get_rebuild_progress(cluster)) == (2, None)
        assert "\ndropped: node 6-7\n" in cluster.run("status").stdout


def test_power_on_uses_the_disks_of_dropped_nodes(cluster):
    drop_two_holders(cluster)
    cluster.run("detach", 7, "--deadline", "1s", exit_code=None)
    cluster.run("down")
    cluster.wipe_disks(4, 5)
    for node in range(6):
        path = cluster.get_node_directory(node) / "node.toml"
        path.write_text(path.read_text().replace("200kB/s", "100MB/s"))
    cluster.power_on()
    run_workload(cluster, 0, "verify")


def test_freeze_that_interrupts_a_job_is_not_safe(cluster):
    cluster.create(3)
    start_workload_job(cluster, "slow", 3, "dirty", size="1MiB", steps=2, rate=100)  # It never ends a step.
    wait_until(lambda: cluster.get_status()["dirty_bytes"] > 0, "the job is in its step")
    assert cluster.run_json("freeze", "--deadline", "10s")["interrupted_jobs"] == ["slow"]
    verdict = cluster.run("status").stdout.splitlines()[0]
    assert verdict.startswith("UNPROTECTED") and "job slow interrupted" in verdict
    assert not cluster.get_status()["protected"]
    cluster.run("thaw")
    assert "leave job slow interrupted" in cluster.run("status").stdout

    cluster.run("restore")
    cluster.run("freeze")
    assert cluster.run("status").stdout.startswith("SAFE")  # The job has nothing more to lose.


def test_step_that_outlasts_the_wait_of_a_freeze_is_not_protected(cluster):
    cluster.create(3, deadline="20s", checkpoint_interval="off")
    start_workload_job(cluster, "slow", 3, "dirty", size="12KiB", steps=2, step_seconds=600)

    def get_freeze_risk():
        reason = cluster.get_status()["unprotected_reason"]
        return reason if reason.startswith(("a freeze could", "a freeze would")) else None

    # The expected wait grows with the running step. A freeze waits for at most four fifths of the deadline.
    assert "the end of a job's step" in wait_until(get_freeze_risk, "the step is too long")


def test_freeze_whose_disks_were_wiped_is_not_safe(cluster):
    cluster.create(8)
    run_workload(cluster, 0, "fill", size="8MiB")
    cluster.run("freeze")
    cluster.kill_nodes(5, 6, 7)
    text = cluster.run("status").stdout
    assert text.startswith("SAFE") and "may be unreadable without the nodes that do not answer" in text
    cluster.wipe_disks(5, 6, 7)
    cluster.run("up", "--node", "5-7")
    assert cluster.run("status").stdout.startswith("UNPROTECTED: more disks are lost")
    assert cluster.run_json("freeze", exit_code=3)["redundancy"] == 0


@pytest.mark.parametrize("is_frozen", [False, True])
def test_nodes_that_are_not_powered_on_are_not_active(cluster, is_frozen):
    cluster.create(6)
    cluster.run("down", *([] if is_frozen else ["--force"]))
    for node in (0, 1):
        cluster.start("node", "--config", cluster.get_node_directory(node) / "node.toml")
    wait_until(lambda: cluster.run("status", exit_code=None).returncode == 0, "a node answers")
    assert set(list_nodes(cluster, "unreachable")) >= {2, 3, 4, 5}
    wait_until(lambda: list_nodes(cluster, "active") == [0, 1], "both nodes answer")
    assert cluster.run("status").stdout.startswith("UNKNOWN")
    assert not cluster.get_status()["protected"]
