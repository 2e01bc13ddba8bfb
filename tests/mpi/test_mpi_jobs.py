"""An MPI job gives the result and the history of an uninterrupted run, whatever stops it."""

import json
import re
import sys
from pathlib import Path

import pytest

from harness import wait_until

with_both_implementations = pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
FLOE_INVALID_ARGUMENT, FLOE_NO_SPACE = 1, 3


def assert_lines_are_unique(output):
    steps = list(map(int, re.findall(r"step (\d+)\n", output["stdout"])))
    assert steps == list(range(0, 100 * len(steps), 100))


def find_rank_directory(process_id):
    variables = Path(f"/proc/{process_id}/environ").read_text().split("\0")
    return Path(dict(entry.split("=", 1) for entry in variables if entry)["FLOE_RESTART_DIRECTORY"]).parent


@with_both_implementations
@pytest.mark.parametrize("mode", ["", "drift"])
def test_checkpoints_restart_no_rank(cluster, ring, mode):
    cluster.create(3, checkpoint_interval="off")
    ring.start(mode=mode, rank_count=3)
    for count in range(1, 4):
        ring.wait_for_progress()
        passed_step = ring.get_status()["step_index"]
        assert cluster.run_json("checkpoint")["interrupted_jobs"] == []
        assert ring.wait_for_events("save", count) == ring.get_saved_step() > passed_step
    output = ring.finish()
    assert_lines_are_unique(output)
    assert output["stderr"] == ""
    assert [step for step, _ in ring.list_events("start")] == [0]
    wait_until(lambda: cluster.get_status()["regions"] == [], "the region of the saves is deleted")


@pytest.mark.parametrize(
    "interruption, hosts", [("restore", "0,1"), ("freeze", "0,1"), ("freeze", "1"), ("pause", "1")]
)
def test_ranks_continue_while_a_checkpoint_takes_their_save(cluster, ring, interruption, hosts):
    cluster.create(4, checkpoint_interval="off", node_timeout="10m")
    ring.start(f"--on={hosts}", rank_count=2)
    ring.wait_for_progress()
    ring.set_file("hang")
    checkpoint = cluster.start("checkpoint")
    wait_until((find_rank_directory(ring.list_events("start", 1)[0][1]) / "restart" / "state").exists, "the ranks save")
    cluster.pause_nodes(3)  # No cut completes without it.
    ring.set_file("hang", False)
    saved_step = ring.wait_for_events("save", 1)
    ring.wait_for_history()
    assert checkpoint.poll() is None
    if interruption == "restore":
        cluster.resume_nodes(3)
        assert checkpoint.wait() == 0
        # The checkpoint has asked for a second save if the node was silent for 2 s.
        saved_step = ring.wait_for_events("save", 1 if ring.get_saved_step() == saved_step else 2)
        cluster.run("restore", "--yes")
        assert ring.wait_for_events("start", 2) == saved_step
    elif interruption == "freeze":
        freeze = cluster.start("freeze", "--alarm", "--json")
        wait_until(lambda: cluster.get_status()["state"] == "freezing", "the freeze has begun")
        cluster.resume_nodes(3)
        assert json.loads(freeze.communicate()[0])["interrupted_jobs"] == []
        cluster.cut_power()
        cluster.power_on()
        assert ring.wait_for_events("start", 2) > saved_step + 100
    else:
        pause = cluster.start("pause", "ring")
        cluster.resume_nodes(3)
        assert pause.wait() == 0
        cluster.run("resume", "ring")
        assert ring.wait_for_events("start", 2) > saved_step + 100
    checkpoint.wait()
    output = ring.finish()
    assert_lines_are_unique(output)
    assert output["stderr"] == ""


@with_both_implementations
def test_freeze_survives_a_power_cut_and_two_wiped_disks(cluster, ring):
    cluster.create(5, checkpoint_interval="off")
    ring.start(mode="shared")
    ring.wait_for_progress()
    assert cluster.run_json("freeze")["interrupted_jobs"] == []
    saved_step = ring.get_saved_step()
    assert ring.list_events("save") == []  # floe_complete_save returns at the thaw.
    cluster.cut_power()
    cluster.wipe_disks(0, 3)
    cluster.power_on()
    assert ring.wait_for_events("start", 2) == saved_step
    assert_lines_are_unique(ring.finish())


def test_thaw_continues_the_same_ranks(cluster, ring):
    cluster.create(1)
    ring.start(rank_count=2)
    wait_until(lambda: ring.get_saved_step() is not None, "the job's first save")
    cluster.run("freeze")
    cluster.run("thaw")
    ring.finish()
    assert len(ring.list_events("start")) == 1


@pytest.mark.parametrize("options", [(), ("--append-file=history",)])
def test_restore_rolls_the_history_back(cluster, ring, options):
    cluster.create(3, checkpoint_interval="off")
    ring.start(*options)
    ring.wait_for_progress()
    cut = cluster.run_json("checkpoint")["cut"]
    saved_step = ring.get_saved_step()
    ring.wait_for_progress()
    cluster.run("checkpoint")
    cluster.run("restore", "--cut", cut, "--yes")
    assert ring.wait_for_events("start", 2) == saved_step
    assert_lines_are_unique(ring.finish())


@with_both_implementations
def test_pause_and_detach_lose_no_step(cluster, ring):
    cluster.create(4, checkpoint_interval="off")
    ring.start()
    ring.wait_for_progress()
    process_id = ring.list_events("start")[0][1]
    directory = find_rank_directory(process_id)
    paused_step = cluster.run_json("pause", "ring")["step_index"]
    assert not Path(f"/proc/{process_id}").exists()
    wait_until(lambda: not directory.exists(), "the rank's directory is deleted")
    cluster.run("resume", "ring")
    assert ring.wait_for_events("start", 2) == paused_step
    ring.wait_for_progress()
    cluster.run("detach", "0")
    assert ring.wait_for_events("start", 3) == ring.get_saved_step() > paused_step
    output = ring.finish()
    assert_lines_are_unique(output)
    assert output["stderr"] == ""


@with_both_implementations
@pytest.mark.parametrize("node", [0, 3])
def test_job_recovers_on_fewer_nodes(cluster, ring, node):
    cluster.create(4, node_timeout="3s")
    ring.start()
    wait_until(lambda: ring.get_saved_step() is not None, "the job's first save")
    cluster.run("checkpoint")
    saved_step = ring.get_saved_step()
    ring.wait_for_progress()
    cluster.kill_nodes(node)
    assert ring.wait_for_events("start", 2) == saved_step
    ring.finish()


@pytest.mark.parametrize(
    "fault, status, reason",
    [("invalid", FLOE_INVALID_ARGUMENT, "rank 3 passed is_valid = 0"), ("large", FLOE_NO_SPACE, "have 6291456 bytes")],
)
def test_failed_save_keeps_the_previous_one(cluster, ring, fault, status, reason):
    cluster.create(3, checkpoint_interval="off")
    ring.start()
    ring.wait_for_progress()
    cluster.run("checkpoint")
    saved_step = ring.wait_for_events("save", 1)
    ring.set_file(fault)
    report = cluster.run_json("checkpoint", exit_code=1)
    assert report["result"] == "failed" and reason in report["reason"]
    ring.wait_for_events("save", 2)
    assert {ring.list_events("save", rank)[1][1] for rank in range(4)} == {status}
    assert reason in cluster.get_status()["unprotected_reason"]
    assert reason in cluster.run("pause", "ring", exit_code=1).stderr
    ring.wait_for_progress()
    report = cluster.run_json("freeze")
    assert (report["result"], report["interrupted_jobs"]) == ("completed", ["ring"])
    assert "earlier save of job ring" in cluster.get_status()["unprotected_reason"]
    cluster.cut_power()
    ring.set_file(fault, False)
    cluster.power_on()
    assert ring.wait_for_events("start", 2) == saved_step
    assert f"returns to its save of step {saved_step}" in ring.finish()["stderr"]


@pytest.mark.parametrize("options", [(), ("--append-file=history",)])
@pytest.mark.parametrize("earlier_save", ["none", "checkpoint", "pause"])
def test_freeze_that_cuts_a_save_short_holds_the_earlier_one(cluster, ring, earlier_save, options):
    cluster.create(3, checkpoint_interval="off")
    ring.start(*options)
    ring.wait_for_progress()
    if earlier_save != "none":
        cluster.run("checkpoint")
    if earlier_save == "pause":  # No cut holds this save.
        ring.wait_for_progress()
        cluster.run("pause", "ring")
        cluster.run("resume", "ring")
    saved_step = ring.get_saved_step() or 0
    ring.wait_for_progress()
    ring.set_file("hang")
    assert cluster.run_json("freeze", "--deadline=8s")["interrupted_jobs"] == ["ring"]
    start_count = len(ring.list_events("start"))
    cluster.cut_power()
    ring.set_file("hang", False)
    cluster.power_on()
    assert ring.wait_for_events("start", start_count + 1) == saved_step
    ring.finish()


def test_periodic_checkpoints_continue_after_an_invalid_save(cluster, ring):
    cluster.create(3, checkpoint_interval="1s")
    ring.start(rank_bytes=4096)
    wait_until(lambda: ring.get_saved_step() is not None, "the job's first save")
    ring.set_file("invalid")
    wait_until(lambda: [status for _, status in ring.list_events("save")].count(FLOE_INVALID_ARGUMENT) >= 3, "3 saves")
    last_cut = cluster.get_status()["last_cut"]
    ring.set_file("invalid", False)
    wait_until(lambda: cluster.get_status()["last_cut"] > last_cut, "a checkpoint completes")
    ring.finish()


def test_job_of_a_group_saves_and_rolls_back_alone(cluster, ring):
    cluster.create(3, checkpoint_interval="off")
    ring.start("--group=ocean")
    ring.wait_for_progress()
    cluster.run("checkpoint", "--group=ocean")
    saved_step = ring.get_saved_step()
    for _ in range(2):  # These saves are in no cut.
        ring.wait_for_progress()
        cluster.run("pause", "ring")
        cluster.run("resume", "ring")
    ring.wait_for_progress()
    ring.set_file("invalid")
    cluster.run("checkpoint", "--group=default")
    cluster.run("checkpoint", "--group=ocean", exit_code=1)
    ring.set_file("invalid", False)
    generation = cluster.get_status()["generation"]
    cluster.run("restore", "--group=ocean", "--yes")
    assert ring.wait_for_events("start", 4) == saved_step
    assert cluster.get_status()["generation"] == generation
    assert_lines_are_unique(ring.finish())
    wait_until(lambda: cluster.get_status()["regions"] == [], "the region of the saves is deleted")


@pytest.mark.parametrize("hosts", ["0-3", "1"])
def test_detach_waits_for_a_valid_save(cluster, ring, hosts):
    cluster.create(4, checkpoint_interval="off")
    ring.start(f"--on={hosts}")
    ring.wait_for_progress()
    ring.set_file("invalid")
    detach = cluster.start("detach", "1")
    failed_step = ring.wait_for_events("save", 2)
    ring.set_file("invalid", False)
    assert detach.wait() == 0
    assert ring.wait_for_events("start", 2) > failed_step
    ring.finish()


def test_step_rate_of_a_stuck_job_decays(cluster, ring):
    cluster.create(2, checkpoint_interval="off")
    ring.start(rank_count=2, rank_bytes=4096)
    ring.wait_for_progress()
    cluster.run("checkpoint")
    ring.set_file("hold")
    wait_until(lambda: 0 < (cluster.get_job("ring")["steps_per_second"] or 0) < 1, "steps_per_second is below 1")


def test_freeze_does_not_wait_for_a_restart(cluster, ring):
    cluster.create(3, checkpoint_interval="off")
    ring.start()
    ring.wait_for_progress()
    saved_step = cluster.run_json("pause", "ring")["step_index"]
    ring.set_file("hold")
    cluster.run("resume", "ring")
    ring.wait_for_events("start", 2)
    assert cluster.run_json("freeze")["interrupted_jobs"] == []
    cluster.cut_power()
    cluster.power_on()
    assert ring.wait_for_events("start", 3) == saved_step
    cluster.run("checkpoint")
    ring.set_file("hold", False)
    ring.finish()


@with_both_implementations
def test_crash_of_a_rank_fails_the_job_and_names_the_rank(cluster, ring):
    cluster.create(2, checkpoint_interval="off")
    ring.start()
    ring.wait_for_progress()
    cut = cluster.run_json("checkpoint")["cut"]
    ring.set_file("crash")
    report = cluster.run_json("wait", "ring", exit_code=1)
    assert (report["reason"], report["last_good_cut"]) == ("rank 3 on node 1 exited with status 7", cut)
    ring.set_file("crash", False)
    cluster.run("restore", "--cut", cut, "--yes")
    ring.finish()


def test_cancel_ends_the_ranks_and_frees_their_memory(cluster, ring):
    cluster.create(2)
    ring.start()
    ring.wait_for_events("start", 1)
    process_id = ring.list_events("start", 3)[0][1]
    directory = find_rank_directory(process_id)
    cluster.run("cancel", "ring")
    wait_until(lambda: not directory.exists() and cluster.get_status()["regions"] == [], "its memory is freed")


def test_ranks_get_the_arguments_and_the_environment(cluster):
    cluster.create(2)
    cluster.environment.update(GREETING="a $b", TMPDIR="/var/tmp")
    script = 'echo "$OMPI_COMM_WORLD_RANK $GREETING $1 $TMPDIR $PWD [$(ls -A "$FLOE_RESTART_DIRECTORY")]"'
    command = ["sh", "-c", script, "sh", ": ;"]
    result = cluster.run("mpirun", "--name=echo", "--ranks=3", "--state-size=1MB", "--", *command)
    expected_lines = [f"{rank} a $b : ; /var/tmp {cluster.working_directory} []" for rank in range(3)]
    assert sorted(result.stdout.splitlines()) == expected_lines


def test_open_mpi_ranks_preload_the_library_for_socket_writes(cluster):
    cluster.create(1)
    cluster.environment["LD_PRELOAD"] = "libm.so.6"
    script = """import os, socket
reader, writer = socket.socketpair()
os.writev(writer.fileno(), [b"a", b"b"])
os.writev(1, [reader.recv(9), b" ", os.environ["LD_PRELOAD"].encode()])"""
    result = cluster.run("mpirun", "--name=echo", "--ranks=1", "--state-size=1MB", "--", sys.executable, "-c", script)
    assert re.fullmatch(r"ab libm.so.6:/.*/libfloe.preload.so", result.stdout) and result.stderr == ""


def test_program_runs_under_plain_mpirun(cluster, ring):
    ring.set_file("stop")
    assert "result" in cluster.run_program("mpirun", "-n", 2, ring.program, ring.directory, 64).stdout
    assert ring.list_events("save") == []
