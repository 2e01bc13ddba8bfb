"""Moves of tasks that meet a broken node, a slow process or a failure."""

import subprocess
import threading

import pytest

from harness import get_program, wait_until
from harness.ups import MockUpsd


def start_job_without_node_3(cluster, jobs):
    cluster.create(4, deadline="20s")
    cluster.run("detach", 3)
    jobs.start_job("model", "--tasks=4")


def test_resumed_job_survives_a_new_node_that_cannot_start_it(cluster, jobs):
    start_job_without_node_3(cluster, jobs)
    cluster.run("pause", "model")
    jobs.create_files("node3.broken")
    cluster.power_on(node=3)
    cluster.run("resume", "model")
    jobs.wait_for_progress("model")
    assert 3 not in jobs.list_task_nodes("model")


@pytest.mark.parametrize("command", [("checkpoint",), ("pause", "model"), ("detach", 3)], ids=lambda words: words[0])
def test_hung_start_of_a_moved_task_blocks_no_command(cluster, jobs, command):
    start_job_without_node_3(cluster, jobs)
    jobs.create_files("node3.hung")
    cluster.power_on(node=3)
    jobs.wait_for_file("is_hung")
    cluster.run(*command, timeout=30)


def test_slow_cut_callback_blocks_no_frozen_detach(cluster, jobs):
    cluster.create(4)
    setup = """
        scratch = client.open_array("scratch", 4096)
        client.set_cut_callback(lambda task: exists("is_slow") and (wait_for_file("continue"), client.discard(scratch)))
    """
    jobs.start_job("model", "--tasks=4", setup=setup)
    jobs.create_files("is_slow")
    cluster.run("freeze")
    jobs.create_files("continue")
    cluster.run("detach", 3, "--deadline=30s")
    cluster.run("thaw")
    jobs.wait_for_progress("model")


def test_failed_starts_move_no_task_to_a_battery_node(cluster, jobs):
    cluster.create(4)
    cluster.power_on(node=4, battery=True)
    jobs.start_job("model", "--tasks=12")
    jobs.create_files("node0.broken", "node1.broken", "node2.broken")
    cluster.run("detach", 3)
    wait_until(lambda: jobs.get_states()["model"] == "paused" or 4 in jobs.list_task_nodes("model"), "the move ends")
    assert 4 not in jobs.list_task_nodes("model")


def create_with_output_mount(cluster, jobs, hidden_files):
    """Starts nodes 0 to 2, and returns a directory that is a mount point only for them."""
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        pytest.skip("needs a mount namespace")
    output_directory = jobs.directory / "output"
    output_directory.mkdir()
    jobs.create_files(*hidden_files)
    script = 'mount -t tmpfs tmpfs "$0" && exec "$@"'
    floe = [get_program("floe"), "--cluster", cluster.directory]
    subprocess.run([*unshare, "sh", "-c", script, output_directory, *floe, "up", "--nodes=3"], check=True)
    return output_directory


@pytest.mark.parametrize("command", [
    ["touch", "{}/output/log"],
    ["touch", "{}/link/log"],
    ["touch", "{}/file_link"],
    ["touch", "link"],
    ["touch", "output"],
    ["sh", "-c", "cd output; touch log"],
], ids=" ".join)
def test_job_waits_for_its_output_mount_on_one_of_its_first_nodes(cluster, jobs, monkeypatch, command):
    output_directory = create_with_output_mount(cluster, jobs, [])
    cluster.power_on(node=3)
    (jobs.directory / "link").symlink_to(output_directory)
    (jobs.directory / "file_link").symlink_to(output_directory / "log")
    if not any("/" in word for word in command):
        monkeypatch.chdir(jobs.directory)
    command = [word.format(jobs.directory) for word in command]
    cluster.run("run", "--name=model", "--tasks=2", "--on=0,3", "--background", "--", *command)
    wait_until(lambda: jobs.get_states()["model"] != "running", "the job pauses or ends")
    assert f"{output_directory} is mounted on node 3" in cluster.get_job("model")["reason"]
    cluster.run("resume", "--accept-program", "model")
    cluster.run("wait", "model")


def test_task_does_not_write_below_a_bare_mount_point_that_only_its_code_names(cluster, jobs):
    output_directory = create_with_output_mount(cluster, jobs, [])
    cluster.power_on(node=3)
    command = ["sh", "-c", f'echo record > "$(echo {str(output_directory)[::-1]} | rev)/log"']
    cluster.run("run", "--name=model", "--tasks=1", "--on=0", "--", *command)
    cluster.run("run", "--name=model", "--tasks=2", "--on=0,3", "--", "true")
    result = cluster.run("run", "--name=model", "--tasks=2", "--on=0,3", "--", *command, exit_code=1)
    assert f"on node 3 could not write below {output_directory}" in result.stdout + result.stderr
    assert list(output_directory.iterdir()) == []


@pytest.mark.parametrize("hidden_files", [[], ["output/stray"]], ids=["empty", "occupied"])
def test_job_waits_for_its_output_mount_on_a_new_node(cluster, jobs, hidden_files):
    output_directory = create_with_output_mount(cluster, jobs, hidden_files)
    jobs.start_job("model", "--tasks=4", step="open(node + '.step', 'w')")
    cluster.power_on(node=3)
    step_file = jobs.directory / "node3.step"
    wait_until(lambda: jobs.get_states()["model"] == "paused" or step_file.exists(), "the move ends", timeout=30)
    assert not step_file.exists()
    assert f"{output_directory} is mounted on node 3" in cluster.get_job("model")["reason"]
    cluster.run("resume", "--accept-program", "model")
    jobs.wait_for_progress("model")


def test_detach_waits_for_the_step_while_the_job_home_reboots(cluster, jobs):
    cluster.create(6, node_timeout="5s", network_rate="5MB/s")
    setup = "print(os.urandom(2_000_000).hex())"  # The recovery of this output makes the drop slow.
    step = "if exists('is_slow'): open('is_waiting', 'w'); wait_for_file('continue')"
    jobs.start_job("c", "--tasks=1", "--on=5", setup=setup, step=step)  # Its home is node 0.
    for _ in range(2):
        cluster.run("checkpoint")
    jobs.create_files("is_slow")
    jobs.wait_for_file("is_waiting")
    detach = cluster.start("detach", 5)
    wait_until(lambda: cluster.get_status()["nodes"][5]["state"] != "active", "node 5 is leaving")
    cluster.kill_nodes(0)
    cluster.power_on(node=0)
    with pytest.raises(subprocess.TimeoutExpired):
        detach.wait(12)
    jobs.create_files("continue")
    assert detach.wait(60) == 0
    jobs.wait_for_progress("c")


def test_death_of_the_host_of_a_finished_task_defeats_no_freeze(cluster, jobs):
    cluster.create(6, deadline="12s", node_timeout="3s", checkpoint_interval="off")
    step = """
        if task.step_index == 1 and node == 'node5':
            wait_for_file('finish')
            return floe.Step.DONE
        if task.step_index == 1: wait_for_file('continue')
    """
    jobs.start_job("c", "--tasks=2", "--on=0,5", step=step)  # Either node may be its home.
    # The count comes from heartbeats, so it can still be the 0 from before the task's start.
    wait_until(lambda: cluster.get_status()["nodes"][5]["task_count"] == 1, "the status shows the task on node 5")
    jobs.create_files("finish")
    wait_until(lambda: cluster.get_status()["nodes"][5]["task_count"] == 0, "the task on node 5 ends")
    cluster.kill_nodes(5)
    jobs.create_files("continue")
    assert cluster.run_json("freeze", "--alarm", exit_code=None)["result"] == "completed"


def test_power_on_before_the_ups_server_answers_interrupts_no_job(cluster, jobs):
    def wait_for_freeze():
        wait_until(lambda: cluster.get_status()["state"] == "frozen", "the cluster is frozen", timeout=20)

    with MockUpsd({"ups.status": "OL"}) as ups:
        cluster.create(3, ups=ups.url, deadline="8s", checkpoint_interval="off")
        jobs.start_job("model", "--tasks=1", step="if exists('is_slow'): wait_for_file('continue')")
        ups.variables = {"ups.status": "OB"}
        wait_for_freeze()
        cluster.cut_power()
        jobs.create_files("is_slow")
        ups.variables = {}
        driver_start = threading.Timer(10, setattr, (ups, "variables", {"ups.status": "OB"}))
        driver_start.start()
        cluster.power_on()
        driver_start.join()
        wait_for_freeze()
        cluster.cut_power()
        ups.variables = {"ups.status": "OL"}
        cluster.power_on()
        assert jobs.get_states()["model"] != "interrupted"
