"""A cut holds the records that its own flush has written, and counts a file as flushed only with evidence."""

import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.scripted_job import TEMPLATE

DIRECTORY = Path(__file__).parent / "file_buffers"


def test_freeze_ends_a_process_whose_stream_a_library_may_use(installation, cluster, tmp_path):
    library = tmp_path / "librecords.so"
    installation.run("cc", "-shared", "-fPIC", "-o", library, DIRECTORY / "record_buffer.c")
    program = installation.compile_program(DIRECTORY / "library_history.c", library)
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", program, tmp_path / "log")
    cluster.wait_for_step("job", 5)
    assert cluster.run_json("freeze")["unsynced_files"] == []
    step_count = cluster.get_job("job")["step_index"]
    assert (tmp_path / "log").read_text().split() == [str(index) for index in range(step_count)]


def test_file_whose_first_write_is_the_flush_of_a_freeze_is_kept(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    setup = """
        import netCDF4
        dataset = netCDF4.Dataset("history", "w")
        steps = dataset.createVariable("steps", "i4", [dataset.createDimension("time").name])
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="steps[task.step_index] = task.step_index")
    cluster.run("freeze")
    contents = (jobs.directory / "history").read_bytes()
    cluster.cut_power()
    cluster.power_on()
    jobs.wait_for_progress("job")
    assert cluster.get_job("job")["untruncated_files"] == [str(jobs.directory / "history")]
    assert (jobs.directory / "history.floe-1").read_bytes() == contents


def test_job_runs_on_after_a_cut_inside_the_step_that_has_created_its_file(cluster, jobs):
    cluster.create(1, deadline="10s")
    step = """
        if task.step_index == 5:
            with open("result", "w+b") as result:
                wait_for_file("job.done")
    """
    jobs.start_job("job", "--tasks=1", "--restartable", setup="log = open('log', 'a')", step=step)
    jobs.wait_for_file("result")
    assert str(jobs.directory / "result") in cluster.run_json("freeze")["unsynced_files"]
    cluster.cut_power()
    cluster.power_on()
    assert jobs.get_states()["job"] == "running"


@pytest.mark.parametrize("command", ["checkpoint", "freeze"])
@pytest.mark.parametrize("pipeline", ["| grep .", "| tee log | grep .", "| tee log"])
def test_cut_holds_the_output_in_a_filter(installation, cluster, tmp_path, pipeline, command):
    cluster.create(1, checkpoint_interval="off")
    source = TEMPLATE.format(setup="", step="    print(task.step_index)")
    options = ["--name=job", "--tasks=1", "--background", "--", "sh", "-c", f'"$0" -c "$1" {pipeline}']
    floe = ["env", f"--chdir={tmp_path}", "floe", "--cluster", cluster.directory]
    installation.run(*floe, "run", *options, installation.python, source)
    cluster.wait_for_step("job", 5)
    named_paths = cluster.run_json(command)["unsynced_files"]
    cluster.run("restore", "--paused")
    step_count = cluster.get_job("job")["step_index"]
    assert cluster.run("logs", "job").stdout.split() == list(map(str, range(step_count))) and named_paths == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K9: no member of a compressed file ends after a step")
def test_cut_inside_a_restartable_step_holds_the_earlier_records_of_a_compressor(cluster, jobs):
    cluster.create(1, deadline="10s")
    step = """
        print(task.step_index, file=log)
        if task.step_index == 5:
            open("has_appended", "w").close()
            wait_for_file("job.done")
    """
    jobs.start_job("job", "--tasks=1", "--restartable", setup="import gzip; log = gzip.open('log', 'at')", step=step)
    jobs.wait_for_file("has_appended")
    cluster.run("freeze")
    assert subprocess.run(["zcat", jobs.directory / "log"], capture_output=True).stdout.startswith(b"0\n1\n")


@pytest.mark.parametrize("command", ["checkpoint", "freeze"])
def test_cut_flushes_files_and_does_not_wait_for_a_slow_callback(cluster, jobs, command):
    cluster.create(1, checkpoint_interval="off", deadline="20s")
    setup = """
        import netCDF4
        dataset = netCDF4.Dataset("history", "w", format="NETCDF3_CLASSIC")
        steps = dataset.createVariable("steps", "i4", [dataset.createDimension("time").name])
        client.set_cut_callback(lambda task: exists("is_slow") and wait_for_file("continue"))
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="steps[task.step_index] = task.step_index")
    jobs.create_files("is_slow")
    result = cluster.run_json(command)
    assert result["unsynced_files"] == [] and result["result"] == "completed"
    record_count = int.from_bytes((jobs.directory / "history").read_bytes()[4:8], "big")
    assert record_count == cluster.get_job("job")["step_index"]
    jobs.create_files("continue")
    wait_until(lambda: jobs.get_states()["job"] == "running", "the job is not paused")
