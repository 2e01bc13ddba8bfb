"""A cut that replaces a task's process in order to close its files."""

from pathlib import Path

import pytest


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@expect_failure("K9: the first checkpoint splits a log that each process truncates in its first step")
def test_checkpoint_keeps_a_log_that_is_opened_inside_a_step(cluster, jobs):
    cluster.create(1)
    step = """
        if not logs:
            logs.append(open("log", "w"))
        print(task.step_index, file=logs[0])
    """
    jobs.start_job("job", "--tasks=1", setup="logs = []", step=step)
    cluster.run("checkpoint")
    jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    cluster.run("wait", "job")
    assert (jobs.directory / "log").read_text().split()[0] == "0"


@expect_failure("K9: a checkpoint waits 10 s for a thread that outlives floe_run_task")
def test_checkpoint_completes_beside_a_thread_that_outlives_its_task(cluster, jobs):
    cluster.create(1, deadline="8s")
    setup = """
        import threading
        threading.Thread(target=wait_for_file, args=["job.done"]).start()
        log = open("log", "a")
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="print(task.step_index, file=log)")
    assert cluster.run_json("checkpoint", exit_code=None)["result"] == "completed"


def test_cut_reports_a_fortran_file_that_could_not_be_written(installation, cluster, tmp_path):
    # With a backtrace, libgfortran handles SIGXFSZ.
    program = installation.compile_program(Path(__file__).parent / "file_buffers" / "history.f90", "-fno-backtrace")
    command = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh", program, tmp_path / "log"]
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command)
    cluster.wait_for_step("job", 5)
    assert cluster.run_json("freeze")["unsynced_files"] == [str(tmp_path / "log")]
    assert "a write failed" in cluster.run("logs", "job").stderr
