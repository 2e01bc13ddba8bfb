"""When a cut replaces a task's process, and what a restore does with files that it cannot simply roll back."""

import mmap
import os
import subprocess
from pathlib import Path

import pytest

from harness import get_program, wait_until

APPEND_RECORD = "with open('log', 'a') as log: print(task.step_index, file=log)"
PUBLISH_READ_ONLY_FILE = "os.system(f'echo {task.step_index} > new; chmod 444 new; mv -f new latest')"
OPEN_GZIP_FILE = "import gzip; log = gzip.open('log', 'at')"


def get_process_id(cluster):
    return wait_until(lambda: cluster.run_json("tasks", "job")["tasks"][0]["pid"], "the task has a process")


def finish_job(cluster, jobs):
    jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    return cluster.run_json("wait", "job")


def accept_inexact_files(cluster):
    """Resumes the job once its rollback has paused it."""
    wait_until(lambda: cluster.get_job("job")["state"] == "paused", "the job is paused")
    job = cluster.get_job("job")
    assert any(path in job["reason"] for path in job["untruncated_files"])
    cluster.run("resume", "job")


def run_after_checkpoint(cluster, jobs, statement, setup="", options=()):
    """Starts a job, and has one step after a checkpoint run `statement`. A repetition of that step does not."""
    step = f"if exists('go'): os.unlink('go'); {statement}; open('ran', 'w').close()"
    jobs.start_job("job", "--tasks=1", *options, setup=setup, step=step)
    cluster.run("checkpoint")
    jobs.create_files("go")
    jobs.wait_for_file("ran")


def describe_tree(directory):
    """Omits the times of directories, and the files' numbers of links."""
    entries = {}
    for path in directory.rglob("*"):
        status = path.lstat()
        contents = os.readlink(path) if path.is_symlink() else path.is_file() and (path.read_text(), status.st_mtime_ns)
        entries[str(path.relative_to(directory))] = (oct(status.st_mode), status.st_uid, status.st_gid, contents)
    return entries


def omit_times(tree):
    return {name: (mode, contents and contents[0]) for name, (mode, _, _, contents) in tree.items()}


def list_records(jobs):
    return [int(word) for word in (jobs.directory / "log").read_text().split()]


@pytest.mark.parametrize("setup, step", [("", APPEND_RECORD), ("log = open('log', 'a')", ""), (OPEN_GZIP_FILE, "")])
def test_checkpoint_replaces_no_process_that_has_written_a_file(cluster, jobs, setup, step):
    cluster.create(1)
    jobs.start_job("job", "--tasks=1", setup=setup, step=step)
    process_id = get_process_id(cluster)
    assert cluster.run_json("checkpoint")["unsynced_files"] == []
    jobs.wait_for_progress("job")
    assert get_process_id(cluster) == process_id


def test_checkpoint_names_a_file_that_it_cannot_flush(cluster, jobs):
    cluster.create(1)
    setup = "import tarfile; log = tarfile.open('log', 'w')"
    jobs.start_job("job", "--tasks=1", setup=setup, step="log.addfile(tarfile.TarInfo(str(task.step_index)))")
    process_id = get_process_id(cluster)
    checkpoint = cluster.run_json("checkpoint")
    assert checkpoint["unsynced_files"] == cluster.get_status()["unsynced_files"] == [str(jobs.directory / "log")]
    jobs.wait_for_progress("job")
    assert get_process_id(cluster) == process_id
    assert cluster.run_json("freeze")["unsynced_files"] == []
    cluster.run("restore", "--cut", checkpoint["cut"])
    assert jobs.get_states()["job"] == "paused"


def test_file_that_a_new_process_erases_is_named(cluster, jobs):
    cluster.create(1)
    step = "log.seek(0); print(task.step_index, file=log)"
    jobs.start_job("job", "--tasks=1", setup="log = open('log', 'w+')", step=step)
    jobs.wait_for_progress("job")
    cluster.run("pause", "job")
    cluster.run("resume", "job")
    assert finish_job(cluster, jobs)["untruncated_files"] == [str(jobs.directory / "log")]


def test_file_of_a_process_that_dies_in_its_exit_is_named(cluster, jobs):
    cluster.create(1)
    setup = "import atexit, tarfile; log = tarfile.open('log', 'w|gz'); atexit.register(os.kill, os.getpid(), 9)"
    jobs.start_job("job", "--tasks=1", setup=setup, step="log.addfile(tarfile.TarInfo(str(task.step_index)))")
    assert cluster.run_json("freeze")["unsynced_files"] == [str(jobs.directory / "log")]
    job = cluster.get_job("job")
    assert job["untruncated_files"] == [str(jobs.directory / "log")] and job["state"] == "paused"


@pytest.mark.parametrize("setup", ["", "client.set_neighbors([0, 3])"], ids=["barrier", "neighbors"])
def test_tasks_on_several_nodes_share_a_file(cluster, jobs, setup):
    cluster.create(3, checkpoint_interval="off")
    step = "print(task.step_index * 4 + task.index, ' ' * 1000, file=log)"
    jobs.start_job("job", "--tasks=4", setup=f"log = open('log', 'a'); {setup}", step=step)
    for command in ["checkpoint", "restore", "checkpoint", "restore"]:
        cluster.run(command)
        jobs.wait_for_progress("job")
    cluster.run("pause", "job")
    job = cluster.get_job("job")
    assert sorted(list_records(jobs)) == list(range(4 * job["step_index"])) and job["untruncated_files"] == []


def test_file_that_another_program_has_appended_to_is_kept_and_named(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", step=APPEND_RECORD)
    cluster.run("checkpoint")
    jobs.wait_for_progress("job")
    with (jobs.directory / "log").open("a") as log:
        print(-1234567890, file=log)
    cluster.run("restore")
    assert finish_job(cluster, jobs)["untruncated_files"] == [str(jobs.directory / "log")]
    assert -1234567890 in list_records(jobs)
    assert str(jobs.directory / "log") in cluster.run("status").stdout


@pytest.mark.parametrize("preparation, job_command, user_command, name, expected_text", [
    ("echo 1990 > old; echo 1991 > new; ln old input", "ln -f new input", "true", "new", "1991"),
    ("echo one > state", "echo two > new; mv new state", "ln state backup", "backup", "two"),
    ("true", "seq 20 > result", "echo notes > new; mv new result", "result", "notes"),
    ("true", "seq 20 > result", "echo notes > result", "result", "notes"),
    ("true", "echo one > result", "echo two > result; touch -d '2 minutes' result", "result", "two"),
    ("echo one > message", "rm message", "echo two > message", "message", "two"),
    ("echo one > part", "cat part > report", "echo 2 >> report", "report", "one 2"),
    ("mkdir a b; echo 1 > a/f; echo 2 > b/f", "rm -r a; mv b a", "echo 3 >> a/f", "a/f", "2 3"),
    ("echo 1 2 3 > table", "printf 4 1<> table", "printf '4 5' 1<> table", "table", "4 5 3"),
    ("echo 1 > table", "echo 2 >> table", "sed s/2/3/ table 1<> table", "table", "1 3"),
], ids=["hard_link", "backup", "replaced", "shortened", "edited", "delivered", "copied", "directory", "in_place",
        "appended_record"])
def test_restore_keeps_bytes_that_the_job_has_not_written(
        cluster, jobs, preparation, job_command, user_command, name, expected_text):
    cluster.create(1, checkpoint_interval="off")
    subprocess.run(preparation, shell=True, check=True, cwd=jobs.directory)
    run_after_checkpoint(cluster, jobs, f"assert os.system({job_command!r}) == 0")
    subprocess.run(user_command, shell=True, check=True, cwd=jobs.directory)
    cluster.run("restore")
    if name in ["message", "a/f", "table"] and ">>" not in job_command:  # The job has not only appended to it.
        accept_inexact_files(cluster)
    is_named = str(jobs.directory / name) in finish_job(cluster, jobs)["untruncated_files"]
    assert (jobs.directory / name).read_text().split() == expected_text.split()
    assert is_named == (name not in ["new", "backup"])


TREE = """
    mkdir -p tree/old/inner tree/other; cd tree; echo 1 > data; echo 2 > old/inner/data; touch old/empty
    ln -s data latest; mkfifo pipe; chmod 640 data; chmod 750 old; touch -d 2001-02-03 data
    [ "$(id -u)" != 0 ] || chown 12:34 data old
"""


@pytest.mark.parametrize("command", [
    "mkdir -p new/inner/; touch new/inner/empty; echo 3 > new/data; ln data hard; ln -s data soft; mkfifo new/pipe",
    "ln -sf old latest; ln -f old/inner/data data; set -C; : > lock",
    "mv data data.1; echo 3 > data; rm latest pipe; echo 4 > latest",
    "rm -r old; mkdir old; echo 3 > old/new",
    "mv old other/moved; mkdir staged; cp data staged; mv staged old",
    "chmod 700 data other; touch data; [ $(id -u) != 0 ] || chown 56 data other",
    "rm data latest; mkdir data latest; echo 3 > data/new; echo 4 > latest/new; rm -r old; echo 5 > old",
    "mv old/inner other; rm -r old; ln -s other old",
], ids=["creation", "forced_links", "rotation", "removal", "moved_directories", "attributes", "types", "redirection"])
def test_each_restore_brings_back_the_directories_links_and_attributes_of_its_cut(cluster, jobs, command):
    cluster.create(1, checkpoint_interval="off")
    subprocess.run(TREE, shell=True, check=True, cwd=jobs.directory)
    earlier_tree = describe_tree(jobs.directory / "tree")
    run_after_checkpoint(cluster, jobs, f"assert os.system({f'set -e; cd tree; {command}'!r}) == 0")
    later_tree = describe_tree(jobs.directory / "tree")
    earlier_cut = cluster.get_status()["last_cut"]
    cluster.run("pin", earlier_cut)
    later_cut = cluster.run_json("checkpoint")["cut"]
    for cut, expected_tree in [(earlier_cut, earlier_tree), (later_cut, later_tree), (earlier_cut, earlier_tree)]:
        cluster.run("restore", "--cut", cut)
        jobs.wait_for_progress("job")
        assert describe_tree(jobs.directory / "tree") == expected_tree
        assert cluster.get_job("job")["untruncated_files"] == []


def test_file_that_the_job_has_changed_through_a_new_link_is_named(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    (jobs.directory / "input").write_text("1\n")
    run_after_checkpoint(cluster, jobs, "os.system('ln input output; echo 2 > output')")
    cluster.run("restore")
    accept_inexact_files(cluster)
    assert finish_job(cluster, jobs)["untruncated_files"] == [f"{jobs.directory}/input", f"{jobs.directory}/output"]


def test_file_that_a_user_has_created_again_does_not_keep_an_unrelated_file(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    for name in ("command", "data"):
        (jobs.directory / name).write_text("1\n")
    run_after_checkpoint(cluster, jobs, "assert os.system('rm command; echo 2 > data') == 0")
    (jobs.directory / "command").write_text("another command\n")
    cluster.run("restore")
    accept_inexact_files(cluster)
    assert finish_job(cluster, jobs)["untruncated_files"] == [str(jobs.directory / "command")]
    names = ["command", "command.floe-1", "data"]
    assert [(jobs.directory / name).read_text() for name in names] == ["another command\n", "1\n", "1\n"]


@pytest.mark.parametrize("rotation", [
    "mv restart restart.old; write restart",
    "write new; rm restart.old; mv restart restart.old; mv new restart",
    "mv restart archive/restart; mv archive moved; mkdir archive; write restart; rm restart.old",
], ids=["rename", "replace", "directory"])
def test_each_restore_brings_back_the_rotated_restart_files_of_its_cut(cluster, jobs, rotation):
    def run_in_tree(command):  # The files are sparse, and larger than a log copies.
        return f"set -e; cd tree; write() {{ date +%N > $1; truncate -s 300M $1; }}; {command}"

    def describe_files():
        files = {}
        for path in filter(Path.is_file, (jobs.directory / "tree").rglob("*")):
            with path.open("rb") as file:
                status = path.stat()
                files[path] = (file.read(20), status.st_size, status.st_nlink)
        return files

    cluster.create(1, checkpoint_interval="off")
    (jobs.directory / "tree/archive").mkdir(parents=True)
    preparation = run_in_tree("write restart; write restart.old; echo 1 > summary")
    subprocess.run(preparation, shell=True, check=True, cwd=jobs.directory)
    earlier_files = describe_files()
    inode = (jobs.directory / "tree/restart").stat().st_ino
    command = run_in_tree(f"{rotation}; echo 2 > summary; echo 3 > result")
    run_after_checkpoint(cluster, jobs, f"assert os.system({command!r}) == 0")
    later_files = describe_files()
    earlier_cut = cluster.get_status()["last_cut"]
    cluster.run("pin", earlier_cut)
    later_cut = cluster.run_json("checkpoint")["cut"]
    for cut, expected_files in [(earlier_cut, earlier_files), (later_cut, later_files), (earlier_cut, earlier_files)]:
        cluster.run("restore", "--cut", cut)
        jobs.wait_for_progress("job")
        assert describe_files() == expected_files
        assert cluster.get_job("job")["untruncated_files"] == []
    assert (jobs.directory / "tree/restart").stat().st_ino == inode
    cluster.run("unpin", earlier_cut)
    for _ in range(4):
        cluster.run("checkpoint")
    wait_until(lambda: not list(cluster.directory.glob(".floe-undo-*/retained")), "the deleted files have expired")


# Each changes the file NAME. The descriptor 900 is one that the node does not have.
INDIRECT_CHANGES = {
    "descriptor": "exec 3>>NAME; echo 2 > /dev/fd/3",
    "high_descriptor": "exec 900>>NAME; echo 2 > /dev/fd/900",
    "stderr": "(echo 2 > /dev/stderr) 2>>NAME",
    "stdin": "(echo 2 > /dev/stdin) <NAME",
    "linked_stderr": "ln -s /dev/stderr inner; ln -s inner outer; (echo 2 > outer) 2>>NAME",
    "linked_directory": "ln -s /dev/fd descriptors; exec 3>>NAME; echo 2 > descriptors/3",
    "relative_stdout": "(cd /dev; echo 2 > ./stdout) >>NAME",
    "parent_descriptor": "exec 3>>NAME; (exec 3>&-; echo 2 > /proc/$$/fd/3)",
    "working_directory": "echo 2 > /proc/thread-self/cwd/NAME",
    "truncate_call": "perl -e 'truncate(q(/dev/stdout), 0) or die' >>NAME",
    "removal": "exec 3<.; rm /dev/fd/3/NAME",
    "rename": "exec 3<.; mv /dev/fd/3/NAME /proc/self/cwd/NAME.1",
    "mode": "exec 3<NAME; chmod 700 /dev/fd/3",
    "hard_link": "exec 3<NAME; ln -L /dev/fd/3 NAME.1",
    "dangling_link": "ln -s NAME.1 dangling; echo 2 > dangling",
}


def test_changes_through_symbolic_links_and_names_of_descriptors_are_undone(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    tree = jobs.directory / "tree"
    tree.mkdir()
    for name in INDIRECT_CHANGES:
        (tree / name).write_text("first\n")
    expected_tree = describe_tree(tree)
    script = "; ".join(command.replace("NAME", name) for name, command in INDIRECT_CHANGES.items())
    run_after_checkpoint(cluster, jobs, f"run(['bash', '-ec', {script!r}], cwd='tree', check=True)",
                         setup="from subprocess import run")
    cluster.run("restore")
    assert finish_job(cluster, jobs)["untruncated_files"] == []
    assert omit_times(describe_tree(tree)) == omit_times(expected_tree)


@pytest.mark.parametrize("command", ["echo 2 > .cache/new; mv .cache/new data", "mv data .cache/old"])
def test_file_that_is_renamed_from_or_to_an_unlogged_path_is_named(cluster, jobs, command):
    cluster.create(1, checkpoint_interval="off")
    (jobs.directory / "data").write_text("1\n")
    (jobs.directory / ".cache").mkdir()
    run_after_checkpoint(cluster, jobs, f"assert os.system({command!r}) == 0")
    cluster.run("restore")
    accept_inexact_files(cluster)
    assert finish_job(cluster, jobs)["untruncated_files"] == [str(jobs.directory / "data")]


def test_file_that_is_renamed_from_or_to_an_append_only_file_is_kept_and_named(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    for name in ("first_log", "second_log", "staged"):
        (jobs.directory / name).write_text(f"{name}\n")
    command = "mv first_log archive; echo new > first_log; mv staged second_log"
    options = ["--append-file=first_log", "--append-file=second_log"]
    run_after_checkpoint(cluster, jobs, f"assert os.system({command!r}) == 0", options=options)
    cluster.run("restore")
    accept_inexact_files(cluster)
    expected_paths = [str(jobs.directory / name) for name in ("archive", "first_log", "second_log", "staged")]
    assert sorted(finish_job(cluster, jobs)["untruncated_files"]) == expected_paths
    assert (jobs.directory / "archive").read_text() == "first_log\n"
    assert (jobs.directory / "second_log").read_text() == "staged\n"


def test_append_only_file_in_a_renamed_directory_is_kept_and_named(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    subprocess.run("mkdir run; echo 1 > run/log; echo 2 > run/data", shell=True, check=True, cwd=jobs.directory)
    command = "mv run archive; mkdir run; echo 3 > run/log"
    run_after_checkpoint(cluster, jobs, f"assert os.system({command!r}) == 0", options=["--append-file=run/log"])
    cluster.run("restore")
    accept_inexact_files(cluster)
    expected_paths = [str(jobs.directory / name) for name in ("archive", "archive/log", "run/log")]
    assert sorted(finish_job(cluster, jobs)["untruncated_files"]) == expected_paths
    assert [(jobs.directory / name).read_text() for name in ("archive/log", "run/data")] == ["1\n", "2\n"]


def test_record_before_a_yield_is_named_if_a_later_cut_repeats_its_step(cluster, jobs):
    cluster.create(1, checkpoint_interval="off", deadline="15s")
    step = f"""
        if task.index == 0:
            {APPEND_RECORD}
        elif task.step_index == 3:
            open("is_in_step", "w").close()
            while not exists("ignore_yields"):
                if task.should_yield():
                    return floe.Step.YIELD
                time.sleep(0.001)
            open("ignores_yields", "w").close()
            wait_for_file("job.done")
    """
    jobs.start_job("job", "--tasks=2", "--restartable", step=step)
    jobs.wait_for_file("is_in_step")
    for _ in range(3):  # The log of the record must outlast the cuts that precede it.
        cluster.run("checkpoint")
    jobs.create_files("ignore_yields")
    jobs.wait_for_file("ignores_yields")
    cluster.run("freeze", "--deadline=10s")
    cluster.cut_power()
    jobs.create_files("job.done")
    cluster.power_on()
    job = cluster.run_json("wait", "job")
    assert list_records(jobs) == [0, 1, 2, 3, 3]
    assert job["untruncated_files"] == [str(jobs.directory / "log")]


def test_new_directory_with_a_file_of_another_program_is_kept_and_named(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    run_after_checkpoint(cluster, jobs, "os.system('mkdir output; echo 1 > output/result')")
    jobs.create_files("output/notes")
    cluster.run("restore")
    assert finish_job(cluster, jobs)["untruncated_files"] == [str(jobs.directory / "output")]
    assert os.listdir(jobs.directory / "output") == ["notes"]


@pytest.mark.parametrize("opens_first", [True, False], ids=["open_file", "later_file"])
def test_writes_through_aio_are_undone_and_kept_in_a_copy(cluster, jobs, opens_first):
    cluster.create(1, checkpoint_interval="off")
    (jobs.directory / "data").write_text("0123")
    setup = f"""
        import ctypes, platform, struct
        call, context, data = ctypes.CDLL(None).syscall, ctypes.c_ulong(), ctypes.create_string_buffer(b"abcd")
        SETUP, SUBMIT, GET_EVENTS = (206, 209, 208) if platform.machine() == "x86_64" else (0, 2, 4)

        def write_data():
            descriptor = os.open("data", os.O_WRONLY) if {opens_first} else None
            assert call(SETUP, 1, ctypes.byref(context)) == 0
            descriptor = descriptor or os.open("data", os.O_WRONLY)
            request = struct.pack("16xHhIQQq16x", 1, 0, descriptor, ctypes.addressof(data), 4, 2)
            assert call(SUBMIT, context, ctypes.c_long(1), ctypes.byref(ctypes.c_char_p(request))) == 1
            assert call(GET_EVENTS, context, ctypes.c_long(1), ctypes.c_long(1), (ctypes.c_char * 32)(), None) == 1
            os.close(descriptor)
    """
    run_after_checkpoint(cluster, jobs, "write_data()", setup)
    cluster.run("restore")
    assert finish_job(cluster, jobs)["untruncated_files"] == [str(jobs.directory / "data")]
    assert [(jobs.directory / name).read_text() for name in ["data", "data.floe-1"]] == ["0123", "01abcd"]


def test_restore_names_the_directory_of_a_job_that_has_set_up_io_uring(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    run_after_checkpoint(cluster, jobs, "ctypes.CDLL(None).syscall(425, 1, (ctypes.c_char * 120)())", "import ctypes")
    cluster.run("restore")
    accept_inexact_files(cluster)
    assert finish_job(cluster, jobs)["untruncated_files"] == [f"{jobs.directory}/"]


def test_tasks_that_replace_one_file_at_once_have_each_rename_logged(cluster, jobs):
    cluster.create(2, checkpoint_interval="off")
    step = """
        for count in range(100):
            with open(f"new{task.index}", "w") as file:
                file.write("text")
            os.replace(f"new{task.index}", "latest")
    """
    jobs.start_job("job", "--tasks=4", step=step)
    cluster.wait_for_step("job", 2)  # Only the second step shows that the program replaces the file.
    cluster.run("checkpoint")
    jobs.wait_for_progress("job")
    cluster.run("restore")
    jobs.wait_for_progress("job")
    assert cluster.get_job("job")["untruncated_files"] == []


def test_tasks_that_are_killed_in_their_writes_leave_no_file_named(cluster, jobs):
    cluster.create(2, checkpoint_interval="off")
    step = """
        for count in range(20):
            with open("log", "ab") as log, open("data", "r+b") as data:
                log.write(b"%d\\n" % task.step_index)
                os.pwrite(data.fileno(), os.urandom(300000), 300000 * task.index)
    """
    (jobs.directory / "data").touch()
    jobs.start_job("job", "--tasks=4", step=step)
    cluster.run("checkpoint")
    for _ in range(3):
        jobs.wait_for_progress("job")
        cluster.run("restore")
    jobs.wait_for_progress("job")
    cluster.run("pause", "job")
    job = cluster.get_job("job")
    assert job["untruncated_files"] == []
    assert sorted(list_records(jobs)) == sorted(80 * list(range(job["step_index"])))


def test_log_that_the_step_of_a_new_process_truncates_is_copied(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    step = "global log; log = log or open('log', 'w'); print(task.step_index, file=log)"
    jobs.start_job("job", "--tasks=1", setup="log = None", step=step)
    cluster.run("pause", "job")
    cluster.run("resume", "job")
    jobs.wait_for_progress("job")
    job = finish_job(cluster, jobs)
    text = "".join((jobs.directory / name).read_text() for name in ["log.floe-1", "log"])
    assert text.split() == [str(index) for index in range(job["step_index"] + 1)]
    assert job["untruncated_files"] == [str(jobs.directory / "log")]


def test_continued_file_has_its_header_once(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    setup = "log = open('log', 'w'); print(-2, file=log, flush=True); print(-1, file=log)"
    jobs.start_job("job", "--tasks=1", setup=setup, step="print(task.step_index, file=log)")
    for command in ["checkpoint", "checkpoint", "restore"]:
        jobs.wait_for_progress("job")
        cluster.run(command)
    job = finish_job(cluster, jobs)
    assert list_records(jobs) == list(range(-2, job["step_index"] + 1)) and job["untruncated_files"] == []


def test_mapped_file_with_no_descriptor_is_rolled_back(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    (jobs.directory / "counter").write_bytes(bytes(8))
    setup = """
        import ctypes, mmap
        libc, descriptor = ctypes.CDLL(None), os.open("counter", os.O_RDWR)
        libc.mmap.restype = ctypes.POINTER(ctypes.c_int64)
        counter = libc.mmap(None, 8, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        os.close(descriptor)
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step="counter[0] += 1")
    cluster.run("checkpoint")
    jobs.wait_for_progress("job")
    cluster.run("restore")
    step_count = finish_job(cluster, jobs)["step_index"] + 1
    assert int.from_bytes((jobs.directory / "counter").read_bytes(), "little") == step_count


@pytest.mark.parametrize("has_second_link", [False, True])
def test_mapping_from_before_a_restore_cannot_change_the_file_unless_that_is_named(cluster, jobs, has_second_link):
    """The test's mapping stands for that of a child on a dropped machine."""
    cluster.create(1, checkpoint_interval="off")
    data = jobs.directory / "data"
    data.write_text("0")
    if has_second_link:
        os.link(data, jobs.directory / "link")
    script = "import mmap; file = open('data', 'r+b'); mmap.mmap(file.fileno(), 1)"
    run_after_checkpoint(cluster, jobs, f"run([sys.executable, '-c', {script!r}], check=True)",
                         setup="from subprocess import run")
    with data.open("r+b") as file, mmap.mmap(file.fileno(), 1) as mapping:
        cluster.run("restore")
        named_paths = finish_job(cluster, jobs)["untruncated_files"]
        mapping[0] = ord("1")
    assert (named_paths, data.read_text()) == (([str(data)], "1") if has_second_link else ([], "0"))


def test_cut_of_a_finished_job_gets_its_records_back(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", step=APPEND_RECORD)
    earlier_cut = cluster.run_json("checkpoint")["cut"]
    records = list(range(finish_job(cluster, jobs)["step_index"] + 1))
    later_cut = cluster.run_json("checkpoint")["cut"]
    cluster.run("restore", "--cut", earlier_cut)
    job = cluster.run_json("wait", "job")
    assert list_records(jobs) == list(range(job["step_index"] + 1)) != records
    cluster.run("restore", "--cut", later_cut)
    assert list_records(jobs) == records


def test_logs_expire_with_the_cuts(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", step=APPEND_RECORD)
    cluster.run("checkpoint")
    finish_job(cluster, jobs)
    assert list(cluster.directory.glob(".floe-undo-*"))
    for _ in range(4):
        cluster.run("checkpoint")
    wait_until(lambda: not list(cluster.directory.glob(".floe-undo-*")), "the job's logs are deleted")


def test_script_that_runs_again_appends_once_and_logs_in_its_working_directory(cluster, tmp_path, monkeypatch):
    cluster.create(1)
    cluster.run("down")
    configuration = cluster.get_node_directory(0) / "node.toml"
    lines = configuration.read_text().splitlines(keepends=True)
    configuration.write_text("".join(line for line in lines if not line.startswith("undo_directory")))
    cluster.power_on()
    monkeypatch.chdir(tmp_path)
    (tmp_path / "log").write_text("header\n")
    script = "echo first >> log; touch started; until [ -e done ]; do sleep 0.05; done; echo last >> log"
    cluster.run("run", "--name=job", "--tasks=1", "--background", "--", "sh", "-c", script)
    wait_until((tmp_path / "started").exists, "the script appends its first record")
    cluster.run("checkpoint")
    cluster.run("restore")
    (tmp_path / "done").touch()
    cluster.run("wait", "job")
    assert (tmp_path / "log").read_text().split() == ["header", "first", "last"]
    assert list(tmp_path.glob(".floe-undo-*"))


@pytest.mark.parametrize("options", [[], ["--allow-setuid"]], ids=["default", "setuid"])
def test_unprivileged_node_observes_files_unless_setuid_is_allowed(cluster, jobs, options):
    floe = [get_program("floe"), "--cluster", cluster.directory, "up", "--nodes=1", "--checkpoint-interval=off"]
    prefix = ["setpriv", "--bounding-set=-sys_admin,-dac_override", "--inh-caps=-all"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        prefix = []
    subprocess.run([*prefix, *floe], check=True)
    setup = "print(*(line for line in open('/proc/self/status') if line.startswith('NoNewPrivs')))"
    jobs.start_job("job", "--tasks=1", *options, setup=setup, step=f"{APPEND_RECORD}\n{PUBLISH_READ_ONLY_FILE}")
    cluster.wait_for_step("job", 2)  # Only the second step shows that the program replaces the file.
    cluster.run("checkpoint")
    jobs.wait_for_progress("job")
    cluster.run("restore")
    job = finish_job(cluster, jobs)
    assert cluster.run("logs", "job").stdout.split()[1] == ("0" if options else "1")
    assert job["untruncated_files"] == ([f"{jobs.directory}/"] if options else [])
    assert options or list_records(jobs) == list(range(job["step_index"] + 1))


def test_restore_keeps_the_file_that_a_private_mount_of_the_task_hides(cluster, tmp_path):
    cluster.create(1, checkpoint_interval="off")
    for name in ["hidden", "output"]:
        (tmp_path / name).mkdir()
    (tmp_path / "hidden/log").write_text("first note\n")
    script = "mount --bind output hidden; echo record > hidden/log; until [ -e done ]; do sleep 0.05; done"
    command = ["env", f"--chdir={tmp_path}", "unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    cluster.run("run", "--name=job", "--tasks=1", "--background", "--", *command)
    wait_until((tmp_path / "output/log").exists, "the task writes its file")
    cluster.run("checkpoint")
    (tmp_path / "hidden/log").write_text("other note\n")
    cluster.run("restore")
    accept_inexact_files(cluster)
    (tmp_path / "done").touch()
    assert cluster.run_json("wait", "job")["untruncated_files"] != []
    assert (tmp_path / "hidden/log").read_text() == "other note\n"


def test_signal_handler_fails_no_write(cluster, jobs):
    cluster.create(1)
    setup = """
        import ctypes, signal
        libc = ctypes.CDLL(None)
        signal.signal(signal.SIGALRM, lambda *_: None)
    """
    step = """
        signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
        for _ in range(1000):
            descriptor = libc.open(b"log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
            assert libc.write(descriptor, b"x", 1) == 1 and libc.close(descriptor) == 0
        signal.setitimer(signal.ITIMER_REAL, 0)
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step=step)
    assert finish_job(cluster, jobs)["state"] == "done"
