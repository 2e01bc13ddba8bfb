"""A restore removes from an `--append-file` only what was written between the cut and the restore."""

import fcntl
import os
from pathlib import Path

import pytest

from harness import get_program, wait_until
from harness.namespaces import create_mount_namespace

# Appends the job's name and the index of each step to the file $HISTORY, which it opens again if it has been renamed.
MODEL = """
import os, sys, time
import floe

path = os.environ["HISTORY"]
history = open(path, "a")

def run_step(task):
    global history
    time.sleep(float(sys.argv[1]))
    if os.path.exists(path + ".1"):
        history = open(path, "a")
    if task.index == 0:
        print(os.environ["FLOE_JOB_NAME"], task.step_index, file=history, flush=True)
    return floe.Step.NEXT

floe.connect().run_task(run_step)
"""


class History:
    """A file, and the jobs that append to it."""

    def __init__(self, installation, cluster, path: Path):
        self.installation, self.cluster, self.path = installation, cluster, path

    def start_job(self, name="job", step_seconds=0.01, nodes="0"):
        options = [f"--name={name}", f"--tasks={len(nodes.split(','))}", f"--on={nodes}", "--append-file", self.path]
        command = [self.installation.python, "-c", MODEL, step_seconds]
        floe = ["env", f"HISTORY={self.path}", "floe", "--cluster", self.cluster.directory]
        self.installation.run(*floe, "run", *options, "--background", "--", *command)
        self.wait_for_steps(name)

    def wait_for_steps(self, name="job", step_count=2):
        self.cluster.wait_for_step(name, self.cluster.get_job(name)["step_index"] + step_count)

    def append_note(self):
        with self.path.open("a") as file:
            file.write("note 0\n")

    def list_steps(self, name):
        records = [line.split() for line in self.path.read_text().splitlines()]
        return [int(step_index) for job_name, step_index in records if job_name == name]

    def check_one_record_per_step(self, *names, first_step_index=0):
        for name in names:
            self.wait_for_steps(name)
        self.cluster.run("freeze")
        for name in names:
            assert self.list_steps(name) == list(range(first_step_index, self.cluster.get_job(name)["step_index"]))

    def wait_for_pause(self):
        wait_until(lambda: self.cluster.get_job("job")["state"] == "paused", "the job pauses")
        return self.cluster.get_job("job")["reason"]


@pytest.fixture
def history(installation, cluster, tmp_path):
    cluster.create(4, checkpoint_interval="off")
    return History(installation, cluster, tmp_path / "history")


@pytest.mark.parametrize("note_time", ["before_cut", "after_restore"])
def test_paused_job_keeps_the_records_of_others(cluster, history, note_time):
    history.start_job()
    cluster.run("pause", "job")
    if note_time == "before_cut":
        history.append_note()
    cluster.run("checkpoint")
    cluster.run("restore")
    if note_time == "after_restore":
        history.append_note()
    cluster.run("resume", "job")
    history.check_one_record_per_step("job")
    assert history.list_steps("note") == [0]
    assert cluster.get_job("job")["untruncated_files"] == []


def test_file_that_changes_between_the_restore_and_the_resume_is_kept_and_named(cluster, history):
    history.start_job()
    cluster.run("checkpoint")
    history.wait_for_steps()
    cluster.run("restore", "--paused")
    history.append_note()
    cluster.run("checkpoint")
    cluster.run("restore")
    cluster.run("resume", "job")
    history.wait_for_steps()
    assert history.list_steps("note") == [0]
    assert cluster.get_job("job")["untruncated_files"] == [str(history.path)]
    for command in ["logs", "pause"]:
        assert cluster.run_json(command, "job")["untruncated_files"] == [str(history.path)]


def test_jobs_that_share_a_file_lose_and_repeat_no_record(cluster, history):
    history.start_job("fast")
    history.start_job("slow", step_seconds=0.7, nodes="1")
    cluster.run("checkpoint")
    history.wait_for_steps("slow")
    cluster.run("restore")
    history.check_one_record_per_step("fast", "slow")


def test_cut_measures_a_shared_file_whose_truncation_another_job_has_done(cluster, history):
    history.start_job("first")
    history.start_job("second", nodes="1")
    cluster.run("pause", "first")
    cluster.run("checkpoint")
    history.wait_for_steps("second")
    cluster.run("restore")
    history.wait_for_steps("second")
    cluster.run("cancel", "second")
    cluster.run("checkpoint")
    cluster.run("resume", "first")
    history.wait_for_steps("first")
    cluster.run("restore")
    cluster.run("resume", "first")
    history.check_one_record_per_step("first")


def test_lock_of_another_program_does_not_block_the_truncation(cluster, history):
    history.start_job()
    cluster.run("checkpoint")
    history.wait_for_steps()
    with history.path.open() as reader:
        fcntl.flock(reader, fcntl.LOCK_SH)
        cluster.run("restore")
        history.check_one_record_per_step("job")


def test_file_that_has_another_name_during_its_first_cut_is_not_emptied(cluster, history):
    history.start_job()
    cluster.run("pause", "job")
    renamed_path = history.path.rename(history.path.with_name("renamed"))
    cluster.run("checkpoint")
    renamed_path.rename(history.path)
    cluster.run("restore")
    cluster.run("resume", "job")
    history.check_one_record_per_step("job")


def test_file_that_is_created_after_the_cut_is_emptied(installation, cluster, tmp_path):
    cluster.create(2, checkpoint_interval="1h")
    history = History(installation, cluster, tmp_path / "history")
    history.start_job()
    wait_until(lambda: cluster.get_status()["last_cut"], "the job's first checkpoint completes")
    cluster.run("restore")
    history.check_one_record_per_step("job")


def test_drop_of_a_home_truncates_nothing(installation, cluster, tmp_path):
    cluster.create(4, checkpoint_interval="off", node_timeout="3s")
    history = History(installation, cluster, tmp_path / "history")
    history.start_job("ocean")  # Its home is node 3.
    cluster.run("pause", "ocean")
    for _ in range(2):
        cluster.run("checkpoint")
    history.append_note()
    cluster.kill_nodes(3)
    wait_until(lambda: cluster.get_status()["nodes"][3]["dropped"], "node 3 is dropped")
    cluster.run("resume", "ocean")
    history.check_one_record_per_step("ocean")
    assert history.list_steps("note") == [0]


def test_file_that_was_rotated_after_a_detach_is_truncated(cluster, history):
    history.start_job(nodes="0,3")
    history.wait_for_steps(step_count=200)
    cluster.run("detach", 3)
    history.path.rename(history.path.with_suffix(".1"))
    wait_until(lambda: history.path.exists() and history.list_steps("job"), "the job creates the file again")
    cluster.run("checkpoint")
    history.wait_for_steps()
    cluster.run("restore")
    history.check_one_record_per_step("job", first_step_index=history.list_steps("job")[0])


def test_absent_file_pauses_the_job_and_another_file_in_its_place_is_kept(cluster, history):
    history.start_job()
    cluster.run("freeze")
    size = history.path.stat().st_size
    history.path.unlink()
    cluster.run("restore")
    assert str(history.path) in history.wait_for_pause()
    history.path.write_text("note 0\n" * size)
    cluster.run("resume", "job")
    history.wait_for_steps()
    assert history.list_steps("note") == [0] * size
    assert cluster.get_job("job")["untruncated_files"] == [str(history.path)]


@pytest.mark.parametrize("unmounted_time", ["cut", "restore"])
def test_file_on_an_unmounted_file_system_does_not_count_as_empty(installation, cluster, tmp_path, unmounted_time):
    device, mount_point = tmp_path / "device", tmp_path / "archive"
    device.mkdir()
    mount_point.mkdir()
    history = History(installation, cluster, mount_point / "history")
    with create_mount_namespace() as run_command:
        run_command("mount", "--bind", device, mount_point)
        run_command(get_program("floe"), "--cluster", cluster.directory, "up", "--nodes=2", "--checkpoint-interval=off")
        history.start_job()
        if unmounted_time == "restore":
            cluster.run("checkpoint")
            history.wait_for_steps()
        run_command("umount", "--lazy", mount_point)
        if unmounted_time == "restore":
            cluster.run("restore")
            assert f"{mount_point} is mounted" in history.wait_for_pause()
            run_command("mount", "--bind", device, mount_point)
        else:
            cluster.run("checkpoint")
            run_command("mount", "--bind", device, mount_point)
            cluster.run("restore")
        cluster.run("resume", "job")
        history.path = device / "history"
        if unmounted_time == "restore":
            history.check_one_record_per_step("job")
        else:
            history.wait_for_steps()
            cluster.run("freeze")
            job = cluster.get_job("job")
            assert set(history.list_steps("job")) >= set(range(job["step_index"]))
            assert job["untruncated_files"] == [str(mount_point / "history")]


def test_drop_of_a_home_keeps_a_pending_truncation(installation, cluster, tmp_path):
    cluster.create(4, checkpoint_interval="off", node_timeout="3s")
    history = History(installation, cluster, tmp_path / "history")
    history.start_job("ocean")  # Its home is node 3.
    cluster.run("checkpoint")
    history.wait_for_steps("ocean")
    cluster.run("restore", "--paused")
    cluster.kill_nodes(3)
    wait_until(lambda: cluster.get_status()["nodes"][3]["dropped"], "node 3 is dropped")
    cluster.run("resume", "ocean")
    history.check_one_record_per_step("ocean")


def test_each_cut_of_a_branching_history_has_its_own_records(cluster, jobs):
    def save_cut():
        jobs.wait_for_progress("job")
        cut = cluster.run_json("freeze")["cut"]
        cluster.run("pin", cut)
        records_by_cut[cut] = path.read_text()
        assert records_by_cut[cut].count("\n") == 2 * cluster.get_job("job")["step_index"]
        cluster.run("thaw")
        return cut

    cluster.create(2, checkpoint_interval="off")
    path, records_by_cut = jobs.directory / "log", {}
    step = "print(os.urandom(100).hex(), file=log)"
    jobs.start_job("job", "--tasks=2", "--append-file=log", setup="log = open('log', 'a')", step=step)
    for _ in range(2):
        fork_cut = save_cut()
        save_cut()
        cluster.run("restore", "--cut", fork_cut)
    cuts = list(records_by_cut)
    for cut in [cuts[1], cuts[3], cuts[0], cuts[2]]:
        cluster.run("restore", "--cut", cut)
        assert records_by_cut[save_cut()].startswith(records_by_cut[cut])
        assert cluster.get_job("job")["untruncated_files"] == []


def test_restore_of_a_failed_job_needs_no_space_for_its_later_records(cluster, history):
    history.start_job()
    cut = cluster.run_json("checkpoint")["cut"]
    history.wait_for_steps()
    cluster.run("cancel", "job")
    cluster.run("checkpoint")
    cluster.run("restore", "--cut", cut)
    history.check_one_record_per_step("job")
    assert not history.path.with_suffix(".floe-removed").exists()


@pytest.mark.parametrize("command", ["checkpoint", "restore"])
def test_rebuild_on_a_full_disk_leaves_a_prefix_and_continues_later(cluster, jobs, command):
    mount_point = jobs.directory / "output"
    mount_point.mkdir()
    with create_mount_namespace() as run_command:
        run_command("mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", mount_point)
        run_command(get_program("floe"), "--cluster", cluster.directory, "up", "--nodes=1", "--checkpoint-interval=off")
    directory = Path(f"/proc/{cluster.get_process_group(0)}/root{mount_point}")
    path = directory / "log"
    path.write_bytes(b"header")
    step = """
        if exists("must_write"):
            with open("output/log", "ab") as log:
                log.write(os.urandom(400_000) + bytes(1000))  # A hole would have the same fingerprint.
            os.rename("must_write", "has_written")
    """
    jobs.start_job("job", "--tasks=1", "--append-file=output/log", step=step)
    earlier_cut = cluster.run_json("checkpoint")["cut"]
    jobs.create_files("must_write")
    jobs.wait_for_file("has_written")
    later_cut = cluster.run_json("freeze")["cut"]
    cluster.run("pin", later_cut)
    records = path.read_bytes()
    cluster.run("restore", "--cut", earlier_cut)
    wait_until(lambda: path.read_bytes() == b"header", "the file is truncated")
    status = os.statvfs(directory)
    (directory / "filler").write_bytes(os.urandom(status.f_bavail * status.f_frsize - 100_000))

    cluster.run("restore", "--cut", later_cut)
    assert records.startswith(path.read_bytes())
    wait_until(lambda: jobs.get_states()["job"] == "paused", "the job pauses")
    assert "No space left" in cluster.get_job("job")["reason"]
    cluster.run(command, *(["--paused"] if command == "restore" else []))
    (directory / "filler").unlink()
    cluster.run("resume", "job")
    jobs.wait_for_progress("job")
    assert path.read_bytes() == records
    assert cluster.get_job("job")["untruncated_files"] == []
