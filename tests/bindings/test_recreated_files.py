"""A move or a restore starts a new process, whose start may erase the records of earlier steps."""

import os
import re
import resource

import pytest

from harness import wait_until

RECORD = "b'<%04d>' % task.step_index"
APPEND = f"with open('log', 'ab') as log: log.write({RECORD})"
PREALLOCATE = "log = open('log', 'w+b', buffering=0); log.truncate(60000)"
ONCE = "from pathlib import Path; import itertools; once = lambda calls=itertools.count(): next(calls) == 0"

# The statements of the start, and those of each step.
ERASING_PROGRAMS = {
    "preallocated": (PREALLOCATE, f"os.pwrite(log.fileno(), {RECORD}, 6 * task.step_index)"),
    "mapped": (f"{PREALLOCATE}; import mmap; view = mmap.mmap(log.fileno(), 0)",
               f"view.seek(6 * task.step_index); view.write({RECORD})"),
    "deleted_if_present": ("exists('log') and os.remove('log'); open('log', 'a').close()", APPEND),
    "replaced_by_rename": ("open('new', 'w').close(); os.rename('new', 'log')", APPEND),
    "rotated": ("exists('log') and os.rename('log', 'log.old')", APPEND),
    "created_in_a_step": ("import functools; create = functools.cache(lambda: open('log', 'w').close())",
                          f"create()\n{APPEND}"),
}
# The statements of each step, after ONCE.
NAMED_PROGRAMS = {
    "reopened_once": f"if once():\n    open('log', 'w').close()\n    {APPEND}",
    "deleted": f"if once():\n    Path('log').unlink(missing_ok=True)\n    {APPEND}",
    "replaced_by_rename": "once() and (Path('new').write_text('1'), os.rename('new', 'log'))",
    # As H5Fcreate does.
    "opened_before_the_truncation": "once() and (open('log', 'a').close(), Path('log').write_text('1'))",
    # As a Fortran unit at its default position does.
    "truncated_after_the_record": "if once():\n    log = os.open('log', os.O_RDWR | os.O_CREAT)\n"
                                  "    os.ftruncate(log, os.write(log, b'1')); os.close(log)",
    "also_emptied_periodically": f"(once() or task.step_index % 2 == 0) and open('log', 'w').close()\n{APPEND}",
}
HARMLESS_PROGRAMS = {
    "start_file": ("exists('pid') and os.remove('pid'); print(os.getpid(), file=open('pid', 'w'), flush=True)", ""),
    "published_start_file": ("print(1, file=open('new', 'w'), flush=True); os.rename('new', 'options')", ""),
    "temporary_start_file": ("print(1, file=open('new', 'w'), flush=True); os.remove('new')", ""),
    "rewritten_in_each_step": ("", f"open('log', 'w').close()\n{APPEND}"),
    "reopened_in_each_rewrite": ("", f"open('log', 'w').close()\n{APPEND}\n{APPEND}\n{APPEND}"),
    "published_in_each_step": (ONCE, "Path('new').write_text('1'); os.rename('new', 'log')"),
    "rotated_in_each_step": (ONCE, "exists('log') and os.rename('log', 'log.old'); Path('log').write_text('1')"),
    "old_outputs_deleted": (ONCE, "Path(f'log{task.step_index}').write_text('1')\n"
                                  "Path(f'log{task.step_index - 2}').unlink(missing_ok=True)"),
}


def run_in_three_processes(cluster, jobs, setup, step):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", setup=setup, step=step)
    for _ in range(2):
        jobs.wait_for_progress("job")
        cluster.run("pause", "job")
        cluster.run("resume", "job")
    jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    return cluster.run_json("wait", "job")


@pytest.mark.parametrize("program", ERASING_PROGRAMS)
def test_records_that_a_new_process_erases_are_copied_and_named(cluster, jobs, program):
    job = run_in_three_processes(cluster, jobs, *ERASING_PROGRAMS[program])
    records = [record for path in jobs.directory.glob("log*") for record in re.findall(rb"<(\d+)>", path.read_bytes())]
    assert sorted(map(int, records)) == list(range(job["step_index"] + 1))
    assert job["untruncated_files"] == [str(jobs.directory / ("log.old" if program == "rotated" else "log"))]


@pytest.mark.parametrize("earlier_file_count", [0, 100, 2100])
def test_single_record_that_a_new_process_erases_is_copied_and_named(cluster, jobs, earlier_file_count):
    """2100 files exceed the keys in a job's record."""
    step = f"""
        for index in range({earlier_file_count} if task.step_index == 0 else 0):
            with open(f'other{{index}}', 'w') as file: file.write('1')
        if once():
            with open('log', 'wb') as log: log.write({RECORD})
    """
    job = run_in_three_processes(cluster, jobs, ONCE, step)
    assert job["untruncated_files"] == [str(jobs.directory / "log")]
    assert len({path.read_bytes() for path in jobs.directory.glob("log*")}) == 3


@pytest.mark.parametrize("program", NAMED_PROGRAMS)
def test_file_that_a_step_of_each_process_erases_is_named(cluster, jobs, program):
    job = run_in_three_processes(cluster, jobs, ONCE, NAMED_PROGRAMS[program])
    assert job["untruncated_files"] == [str(jobs.directory / "log")]


def test_large_output_of_one_step_is_copied_by_each_process(cluster, jobs):
    job = run_in_three_processes(cluster, jobs, ONCE, "once() and Path('log').write_bytes(bytes(17 << 20))")
    assert job["untruncated_files"] == [str(jobs.directory / "log")]
    assert sorted(path.name for path in jobs.directory.glob("log*")) == ["log", "log.floe-1", "log.floe-2"]


def test_records_that_the_step_of_a_new_process_overwrites_are_copied_and_named(cluster, jobs):
    setup = "import functools; get_log = functools.cache(lambda: os.open('log', os.O_CREAT | os.O_WRONLY))"
    job = run_in_three_processes(cluster, jobs, setup, f"os.write(get_log(), {RECORD})")
    assert job["untruncated_files"] == [str(jobs.directory / "log")]
    assert (jobs.directory / "log.floe-1").read_bytes().startswith(b"<0000><0001><0002>")


def test_file_that_a_process_with_libnetcdf_reads_and_replaces_is_named(cluster, jobs):
    step = "if once(): exists('log') and Path('log').read_text(); Path('log').write_text('1')"
    job = run_in_three_processes(cluster, jobs, f"{ONCE}; import netCDF4", step)
    assert job["untruncated_files"] == [str(jobs.directory / "log")]


def test_job_pauses_if_the_records_that_its_start_would_erase_cannot_be_kept(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", setup=PREALLOCATE, step=ERASING_PROGRAMS["preallocated"][1])
    cluster.run("pause", "job")
    contents = (jobs.directory / "log").read_bytes()
    process_id = cluster.get_process_group(0)
    limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE)
    os.truncate(jobs.directory / "log", 1 << 40)  # Sparse, and larger than any other file of the node.
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (1 << 39, limits[1]))
    cluster.run("resume", "job", exit_code=None)
    wait_until(lambda: "cannot keep a copy" in cluster.get_job("job")["reason"], "the job has a reason")
    wait_until(lambda: jobs.get_states()["job"] == "paused", "the job pauses")
    os.truncate(jobs.directory / "log", len(contents))
    assert (jobs.directory / "log").read_bytes() == contents
    cluster.run("resume", "job")
    jobs.wait_for_progress("job")
    assert (jobs.directory / "log.floe-1").read_bytes() == contents


def test_outputs_of_steps_that_a_new_process_deletes_are_named(cluster, jobs):
    setup = "os.system('rm -rf output; mkdir output')"
    step = "task.step_index == 1 and os.system('echo 1 > output/first')"
    job = run_in_three_processes(cluster, jobs, setup, step)
    assert job["untruncated_files"] == [str(jobs.directory / "output/first")]


@pytest.mark.parametrize("program", HARMLESS_PROGRAMS)
def test_file_without_earlier_records_is_neither_copied_nor_named(cluster, jobs, program):
    assert run_in_three_processes(cluster, jobs, *HARMLESS_PROGRAMS[program])["untruncated_files"] == []
    assert not list(jobs.directory.glob("*.floe-*"))
