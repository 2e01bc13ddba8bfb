"""A file that a new process continues behaves as it would in a single process."""

import gzip
from pathlib import Path

import numpy as np
import pytest

OPEN_FOR_UPDATE = "log = open('log', 'r+b' if exists('log') else 'w+b')"
REOPENING_PIPELINE = '"$0" "$1" | while read -r line; do exec >"$2"; echo "$line"; done'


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


def test_first_step_reads_the_only_earlier_record(cluster, jobs):
    step = "if not calls: calls.append(1); log.write(b'second' if log.read() else b'first'); log.flush()"
    run_in_two_processes(cluster, jobs, f"{OPEN_FOR_UPDATE}; calls = []", step)
    assert (jobs.directory / "log").read_bytes() == b"firstsecond"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W914: fromfile seeks to the moved position")
def test_array_functions_read_and_extend_the_only_earlier_record(cluster, jobs):
    step = "if not calls: calls.append(1); numpy.array([len(numpy.fromfile(log, int)) + 5]).tofile(log)"
    run_in_two_processes(cluster, jobs, f"import numpy; {OPEN_FOR_UPDATE}; calls = []", step)
    assert np.fromfile(jobs.directory / "log", int).tolist() == [5, 6]


@pytest.mark.parametrize("statement", ["log.read(6)", "log.seek(6)"])
def test_records_follow_a_header_that_the_start_has_passed(cluster, jobs, statement):
    (jobs.directory / "log").write_bytes(b"header")
    step_count = run_in_two_processes(cluster, jobs, f"{OPEN_FOR_UPDATE}; {statement}", "log.write(b'x'); log.flush()")
    assert (jobs.directory / "log").read_bytes() == b"header" + b"x" * step_count


def test_step_that_seeks_to_its_own_position_keeps_the_only_earlier_record(cluster, jobs):
    step = "if not calls: calls.append(1); numpy.array([exists('is_resumed')], int).tofile(log)"
    run_in_two_processes(cluster, jobs, f"import numpy; {OPEN_FOR_UPDATE}; calls = []", step)
    assert np.fromfile(jobs.directory / "log", int).tolist() == [0, 1]


def test_records_follow_a_header_that_only_the_first_start_writes(cluster, jobs):
    setup = f"{OPEN_FOR_UPDATE}; log.read(6) or log.write(b'header')"
    step_count = run_in_two_processes(cluster, jobs, setup, "log.write(b'x'); log.flush()")
    assert (jobs.directory / "log").read_bytes() == b"header" + b"x" * step_count


@pytest.mark.parametrize("arguments", [
    [],
    pytest.param(
        ["thread"], marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="L1070: a thread may use it")
    ),
], ids=["alone", "thread"])
def test_records_follow_a_header_that_a_cpp_stream_has_read(installation, cluster, tmp_path, arguments):
    program = installation.compile_program(Path(__file__).parent / "file_writers" / "header_reader.cc")
    cluster.create(1)
    options = ["--name=job", "--tasks=1", "--replace-processes"]
    installation.run_job(cluster.directory, *options, "--", program, tmp_path / "log", *arguments)
    assert (tmp_path / "log").read_text() == "header0123"
    assert cluster.get_job("job")["untruncated_files"] == []


@pytest.mark.parametrize("source, ways", [
    ("running_sum.cc", ["descriptor", "cloexec", "stream", "fstream"]),
    ("running_sum.f90", ["stream", "sequential"]),
])
def test_each_step_in_its_own_process_reads_the_earlier_records(installation, cluster, tmp_path, source, ways):
    program = installation.compile_program(Path(__file__).parent / "file_writers" / source)
    cluster.create(1)
    for way in ways:
        options = [f"--name={way}", "--tasks=1", "--replace-processes"]
        installation.run_job(cluster.directory, *options, "--", program, way, tmp_path / way)
        records = np.fromfile(tmp_path / way, np.int32)
        assert (records[1::3] if way == "sequential" else records).tolist() == [1, 2, 4, 8], way
        assert cluster.get_job(way)["untruncated_files"] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W914: a step that reads needs the start's position")
def test_first_step_sees_the_end_of_a_file_that_it_could_read(cluster, jobs):
    step_count = run_in_two_processes(cluster, jobs, OPEN_FOR_UPDATE, "log.write(b'%8d' % log.tell()); log.flush()")
    assert list(map(int, (jobs.directory / "log").read_bytes().split())) == list(range(0, 8 * step_count, 8))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W1063: the node does not compare compressed records")
def test_start_that_compresses_its_history_again_repeats_no_record(cluster, jobs):
    setup = """
        import gzip
        count, log = client.open_array("count", 1, "int64"), gzip.open("log", "wt")
        log.writelines(f"{index}\\n" for index in range(count[0]))
    """
    step_count = run_in_two_processes(cluster, jobs, setup, "print(task.step_index, file=log); count[0] += 1")
    assert list(map(int, gzip.open(jobs.directory / "log").read().split())) == list(range(step_count))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W1064: libgfortran ends the record at each exit")
def test_new_process_continues_the_line_of_nonadvancing_output(installation, cluster, tmp_path):
    (tmp_path / "line.f90").write_text(f"""
        use floe
        type(floe_client) :: client
        open (10, file='{tmp_path}/log')
        call floe_connect(client)
        call floe_run_task(client, run_step)
        contains
        integer function run_step(task)
          type(floe_task), intent(in) :: task
          write (10, '(i1)', advance='no') task%step_index
          run_step = merge(floe_step_done, floe_step_next, task%step_index == 2)
        end function
        end
    """)
    program = installation.compile_program(tmp_path / "line.f90", "-ffree-line-length-none")
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--replace-processes", "--", program)
    assert (tmp_path / "log").read_text() == "012\n"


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


def run_pipeline_with_replacements(installation, cluster, directory, script):
    """`script` runs the model as "$0" "$1". Each of its three steps prints its index, in a process of its own."""
    (directory / "model.py").write_text(
        "import floe\n"
        "def run_step(task):\n"
        "    print(task.step_index, flush=True)\n"
        "    return floe.Step.DONE if task.step_index == 2 else floe.Step.NEXT\n"
        "floe.connect().run_task(run_step)\n"
    )
    command = ["bash", "-c", script, installation.python, directory / "model.py", directory / "log"]
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--replace-processes", "--", *command)
    return (directory / "log").read_text().split()


@pytest.mark.parametrize("script", [
    '"$0" "$1" | { read -r line; exec >"$2"; echo "$line"; cat; }',
    '{ "$0" "$1"; true; } | { read -r line; exec >"$2"; echo "$line"; cat; }',
    '"$0" "$1" | cat | { read -r line; { echo "$line"; cat; } | tee "$2"; }',
    '"$0" "$1" | tee "$2"',
])
def test_filter_that_opens_its_file_late_loses_no_line(installation, cluster, tmp_path, script):
    assert run_pipeline_with_replacements(installation, cluster, tmp_path, script) == ["0", "1", "2"]
    assert cluster.get_job("job")["untruncated_files"] == []


def test_filter_that_replaces_its_file_for_each_line_keeps_only_the_last(installation, cluster, tmp_path):
    script = '"$0" "$1" | while read -r line; do echo "$line" >"$2"; done'
    assert run_pipeline_with_replacements(installation, cluster, tmp_path, script) == ["2"]


@pytest.mark.parametrize("script, statement", [
    ('yes | "$0" "$1" "$2"', "global log; log = open(sys.argv[1], 'w'); print(index, file=log, flush=True)"),
    (REOPENING_PIPELINE, "print(index, flush=True)"),
    pytest.param(
        REOPENING_PIPELINE, "if index > 0: print(index, flush=True)",
        marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="W1071: it resembles a late tee"),
    ),
], ids=["model", "filter", "filter_with_one_record"])
def test_pipe_reader_that_truncates_its_file_for_each_record_keeps_only_the_last(
    installation, cluster, tmp_path, script, statement
):
    (tmp_path / "model.py").write_text(
        "import floe, sys\n"
        "def run_step(task):\n"
        "    for index in [0, 1] if task.step_index == 0 else [2]:\n"
        f"        {statement}\n"
        "    return floe.Step.DONE if task.step_index == 1 else floe.Step.NEXT\n"
        "floe.connect().run_task(run_step)\n"
    )
    command = ["bash", "-c", script, installation.python, tmp_path / "model.py", tmp_path / "log"]
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--replace-processes", "--", *command)
    assert (tmp_path / "log").read_text() == "2\n"


def test_replacement_continues_a_file_whose_first_write_was_that_of_the_exit(installation, cluster, tmp_path):
    script = 'exec 3>"$2"; line=$("$0" "$1"); echo "$line" >&3'
    assert run_pipeline_with_replacements(installation, cluster, tmp_path, script) == ["0", "1", "2"]
