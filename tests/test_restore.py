"""`floe restore` discards the live space only for a cut that it can restore, and its choice of cut lasts."""

import os
import pty
import subprocess

import pytest
from test_disk_faults import corrupt_pages

from harness.processes import get_program, make_environment, wait_until
from harness.workload import run_workload, start_workload, start_workload_job


def save_cut_and_write(cluster, node_count, **options):
    """Leaves the counter at 10 in cut 1, and at 15 in the memory of node 0."""
    cluster.create(node_count, checkpoint_interval="off", **options)
    run_workload(cluster, 0, "fill", region="data", size="8MiB")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    cluster.run("checkpoint")
    run_workload(cluster, 0, "increment", count=5)


def read_counter(cluster):
    return run_workload(cluster, 0, "read-counter")["value"]


def assert_refused(cluster, *options, message):
    error = cluster.run("restore", *options, exit_code=1).stderr
    assert cluster.get_status()["generation"] == 1
    assert message in error and "nothing was discarded" in error


def run_on_terminal(cluster, *arguments, answer):
    """Returns the exit code and the terminal's output."""
    controller, terminal = pty.openpty()
    try:
        os.write(controller, answer)
        command = [get_program("floe"), "--cluster", cluster.directory, *arguments]
        result = subprocess.run(
            command, stdin=terminal, stdout=terminal, stderr=terminal, env=make_environment(None), timeout=120
        )
        # The terminal delivers its output asynchronously, but in order.
        os.write(terminal, b"\0")
        output = b""
        while not output.endswith(b"\0"):
            output += os.read(controller, 65536)
        return result.returncode, output[:-1].decode()
    finally:
        os.close(controller)
        os.close(terminal)


def test_restore_without_too_many_disks_is_refused(cluster):
    save_cut_and_write(cluster, 8)
    writer = start_workload(cluster, 7, "increment", region="other", size="4KiB")
    writer.wait_for_count(1000)
    assert_refused(cluster, "--without", "5-7", message="the disks of nodes 5, 6, 7")
    writer.wait_for_count(writer.get_count() + 1000)
    writer.stop()
    assert read_counter(cluster) == 15

    cluster.run("restore", "--without", "6-7")
    assert read_counter(cluster) == 10


def test_restore_of_corrupt_pages_is_refused(cluster):
    save_cut_and_write(cluster, 4)
    for path in cluster.directory.glob("node*/disk/**/fragments-*.data"):
        corrupt_pages(path)
    assert_refused(cluster, message="cut 1 cannot be restored")
    assert read_counter(cluster) == 15


def test_restore_does_not_wait_for_more_than_two_silent_nodes(cluster):
    save_cut_and_write(cluster, 8, node_timeout="10m")
    cluster.pause_nodes(5, 6, 7)
    assert_refused(cluster, message="nodes 5, 6, 7 do not answer")
    assert_refused(cluster, "--without", "7", message="cut 1 cannot be restored")
    cluster.resume_nodes(5, 6, 7)
    assert read_counter(cluster) == 15


@pytest.mark.parametrize("is_wiped", [False, True])
def test_restarted_nodes_count_only_with_their_disks(cluster, is_wiped):
    save_cut_and_write(cluster, 8)
    for node in (5, 6, 7):
        run_workload(cluster, node, "increment", region=f"region{node}", size="4KiB", count=1)
    cluster.kill_nodes(5, 6, 7)
    if is_wiped:
        cluster.wipe_disks(5, 6, 7)
    cluster.run("up", "--node", "5-7", exit_code=None)
    if is_wiped:
        assert_refused(cluster, message="the disks of nodes 5, 6, 7")
    else:
        cluster.run("restore")
        assert read_counter(cluster) == 10


def test_no_automatic_rollback_to_an_unreadable_cut(cluster):
    cluster.create(6, checkpoint_interval="off", node_timeout="5s")
    run_workload(cluster, 0, "fill", region="data", size="8MiB")
    cluster.run("down")
    for path in cluster.directory.glob("node[34]/disk/**/fragments-*"):
        path.unlink()
    for node in (3, 4):  # The repair of their fragments must outlast the test.
        path = cluster.get_node_directory(node) / "node.toml"
        path.write_text('disk_rate = "20kB/s"\n' + path.read_text())
    cluster.power_on()
    start_workload_job(cluster, "job", 6, "dirty", size="24KiB", steps=10**6, count=1, step_seconds=0.01)
    cluster.wait_for_step("job", 5)
    cluster.run("checkpoint")
    cluster.pause_nodes(5)
    wait_until(lambda: "cannot be restored" in cluster.get_status()["reason"], "the cut is found unreadable")
    assert cluster.get_status()["state"] == "degraded"

    cluster.resume_nodes(5)
    wait_until(lambda: cluster.get_status()["state"] == "running", "the cluster runs")
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 5)
    assert cluster.get_status()["generation"] == 2  # That of the power-on.


def test_restore_asks_on_a_terminal(cluster):
    save_cut_and_write(cluster, 3)
    start_workload_job(cluster, "job", 1, "dirty", region="job", size="4KiB", steps=3, count=1)
    cluster.run("wait", "job")
    cluster.run("checkpoint")
    for answer in (b"\n", b"no\n", b"\x04"):
        exit_code, output = run_on_terminal(cluster, "restore", "--cut", "1", answer=answer)
        assert (exit_code, read_counter(cluster)) == (1, 15)
        assert "is not in the cut" in output and "job job is done" in output and "later cut 2" in output

    assert run_on_terminal(cluster, "restore", "--cut", "1", answer=b" Y \n")[0] == 0
    assert read_counter(cluster) == 10
    assert run_on_terminal(cluster, "restore", "--cut", "2", "--yes", answer=b"")[0] == 0
    assert read_counter(cluster) == 15


def test_checkpoint_during_the_question_does_not_replace_the_confirmed_cut(cluster):
    save_cut_and_write(cluster, 3)
    controller, terminal = pty.openpty()
    command = [get_program("floe"), "--cluster", cluster.directory, "restore"]
    with subprocess.Popen(command, stdin=terminal, stderr=terminal) as process, open(controller, "r+b", 0) as screen:
        os.close(terminal)
        output = b""
        while b"[y/N]" not in output:
            output += screen.read(4096)
        assert b"Restoring cut 1" in output
        cluster.run("checkpoint")
        screen.write(b"y\n")
        assert process.wait() == 0
    assert read_counter(cluster) == 10


def test_power_cut_does_not_undo_the_restore_of_an_older_cut(cluster):
    save_cut_and_write(cluster, 3)
    cluster.run("checkpoint")
    cluster.run("restore", "--cut", 1)
    for _ in range(2):
        cluster.cut_power()
        assert cluster.power_on()["last_cut"] == 1
        assert read_counter(cluster) == 10
    assert cluster.run_json("restore")["cut"] == cluster.run_json("verify")["cut"] == 1
    assert cluster.run("cuts").stdout.count("abandoned") == 1

    cluster.run("restore", "--cut", 2)
    cluster.cut_power()
    cluster.power_on()
    assert read_counter(cluster) == 15


def test_failed_restore_of_an_older_cut_does_not_abandon_the_last(cluster):
    save_cut_and_write(cluster, 6)
    cut = cluster.run_json("down")["cut"]
    disks = [cluster.get_disk_directory(node) for node in (3, 4, 5)]
    for disk in disks:
        disk.rename(disk.with_name("saved"))
    cluster.run("up", "--cut", 1, exit_code=1)
    cluster.run("down", "--force")
    cluster.wipe_disks(3, 4, 5)
    for disk in disks:
        disk.with_name("saved").rename(disk)
    assert cluster.power_on()["last_cut"] == cut
    assert read_counter(cluster) == 15
