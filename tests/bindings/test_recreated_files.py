"""A move or a restore starts a new process, whose start may erase the records of earlier steps."""

import re

import pytest

RECORD = "b'<%04d>' % task.step_index"
APPEND = f"with open('log', 'ab') as log: log.write({RECORD})"
PREALLOCATE = "log = open('log', 'w+b', buffering=0); log.truncate(60000)"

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
HARMLESS_PROGRAMS = {
    "start_file": ("exists('pid') and os.remove('pid'); print(os.getpid(), file=open('pid', 'w'), flush=True)", ""),
    "published_start_file": ("print(1, file=open('new', 'w'), flush=True); os.rename('new', 'options')", ""),
    "temporary_start_file": ("print(1, file=open('new', 'w'), flush=True); os.remove('new')", ""),
    "rewritten_in_each_step": ("", f"open('log', 'w').close()\n{APPEND}"),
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


@pytest.mark.xfail(reason="L542: a file that is opened only twice looks like one that each step rewrites", strict=True)
def test_single_record_that_a_new_process_erases_is_named(cluster, jobs):
    step = f"global is_created\nif not is_created:\n    is_created = open('log', 'w').close() is None\n    {APPEND}"
    assert run_in_three_processes(cluster, jobs, "is_created = False", step)["untruncated_files"] != []


def test_outputs_of_steps_that_a_new_process_deletes_are_named(cluster, jobs):
    setup = "os.system('rm -rf output; mkdir output')"
    step = "task.step_index == 1 and os.system('echo 1 > output/first')"
    job = run_in_three_processes(cluster, jobs, setup, step)
    assert job["untruncated_files"] == [str(jobs.directory / "output/first")]


@pytest.mark.parametrize("program", HARMLESS_PROGRAMS)
def test_file_without_earlier_records_is_neither_copied_nor_named(cluster, jobs, program):
    assert run_in_three_processes(cluster, jobs, *HARMLESS_PROGRAMS[program])["untruncated_files"] == []
    assert not list(jobs.directory.glob("*.floe-*"))
