"""A command's exit code describes its effect, and it has no effect besides the requested one."""

import contextlib
import socket
import struct
import subprocess

from harness.membership import list_nodes
from harness.processes import find_processes_using, get_program, wait_until
from harness.workload import make_workload_command, run_workload, start_workload_job


def test_pin_whose_node_dies_reports_an_unknown_outcome(cluster):
    cluster.create(3, checkpoint_interval="off")
    cut = cluster.run_json("checkpoint")["cut"]
    cluster.pause_nodes(2)  # The pin commits, and then waits for this node's seal.
    pin = cluster.start("pin", cut)
    wait_until(lambda: cluster.run_json("cuts")["cuts"][0]["pinned"], "the pin is committed")
    cluster.cut_power()
    assert pin.wait(60) == 3


def test_power_on_with_a_cut_restores_no_other(cluster):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 0, "increment", size="4KiB", count=10)
    cut = cluster.run_json("checkpoint")["cut"]
    run_workload(cluster, 0, "increment", count=5)
    cluster.run("down")
    assert "cut 99 is not a retained" in cluster.run("up", "--cut", 99, exit_code=1).stderr

    status = cluster.power_on(cut=cut)
    assert (status["generation"], status["last_cut"]) == (2, cut)
    assert run_workload(cluster, 0, "read-counter")["value"] == 10


def test_power_on_with_a_cut_ignores_an_unused_invitation(cluster, tmp_path):
    cluster.create(3, checkpoint_interval="off")
    cut = cluster.run_json("checkpoint")["cut"]
    cluster.run("invite", "laptop", "--battery", "--out", tmp_path / "laptop.toml")
    cluster.run("down")
    assert cluster.power_on(cut=cut)["last_cut"] == cut


def test_power_on_with_a_cut_restores_no_other_if_an_invited_machine_leads(cluster, tmp_path):
    @contextlib.contextmanager
    def run_invited_node():
        process = cluster.start_client(0, "setsid", get_program("floe"), "node", f"--config={tmp_path}/node.toml")
        try:
            yield
        finally:
            process.kill()
            wait_until(lambda: not find_processes_using(tmp_path), "the invited node exits")

    cluster.create(1, checkpoint_interval="off", node_timeout="4s")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.13.1:{listener.getsockname()[1]}"
        cluster.run("invite", "server", "--address", address, "--out", tmp_path / "node.toml")
    with run_invited_node():
        wait_until(lambda: 1 in list_nodes(cluster, "active"), "the invited node joins", timeout=20)
        cluster.power_on(node=2)
        cluster.run("detach", 0)  # The invited node then has the lowest id.
        run_workload(cluster, 2, "increment", size="4KiB", count=10)
        cut = cluster.run_json("checkpoint")["cut"]
        run_workload(cluster, 2, "increment", count=5)
        cluster.run("freeze")
        cluster.cut_power()
    up = cluster.start("up", "--cut", cut, "--timeout=20s")
    wait_until(cluster.list_started_nodes, "node 2 starts", timeout=10)
    with run_invited_node():
        assert up.wait(60) == 0, up.stderr.read()
        status = cluster.get_status()
    assert (status["generation"], status["last_cut"]) == (2, cut)


def test_restore_ends_if_most_controllers_die(cluster):
    leader = cluster.create(3, checkpoint_interval="off", deadline="6s", node_timeout="3s")["leader"]
    cluster.run("checkpoint")
    followers = {0, 1, 2} - {leader}
    cluster.pause_nodes(*followers)
    restore = cluster.start_client(leader, get_program("floe"), "restore")
    with contextlib.suppress(subprocess.TimeoutExpired):
        restore.wait(1)
    cluster.kill_nodes(*followers)
    assert restore.wait(30) in (1, 3)


def test_rollback_after_a_paused_restore_keeps_a_resumed_job_running(cluster):
    cluster.create(4, node_timeout="5s")
    start_workload_job(cluster, "job", 2, "dirty", "--on=2,3", size="8KiB", count=1, steps=10**6, step_seconds="0.05")
    cluster.wait_for_step("job", 5)
    cluster.run("checkpoint")
    cluster.run("restore", "--paused")
    cluster.run("resume", "job")
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 5)
    generation = cluster.get_status()["generation"]
    cluster.kill_nodes(3)

    def has_rolled_back():
        status = cluster.get_status()
        return status["generation"] > generation and status["state"] == "running" and status["jobs"]

    assert wait_until(has_rolled_back, "the cluster has rolled back")[0]["state"] == "running"


def test_run_outlasts_a_restart_of_its_only_node(cluster):
    cluster.create(1)
    command = make_workload_command("dirty", size="4KiB", steps=10**6, count=1, step_seconds=0.01)
    run = cluster.start("run", "--name", "job", "--tasks", 1, "--", *command)
    wait_until(lambda: cluster.get_status()["jobs"], "the job exists")
    cluster.wait_for_step("job", 3)
    cluster.run("checkpoint")
    cluster.cut_power()
    cluster.power_on()
    cluster.run("cancel", "job")
    assert run.wait(60) == 1
    assert "cancelled" in run.stderr.read()


def test_node_of_another_release_is_named(cluster):
    """The socket answers as a node whose envelope has 24 bytes: with a Failure for the ping that it cannot read."""
    cluster.create(1)
    cluster.cut_power()
    cluster.get_socket(0).unlink()
    failure = bytes.fromhex("100000000000000008000c0007000800080000000000000404000000040000006275737900000000")
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(cluster.get_socket(0)))
        server.listen()
        server.settimeout(0.1)
        freeze = cluster.start("freeze", "--deadline", "20s")
        while freeze.poll() is None:
            with contextlib.suppress(TimeoutError, ConnectionError), server.accept()[0] as connection:
                request_id = connection.recv(4096)[16:24]
                header = bytes.fromhex("dab68f6602000000") + request_id + bytes(8) + failure
                connection.sendall(struct.pack("<II", len(header), 0) + header)
                connection.recv(4096)
    assert freeze.returncode == 1
    assert "/proc/PID/exe" in freeze.stdout.read()
