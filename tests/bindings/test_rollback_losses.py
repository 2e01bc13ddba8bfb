"""A rollback destroys no bytes, and is exact for large files, ended jobs, several jobs and overlapping restores."""

import os
import subprocess

from harness import wait_until


def start_job(jobs, *options, name="job"):
    """A step runs the shell script NAME.command, and lasts until the test deletes that. So no restore repeats it."""
    step = f"""
        if exists("{name}.command"):
            assert os.system(open("{name}.command").read()) == 0
            print("has run", flush=True)
            while exists("{name}.command"):
                time.sleep(0.01)
    """
    jobs.start_job(name, "--tasks=1", *options, step=step)


def run_command(cluster, jobs, command, name="job"):
    count = cluster.run("logs", name).stdout.count("has run")
    (jobs.directory / "staged").write_text(command)
    (jobs.directory / "staged").rename(jobs.directory / f"{name}.command")
    wait_until(lambda: cluster.run("logs", name).stdout.count("has run") > count, f"job {name} runs {command}")
    (jobs.directory / f"{name}.command").unlink()


def save_pinned_cut(cluster):
    cut = cluster.run_json("checkpoint")["cut"]
    cluster.run("pin", cut)
    return cut


def restore_job(cluster, jobs, *options):
    cluster.run("restore", *options)
    jobs.wait_for_progress("job")
    return cluster.get_job("job")["untruncated_files"]


def read_kept_file(cluster, path):
    (kept_path,) = cluster.directory.glob(f".kept.floe-undo-*{path}.floe-1")
    return kept_path.read_text()


def test_restore_keeps_and_names_the_bytes_that_it_removes(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    start_job(jobs, "--append-file=shared")
    run_command(cluster, jobs, "echo 1 > log; echo 1 > state; echo 1 >> shared")
    cluster.run("checkpoint")
    run_command(cluster, jobs, "echo 2 >> log; echo 2 > state; echo 2 > new; echo 2 >> shared")
    assert restore_job(cluster, jobs) == []
    assert f"kept in {cluster.directory}/" in cluster.run("logs", "job").stderr
    cluster.run("cancel", "job")
    cluster.run("remove", "job")
    for _ in range(4):
        cluster.run("checkpoint")
    wait_until(lambda: len(list(cluster.directory.glob("*.floe-undo-*"))) == 1, "the logs and their index are deleted")
    kept_texts = [read_kept_file(cluster, jobs.directory / name) for name in ["log", "state", "new", "shared"]]
    assert kept_texts == ["\0\0" "2\n", "2\n", "2\n", "\0\0" "2\n"]


def test_second_file_that_another_program_delivers_to_one_path_is_kept(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    inbox = jobs.directory / "inbox"
    inbox.write_text("first")
    start_job(jobs)
    cluster.run("checkpoint")
    run_command(cluster, jobs, "mv inbox day1")
    inbox.write_text("second")
    run_command(cluster, jobs, "mv inbox day2")
    assert str(jobs.directory / "day2") in restore_job(cluster, jobs)
    assert [inbox.read_text(), (jobs.directory / "day2.floe-1").read_text()] == ["first", "second"]


def test_line_of_another_program_in_a_log_that_the_job_has_compressed_is_kept(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    log = jobs.directory / "log"
    log.write_text("1\n")
    start_job(jobs)
    cluster.run("checkpoint")
    run_command(cluster, jobs, "echo 2 >> log")
    subprocess.run(f"echo note >> {log}", shell=True, check=True)
    run_command(cluster, jobs, "gzip log")
    assert restore_job(cluster, jobs) == [str(log)]
    assert [log.read_text(), (jobs.directory / "log.floe-1").read_text()] == ["1\n", "1\n2\nnote\n"]


def test_later_cut_gets_the_files_of_its_cancelled_job_back(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    start_job(jobs)
    earlier_cut = save_pinned_cut(cluster)
    run_command(cluster, jobs, "echo 1 > result")
    cluster.run("cancel", "job")
    later_cut = save_pinned_cut(cluster)
    assert restore_job(cluster, jobs, "--cut", earlier_cut) == [] and not (jobs.directory / "result").exists()
    cluster.run("restore", "--cut", later_cut)
    assert (jobs.directory / "result").read_text() == "1\n"


def test_restore_does_not_bring_back_a_file_that_another_job_has_created_since_the_cut(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    start_job(jobs)
    start_job(jobs, name="producer")
    cluster.run("checkpoint")
    run_command(cluster, jobs, "echo 1 > new; mv new frame", name="producer")
    run_command(cluster, jobs, "rm frame")
    cluster.run("restore", "--paused")
    for name in ["producer", "job"]:
        cluster.run("resume", name)
        jobs.wait_for_progress(name)
    assert not (jobs.directory / "frame").exists()


def test_large_file_that_is_overwritten_in_place_is_restored(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    state = jobs.directory / "state"
    state.write_bytes(b"1" * (260 << 20))
    start_job(jobs)
    cluster.run("checkpoint")
    run_command(cluster, jobs, "dd if=/dev/zero of=state bs=20M count=13 conv=notrunc")
    cluster.run("restore")
    wait_until(lambda: cluster.get_job("job")["untruncated_files"] or "kept in" in cluster.run("logs", "job").stderr,
               "the rollback ends")
    assert state.read_bytes().count(b"1") == 260 << 20
    state.unlink()


def test_restore_ends_the_file_rollback_of_the_previous_one(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    start_job(jobs)
    earlier_cut = save_pinned_cut(cluster)
    run_command(cluster, jobs, "for name in $(seq 100 499); do echo $name > out$name; done")
    later_cut = save_pinned_cut(cluster)
    cluster.run("restore", "--cut", earlier_cut)
    wait_until(lambda: not (jobs.directory / "out499").exists(), "the first rollback has begun")
    restore_job(cluster, jobs, "--cut", later_cut)
    cluster.run("pause", "job")
    assert [path.read_text() for path in sorted(jobs.directory.glob("out???"))] == [f"{n}\n" for n in range(100, 500)]


def test_node_that_wakes_after_its_loss_does_not_continue_a_rollback(cluster, jobs):
    size = 64 << 20
    cluster.create(4, checkpoint_interval="off", node_timeout="4s")
    host = 2 if cluster.get_status()["leader"] == 3 else 3
    (jobs.directory / "state").write_bytes(b"1" * size)
    start_job(jobs, "--on", host)
    cluster.run("checkpoint")
    run_command(cluster, jobs, f"dd if=/dev/zero of=state bs={size} count=1 conv=notrunc")
    with (jobs.directory / "state").open("r+b", buffering=0) as state:
        restore = cluster.start("restore")
        while os.pread(state.fileno(), 1, 0) != b"1":
            assert restore.poll() in (None, 0)
        cluster.pause_nodes(host)
        wait_until(lambda: host not in jobs.list_task_nodes("job"), "the job has left the paused node")
        jobs.wait_for_progress("job")
        state.write(b"2" * size)
    cluster.resume_nodes(host)
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == 4 * ["active"], "the node rejoins")
    assert (jobs.directory / "state").read_bytes().count(b"2") == size


def test_power_on_undoes_the_file_changes_of_a_restore_that_has_not_committed(cluster, jobs):
    def finish_job():
        jobs.create_files("job.done")
        cluster.run("wait", "job")
        (jobs.directory / "job.done").unlink()
        return save_pinned_cut(cluster)

    cluster.create(1, checkpoint_interval="off")
    start_job(jobs)
    running_cut = save_pinned_cut(cluster)
    first_result_cut = finish_job()
    restore_job(cluster, jobs, "--cut", running_cut)
    run_command(cluster, jobs, "for name in $(seq 100 499); do echo $name > out$name; done")
    last_cut = finish_job()
    restore = cluster.start("restore", "--cut", first_result_cut)
    while (jobs.directory / "out499").exists():
        assert restore.poll() in (None, 0)
    cluster.cut_power()
    file_count = 400 if cluster.power_on()["last_cut"] == last_cut else 0
    wait_until(lambda: len(list(jobs.directory.glob("out???"))) == file_count, "the files are those of the cut")
