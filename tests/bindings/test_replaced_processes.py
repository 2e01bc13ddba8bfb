"""A checkpoint without a fault never changes what a program's files finally contain."""

import builtins
import fcntl
import gzip
import tarfile
from pathlib import Path

import netCDF4
import pytest

from harness.scripted_job import TEMPLATE

# The statements of the start, and those of each step. `open_log` takes a mode.
LOG_PROGRAMS = {
    "opened_in_a_step": ("log = None", "log = log or open_log('w')"),
    "truncated_in_a_step": ("log = None", "log = log or open_log('w').close() or open_log('a')"),
    "rotated": ("exists('log') and os.rename('log', 'log.old'); log = open_log('w')", ""),
    "rotated_and_appended": ("exists('log') and os.rename('log', 'log.old'); log = open_log('a')", ""),
    "deleted": ("exists('log') and os.remove('log'); log = open_log('w')", ""),
    "exclusive": ("log = open_log('x')", ""),
}
LOG_OPENERS = {"plain": "open('log', mode)", "gzip": "gzip.open('log', mode + 't')"}
ZARR_URL = 'f"file://{os.getcwd()}/history#mode=nczarr,file"'
SLEEPING_THREAD = "threading.Thread(target=time.sleep, args=[1000], daemon=True).start()"


def run_with_checkpoints(cluster, jobs):
    """Returns the number of steps, and the files that the checkpoints have named."""
    named_files = []
    for _ in range(2):
        named_files += cluster.run_json("checkpoint")["unsynced_files"]
        jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    return cluster.run_json("wait", "job")["step_index"] + 1, named_files


@pytest.mark.parametrize("opener", LOG_OPENERS)
@pytest.mark.parametrize("program", LOG_PROGRAMS)
def test_checkpoint_splits_no_log(cluster, jobs, program, opener):
    cluster.create(1)
    start, step = LOG_PROGRAMS[program]
    setup = f"import atexit, gzip\nopen_log = lambda mode: {LOG_OPENERS[opener]}\n{start}\n"
    setup += "atexit.register(lambda: log and log.close())"
    jobs.start_job("job", "--tasks=1", setup=setup, step=f"global log\n{step}\nprint(task.step_index, file=log)")
    step_count, named_files = run_with_checkpoints(cluster, jobs)
    contents = (jobs.directory / "log").read_bytes()
    assert (contents if opener == "plain" else gzip.decompress(contents)).split() == [
        b"%d" % index for index in range(step_count)
    ]
    assert named_files == []


@pytest.mark.parametrize("command", ['"$0" w raw && mv raw log', '"$0" stdout - | gzip > raw; gzip -d < raw >> log'])
def test_checkpoint_keeps_a_file_that_a_wrapper_moves(installation, cluster, jobs, command):
    cluster.create(1)
    program = installation.compile_program(Path(__file__).parent / "file_writers" / "writer.c", "-lnetcdf")
    options = ["--name=job", "--tasks=1", "--background", "--", "sh", "-c", command, program]
    installation.run("env", f"--chdir={jobs.directory}", "floe", "--cluster", cluster.directory, "run", *options)
    cluster.wait_for_step("job", 2)
    for _ in range(2):
        cluster.run("checkpoint")
        jobs.wait_for_progress("job")
    jobs.create_files("done")
    step_count = cluster.run_json("wait", "job")["step_index"] + 1
    assert (jobs.directory / "log").read_text().split() == [str(index) for index in range(step_count)]


@pytest.mark.parametrize("module", [builtins, gzip], ids=["plain", "gzip"])
def test_checkpoint_repeats_neither_the_start_nor_the_exit(cluster, jobs, module):
    cluster.create(1)
    setup = f"""
        import atexit, {module.__name__}
        log = {module.__name__}.open("log", "at")
        print("start", file=log)
        atexit.register(lambda: (print("exit", file=log), log.close()))
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="print(task.step_index, file=log)")
    step_count, named_files = run_with_checkpoints(cluster, jobs)
    with module.open(jobs.directory / "log", "rt") as log:
        assert log.read().split() == ["start", *map(str, range(step_count)), "exit"]
    assert named_files == []


@pytest.mark.parametrize("condition", ["True", "log.tell() == 0"])
def test_header_of_a_binary_log_is_not_repeated(cluster, jobs, condition):
    cluster.create(1)
    setup = f"log = open('log', 'ab', buffering=0); {condition} and log.write(b'%d\\n' % -os.getpid())"
    jobs.start_job("job", "--tasks=1", setup=setup, step="log.write(b'%d\\n' % task.step_index)")
    step_count, named_files = run_with_checkpoints(cluster, jobs)
    header, *records = map(int, (jobs.directory / "log").read_text().split())
    assert header < 0 and records == list(range(step_count)) and named_files == []


@pytest.mark.parametrize("thread", ["", SLEEPING_THREAD], ids=["flushed", "beside_thread"])
@pytest.mark.parametrize("is_created_in_a_step", [False, True])
@pytest.mark.parametrize("path, options", [
    (ZARR_URL, ""), ("'history'", ""), ("'history'", "diskless=True, persist=True"),
], ids=["zarr", "netcdf4", "diskless"])
def test_checkpoint_erases_no_recreated_dataset(cluster, jobs, path, options, is_created_in_a_step, thread):
    cluster.create(1)
    file_format = "NETCDF3_CLASSIC" if options else "NETCDF4"
    setup = f"""
        import functools, netCDF4, threading
        {thread}

        @functools.cache
        def get_variable():
            global dataset
            dataset = netCDF4.Dataset({path}, "w", format="{file_format}", {options})
            return dataset.createVariable("steps", "i4", [dataset.createDimension("time", 10000).name], fill_value=-1)

        {is_created_in_a_step} or get_variable()
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="get_variable()[task.step_index] = task.step_index")
    step_count, named_files = run_with_checkpoints(cluster, jobs)
    history = jobs.directory / "history"
    with netCDF4.Dataset(f"file://{history}#mode=nczarr,file" if history.is_dir() else history) as dataset:
        assert dataset["steps"][:step_count].filled(-1).tolist() == list(range(step_count))
    assert len(named_files) == (2 if thread and (options or path == ZARR_URL) else 0)


def test_task_that_creates_a_shared_file_exclusively_starts_once(cluster, jobs):
    cluster.create(1)
    setup = """
        try:
            log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_EXCL)
        except FileExistsError:
            log = os.open("log", os.O_RDWR)
        print("start")
    """
    step = "os.pwrite(log, b'%d' % task.index, 4 * task.step_index + task.index)"
    jobs.start_job("job", "--tasks=4", setup=setup, step=step)
    jobs.create_files("job.done")
    cluster.run("wait", "job")
    assert (jobs.directory / "log").read_bytes().startswith(b"0123")
    assert cluster.run("logs", "job").stdout.count("start") == 4


def test_checkpoint_changes_no_archive_and_no_preallocated_file(cluster, jobs):
    cluster.create(1)
    setup = """
        import atexit, tarfile
        archive, slots = tarfile.open("archive", "w"), open("slots", "wb")
        atexit.register(archive.close)
        slots.truncate(1 << 16)
    """
    step = "archive.addfile(tarfile.TarInfo(str(task.step_index))); slots.seek(task.step_index); slots.write(b'1')"
    jobs.start_job("job", "--tasks=1", setup=setup, step=step)
    step_count, _ = run_with_checkpoints(cluster, jobs)
    with tarfile.open(jobs.directory / "archive") as archive:
        assert archive.getnames() == [str(index) for index in range(step_count)]
    assert (jobs.directory / "slots").read_bytes().rstrip(b"\0") == b"1" * step_count


@pytest.mark.parametrize("printer", [
    "print(-1)",
    pytest.param("import atexit; atexit.register(print, -1)", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="W910: a checkpoint ends the process to close the compressor")),
], ids=["start", "exit"])
def test_checkpoint_repeats_no_line_of_a_compressed_pipeline(installation, cluster, jobs, printer):
    cluster.create(1)
    source = TEMPLATE.format(setup=printer, step="    print(task.step_index)")
    command = ["sh", "-c", '"$0" -c "$1" | gzip > log', installation.python, source]
    options = ["--name=job", "--tasks=1", "--background", "--", *command]
    installation.run("env", f"--chdir={jobs.directory}", "floe", "--cluster", cluster.directory, "run", *options)
    cluster.wait_for_step("job", 2)
    step_count, _ = run_with_checkpoints(cluster, jobs)
    lines = gzip.decompress((jobs.directory / "log").read_bytes()).split()
    assert sorted(map(int, lines)) == list(range(-1, step_count))


def test_checkpoint_completes_beside_a_thread_that_outlives_its_task(cluster, jobs):
    cluster.create(1, deadline="8s")
    setup = """
        import threading
        threading.Thread(target=wait_for_file, args=["job.done"]).start()
        log = open("log", "a")
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="print(task.step_index, file=log)")
    assert cluster.run_json("checkpoint", exit_code=None)["result"] == "completed"


def test_cut_does_not_name_the_closed_file_of_a_lingering_process(cluster, jobs):
    cluster.create(1)
    setup = """
        import gzip, threading
        log = gzip.open("log.gz", "at")
        run_task, client.run_task = client.run_task, lambda step: (run_task(step), log.close())
    """
    step = "threading.active_count() > 1 or threading.Thread(target=time.sleep, args=[1000]).start()"
    jobs.start_job("job", "--tasks=1", setup=setup, step=f"print(task.step_index, file=log); {step}")
    assert cluster.run_json("freeze")["unsynced_files"] == []
    step_count = cluster.get_job("job")["step_index"]
    assert gzip.decompress((jobs.directory / "log.gz").read_bytes()).split() == [b"%d" % i for i in range(step_count)]


def test_flush_releases_no_lock(cluster, jobs):
    cluster.create(1)
    setup = "import fcntl, netCDF4; dataset = netCDF4.Dataset('history', 'w'); log = open('log', 'a')\n"
    jobs.start_job("job", "--tasks=1", setup=setup + "fcntl.lockf(log, fcntl.LOCK_EX)")
    cluster.run("checkpoint")
    with open(jobs.directory / "log", "a") as log, pytest.raises(BlockingIOError):
        fcntl.lockf(log, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_cut_closes_the_copy_of_a_file_that_a_child_has(cluster, jobs):
    cluster.create(1)
    setup = """
        log = open("log", "a")
        reader, writer = map(open, os.pipe(), "rw")
        if os.fork() == 0:
            writer.close()
            log.writelines(reader)
            log.close()
            os._exit(0)
        import atexit
        atexit.register(lambda: (writer.close(), os.wait()))
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="print(task.step_index, file=writer, flush=True)")
    cluster.run("freeze")
    step_count = cluster.get_job("job")["step_index"]
    assert (jobs.directory / "log").read_text().split() == [str(index) for index in range(step_count)]


def test_cut_reports_a_fortran_file_that_could_not_be_written(installation, cluster, tmp_path):
    # With a backtrace, libgfortran handles SIGXFSZ.
    program = installation.compile_program(Path(__file__).parent / "file_buffers" / "history.f90", "-fno-backtrace")
    command = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh", program, tmp_path / "log"]
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command)
    cluster.wait_for_step("job", 5)
    assert cluster.run_json("freeze")["unsynced_files"] == [str(tmp_path / "log")]
    assert "a write failed" in cluster.run("logs", "job").stderr
