"""A file that a new process continues behaves as it would in a single process."""

from pathlib import Path

import numpy as np
import pytest

OPEN_FOR_UPDATE = "log = open('log', 'r+b' if exists('log') else 'w+b')"


def run_in_two_processes(cluster, jobs, setup, step):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", setup=setup, step=step)
    jobs.wait_for_progress("job")
    cluster.run("pause", "job")
    jobs.create_files("is_resumed")
    cluster.run("resume", "job")
    jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    job = cluster.run_json("wait", "job")
    assert job["untruncated_files"] == []
    return job["step_index"] + 1


def test_step_that_seeks_to_the_beginning_overwrites_the_file(cluster, jobs):
    step = "if not calls: calls.append(1); log.seek(0); log.write(b'new' if exists('is_resumed') else b'old')"
    run_in_two_processes(cluster, jobs, f"{OPEN_FOR_UPDATE}; calls = []", step)
    assert (jobs.directory / "log").read_bytes() == b"new"


def test_first_step_sees_the_position_at_the_end(cluster, jobs):
    setup = "import numpy; log = open('log', 'wb')"
    step_count = run_in_two_processes(cluster, jobs, setup, "numpy.array([log.tell()]).tofile(log)")
    assert np.fromfile(jobs.directory / "log", np.int64).tolist() == list(range(0, 8 * step_count, 8))


def test_first_step_reads_the_records_of_earlier_steps(cluster, jobs):
    step = "if not calls: calls.append(len(log.read())); assert calls == [task.step_index]"
    step += "\nlog.write(b'x'); log.flush()"
    step_count = run_in_two_processes(cluster, jobs, f"{OPEN_FOR_UPDATE}; calls = []", step)
    assert (jobs.directory / "log").read_bytes() == b"x" * step_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W914: one record cannot be told from a rewritten state")
def test_first_step_reads_the_only_earlier_record(cluster, jobs):
    step = "if not calls: calls.append(1); log.write(b'second' if log.read() else b'first'); log.flush()"
    run_in_two_processes(cluster, jobs, f"{OPEN_FOR_UPDATE}; calls = []", step)
    assert (jobs.directory / "log").read_bytes() == b"firstsecond"


def test_close_releases_the_lock_of_a_continued_file(cluster, jobs):
    setup = f"import fcntl; {OPEN_FOR_UPDATE}; fcntl.flock(log, fcntl.LOCK_EX); log.close()"
    step = "with open('log', 'a') as log: fcntl.flock(log, fcntl.LOCK_EX); print(task.step_index, file=log)"
    step_count = run_in_two_processes(cluster, jobs, setup, step)
    assert (jobs.directory / "log").read_text().split() == list(map(str, range(step_count)))


def test_log_whose_name_resembles_an_archive_is_continued(cluster, jobs):
    setup = "import atexit; log = open('run.target.log', 'w'); atexit.register(print, 'exit', file=log, flush=True)"
    run_in_two_processes(cluster, jobs, setup, "print(task.step_index, file=log)")
    assert (jobs.directory / "run.target.log").read_text().startswith("0\n")


def test_checkpoint_does_not_name_an_unused_c_stream(installation, cluster, tmp_path):
    program = installation.compile_program(Path(__file__).parent / "file_writers" / "unused_stream.cc")
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", program, tmp_path / "log")
    cluster.wait_for_step("job", 2)
    assert cluster.run_json("checkpoint")["unsynced_files"] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H911: the flush cannot prove that the file is complete")
def test_checkpoint_flushes_a_compressor_beside_a_sleeping_thread(cluster, jobs):
    cluster.create(1)
    setup = """
        import gzip, threading
        log = gzip.open("log", "at")
        threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="print(task.step_index, file=log)")
    assert cluster.run_json("checkpoint")["unsynced_files"] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L917: the filter's open counts as a step's")
def test_filter_that_opens_its_file_late_loses_no_line(installation, cluster, tmp_path):
    (tmp_path / "model.py").write_text(
        "import floe\n"
        "def run_step(task):\n"
        "    print(task.step_index, flush=True)\n"
        "    return floe.Step.DONE if task.step_index == 2 else floe.Step.NEXT\n"
        "floe.connect().run_task(run_step)\n"
    )
    script = '"$0" "$1" | { read -r line; exec >"$2"; echo "$line"; cat; }'
    command = ["bash", "-c", script, installation.python, tmp_path / "model.py", tmp_path / "log"]
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--replace-processes", "--", *command)
    assert (tmp_path / "log").read_text().split() == ["0", "1", "2"]
