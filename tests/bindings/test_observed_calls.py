"""The node sees each way in which a task changes a file, or says that it cannot, and its filter breaks no call."""

import contextlib
import os
import platform
import subprocess
import sys
from pathlib import Path

import pytest

from harness import file_server, get_program, wait_until

# On i386: open("log", O_RDWR | O_CREAT, 0644), {calls} with that descriptor in ebx, and exit.
PROGRAM_OF_32_BITS = """.globl _start
_start: mov $5, %eax; mov $path, %ebx; mov $0102, %ecx; mov $0644, %edx; int $0x80; mov %eax, %ebx
        {calls}
        mov $1, %eax; xor %ebx, %ebx; int $0x80
path: .asciz "log"
new_path: .asciz "moved"
segment: .long path, 3
"""
CALLS_OF_32_BITS = {
    "write": "mov $4, %eax; mov $path, %ecx; mov $3, %edx; int $0x80",
    "writev": "mov $146, %eax; mov $segment, %ecx; mov $1, %edx; int $0x80",
    "pwrite64": "mov $181, %eax; mov $path, %ecx; mov $3, %edx; mov $70000, %esi; xor %edi, %edi; int $0x80",
    "ftruncate64": "mov $194, %eax; mov $2, %ecx; xor %edx, %edx; int $0x80",
    "rename": "mov $38, %eax; mov $path, %ebx; mov $new_path, %ecx; int $0x80",
    "mmap2": "mov %ebx, %edi; mov $192, %eax; xor %ebx, %ebx; mov $4096, %ecx; mov $3, %edx; mov $1, %esi;"
             "mov $20, %ebp; int $0x80; movb $65, (%eax)",
}
MAP_COUNTER = """
import ctypes, mmap
libc, descriptor = ctypes.CDLL(None), os.open("new", os.O_RDWR | os.O_CREAT)
os.write(descriptor, open("counter", "rb").read() if exists("counter") else bytes(8))
libc.mmap.restype = ctypes.POINTER(ctypes.c_int64)
counter = libc.mmap(None, 8, {protection}, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
assert libc.mprotect(counter, 8, mmap.PROT_READ | mmap.PROT_WRITE) == 0
os.close(descriptor)
os.rename("new", "counter")
"""


def restore_after_command(cluster, jobs, command):
    """One step after a checkpoint runs `command`. Returns the job once the restore has rolled its files back."""
    step = f"if exists('.cache/go'): assert os.system({command!r}) == 0; os.rename('.cache/go', '.cache/ran')"
    (jobs.directory / ".cache").mkdir()
    jobs.start_job("job", "--tasks=1", step=step)
    cluster.run("checkpoint")
    jobs.create_files(".cache/go")
    jobs.wait_for_file(".cache/ran")
    cluster.run("restore")
    first_step_index = cluster.get_job("job")["step_index"]

    def get_settled_job():
        job = cluster.get_job("job")
        return job if job["state"] == "paused" or job["step_index"] > first_step_index else None

    return wait_until(get_settled_job, "the job runs a step or pauses")


def build_program_of_32_bits(directory, calls):
    if platform.machine() != "x86_64":
        pytest.skip("needs i386 programs")
    subprocess.run("as --32 -o tool.o && ld -m elf_i386 -o tool tool.o", shell=True, text=True, cwd=directory,
                   input=PROGRAM_OF_32_BITS.format(calls=calls), check=True)


@pytest.mark.parametrize("call", CALLS_OF_32_BITS)
def test_restore_undoes_the_change_of_a_program_of_32_bits(cluster, jobs, call):
    build_program_of_32_bits(jobs.directory, CALLS_OF_32_BITS[call])
    cluster.create(1, checkpoint_interval="off")
    contents = b"records\n" * 20000
    (jobs.directory / "log").write_bytes(contents)
    job = restore_after_command(cluster, jobs, "cp log .cache/log && ./tool && ! cmp -s log .cache/log")
    assert job["state"] == "running" and (jobs.directory / "log").read_bytes() == contents
    assert not (jobs.directory / "moved").exists()
    assert job["untruncated_files"] == ([str(jobs.directory / "log")] if call == "mmap2" else [])


def test_restore_names_the_directory_after_an_untranslated_call_of_32_bits(cluster, jobs):
    send_file = "mov $187, %eax; mov %ebx, %ecx; xor %edx, %edx; mov $1, %esi; int $0x80"
    build_program_of_32_bits(jobs.directory, send_file)
    cluster.create(1, checkpoint_interval="off")
    assert restore_after_command(cluster, jobs, "./tool")["untruncated_files"] == [f"{jobs.directory}/"]


@pytest.mark.skipif(os.getuid() != 0, reason="needs capabilities to drop")
def test_restore_names_the_directory_after_an_execute_only_program(cluster, jobs):
    floe = [get_program("floe"), "--cluster", cluster.directory, "up", "--nodes=1", "--checkpoint-interval=off"]
    subprocess.run(["setpriv", "--bounding-set=-all", "--inh-caps=-all", *floe], check=True)
    subprocess.run("install -m 111 /usr/bin/tee tool", shell=True, cwd=jobs.directory, check=True)
    assert restore_after_command(cluster, jobs, "echo 1 | ./tool log")["untruncated_files"] == [f"{jobs.directory}/"]


@contextlib.contextmanager
def mount_xfs(directory, image):
    script = 'truncate -s 320M "$1" && mkfs.xfs -q "$1" && mount -o loop "$1" "$0"'
    if subprocess.run(["sh", "-c", script, directory, image], capture_output=True).returncode != 0:
        pytest.skip("cannot mount XFS")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_restore_undoes_a_copy_by_reflink(cluster, jobs):
    directory = jobs.directory / "xfs"
    directory.mkdir()
    with mount_xfs(directory, jobs.directory / "image"):
        cluster.create(1, checkpoint_interval="off")
        (directory / "state").write_text("later")
        (directory / "restart").write_text("first")
        job = restore_after_command(cluster, jobs, "cd xfs; cp --reflink state restart && cp --reflink state copy")
        assert {path.name: path.read_text() for path in directory.iterdir()} == {"state": "later", "restart": "first"}
        assert job["untruncated_files"] == []


@pytest.mark.parametrize("protection", ["mmap.PROT_READ", "mmap.PROT_READ | mmap.PROT_WRITE"], ids=["read", "write"])
def test_restore_undoes_the_stores_to_a_renamed_mapping(cluster, jobs, protection):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", setup=MAP_COUNTER.format(protection=protection), step="counter[0] += 1")
    cluster.run("checkpoint")
    jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    cluster.run("restore")

    def get_finished_job():
        job = cluster.get_job("job")
        if job["state"] == "paused":  # No observer can tell whose stores the file had.
            cluster.run("resume", "job")
        return job if job["state"] == "done" else None

    step_count = wait_until(get_finished_job, "the job ends")["step_index"] + 1
    assert int.from_bytes((jobs.directory / "counter").read_bytes(), "little") == step_count


def test_task_may_run_its_own_fuse_server(installation, cluster, tmp_path):
    cluster.create(1)
    for name in "backing", "mount":
        (tmp_path / name).mkdir()
    script = """
        "$0" "$1" backing mount . &
        until grep -q floe-test-server /proc/self/mounts; do sleep 0.05; done
        echo record > mount/log; cat mount/log; umount mount; wait"""
    command = ["env", f"--chdir={tmp_path}", "unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", "--", *command,
                         sys.executable, Path(file_server.__file__))
    wait_until(lambda: cluster.get_job("job")["state"] != "running", "the job ends")
    assert cluster.run("logs", "job").stdout == "record\n"


def test_signal_handler_fails_no_change_of_a_directory_or_of_attributes(cluster, jobs):
    cluster.create(1)
    setup = """
        import ctypes, signal
        libc, descriptor = ctypes.CDLL(None), os.open("data", os.O_RDWR | os.O_CREAT)
        signal.signal(signal.SIGALRM, lambda *_: None)
    """
    step = """
        signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
        for _ in range(200):
            assert [
                libc.mkdir(b"directory", 0o700), libc.rmdir(b"directory"), libc.symlink(b"data", b"link"),
                libc.unlink(b"link"), libc.link(b"data", b"link"), libc.unlink(b"link"), libc.chmod(b"data", 0o600),
                libc.fchmod(descriptor, 0o600), libc.chown(b"data", -1, -1), libc.futimens(descriptor, None),
                libc.posix_fallocate(descriptor, ctypes.c_long(0), ctypes.c_long(1)),
                libc.truncate(b"data", ctypes.c_long(0)),
            ] == [0] * 12
        signal.setitimer(signal.ITIMER_REAL, 0)
    """
    jobs.start_job("job", "--tasks=1", setup=setup, step=step)
    jobs.create_files("job.done")
    assert cluster.run_json("wait", "job")["state"] == "done"


def test_files_of_a_working_directory_below_a_cache_are_rolled_back(cluster, jobs):
    cluster.create(1, checkpoint_interval="off")
    jobs.directory /= ".cache/run"
    jobs.directory.mkdir(parents=True)
    assert restore_after_command(cluster, jobs, "echo 1 >> log")["untruncated_files"] == []
    assert not (jobs.directory / "log").exists()
