"""System calls with region pointers give the right result or are refused, with and without kernel-mode faults."""

import ctypes
import os
import platform
import random
import shutil
import string
import uuid
from pathlib import Path

import pytest

from harness.file_server import run_file_server

DIRECTORY = Path(__file__).parent / "system_calls"
CONTENTS = random.Random(1).randbytes((4 << 20) + 4096)
KERNEL_FAULTS_PERMITTED = "kernel-mode faults are permitted"


@pytest.fixture(scope="module")
def synchronous_io(installation):
    return installation.compile_program(DIRECTORY / "synchronous_io.c", "-D_GNU_SOURCE")


@pytest.fixture(scope="module")
def asynchronous_io(installation):
    if not ctypes.CDLL("liburing.so.2").io_uring_get_probe():
        pytest.skip("io_uring is disabled")
    return installation.compile_program(DIRECTORY / "asynchronous_io.c", "-D_GNU_SOURCE", "-luring")


@pytest.fixture
def run_on_regions(installation, shared_cluster, launcher, tmp_path):
    """Runs a command on a region with CONTENTS and a new one. Returns its output and the new region's bytes."""

    def run_command(*command):
        source, copy = uuid.uuid4().hex, uuid.uuid4().hex
        (tmp_path / source).write_bytes(CONTENTS)
        shared_cluster.run("import", source, tmp_path / source)
        result = installation.run(*launcher, *command, source, copy, socket=shared_cluster.get_socket(2))
        shared_cluster.run("export", copy, tmp_path / copy, "--cut", shared_cluster.run_json("checkpoint")["cut"])
        return result.stdout, (tmp_path / copy).read_bytes()

    return run_command


@pytest.mark.parametrize("case", [
    "buffered", "direct", "appended", "with_stdio", "at_offset", "vectored", "vectored_at_offset",
    "vectored_with_flags", "with_posix_aio", "through_pipe", "through_stream_socket", "through_datagrams",
    "with_signals_taken_over", "after_reconnecting", "before_posix_madvise",
])
def test_c_io_copies_a_region(run_on_regions, synchronous_io, case):
    assert run_on_regions(synchronous_io, f"copy_{case}")[1] == CONTENTS


@pytest.mark.skipif(not shutil.which("gdb"), reason="needs gdb")
@pytest.mark.parametrize("function", ["read", "write", "open64", "madvise"])
def test_breakpoint_that_precedes_the_redirection(run_on_regions, synchronous_io, function):
    commands = ["set breakpoint pending on", f"break {function}", "break main", "ignore 1 1000", "run"]
    commands += ["ignore 1 0", "continue", "delete", "continue"]
    options = [f"--eval-command={command}" for command in commands]
    output, contents = run_on_regions("gdb", "--nx", "--batch", *options, "--args", synchronous_io, "copy_buffered")
    assert "Breakpoint 1" in output.split("Breakpoint 2, ")[1] and "exited normally" in output
    assert contents == CONTENTS


def test_fortran_stream_io_copies_a_region(run_on_regions, installation):
    assert run_on_regions(installation.compile_program(DIRECTORY / "stream_io.f90"))[1] == CONTENTS


@pytest.mark.parametrize("case", ["with_readinto", "with_tofile", "through_socket"])
def test_python_io_copies_a_region(run_on_regions, installation, case):
    assert run_on_regions(installation.python, DIRECTORY / "io_test_program.py", f"copy_{case}")[1] == CONTENTS


@pytest.mark.parametrize("case", ["partial_transfers", "interruption", "path_names"])
def test_calls_keep_their_semantics(run_on_regions, synchronous_io, case):
    run_on_regions(synchronous_io, f"check_{case}")


@pytest.mark.parametrize("lock", ["mutex", "condition", "barrier", "semaphore"])
def test_lock_in_a_region_synchronizes_nodes(installation, shared_cluster, launcher, lock):
    check_increments_of_two_nodes(installation, shared_cluster, launcher, lock)


@pytest.mark.parametrize(
    "lock", ["recursive_mutex", "checking_mutex", "inheriting_mutex", "read_write_lock", "recursive_condition"]
)
def test_lock_excludes_a_thread_with_the_same_id(installation, shared_cluster, lock):
    machine = ["unshare", "--map-current-user", "--pid", "--fork", "--kill-child", "--mount-proc"]
    check_increments_of_two_nodes(installation, shared_cluster, machine, lock)


def check_increments_of_two_nodes(installation, shared_cluster, launcher, lock):
    command = [installation.compile_program(DIRECTORY / "shared_locks.c", "-D_GNU_SOURCE"), f"increment_with_{lock}"]
    name = uuid.uuid4().hex
    processes = [shared_cluster.start_client(rank, *launcher, *command, name, str(rank)) for rank in range(2)]
    try:
        assert [process.wait(timeout=60) for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()


def test_direct_read_leaves_no_stale_page_on_a_scanning_node(installation, shared_cluster, launcher, synchronous_io):
    name = uuid.uuid4().hex
    scanner_script = f"""
import floe, select, sys
pages = floe.connect().open_array("{name}", ({len(CONTENTS)},), "u1")[::4096]
while True:
    while not select.select([sys.stdin], [], [], 0)[0]:
        pages.sum()
    expected_value = ord(input())
    print((pages != expected_value).sum(), flush=True)
"""
    library = f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so"
    scanner = shared_cluster.start_client(0, "env", library, installation.python, "-c", scanner_script)
    reader = shared_cluster.start_client(1, *launcher, synchronous_io, "read_direct_on_request", name, name)
    try:
        for letter in string.ascii_letters:
            for process, expected_line in ((reader, letter), (scanner, "0")):
                print(letter, file=process.stdin, flush=True)
                assert process.stdout.readline().strip() == expected_line
    finally:
        scanner.kill()
        reader.kill()


@pytest.mark.parametrize("case", [
    "fixed", "fixed_through_libc", "fixed_with_tags", "fixed_after_update",
    "ring_direct", "ring_direct_vectored", "aio_direct", "aio_direct_vectored",
])
def test_asynchronous_read_that_pins_frames_is_refused(run_on_regions, asynchronous_io, case):
    output, contents = run_on_regions(asynchronous_io, f"read_{case}")
    assert output == "refused\n" and not any(contents)


@pytest.mark.parametrize("case", ["ring", "aio"])
@pytest.mark.skipif(os.geteuid() != 0, reason="needs kernel-mode faults")
def test_asynchronous_read_from_fuse_is_refused(installation, shared_cluster, asynchronous_io, tmp_path, case):
    with run_file_server(tmp_path, has_user_namespace=False) as server:
        variable = f"SOURCE_PATH=/proc/{server.process_id}/root{server.mount_point}/input"
        command = [asynchronous_io, f"read_{case}_buffered", uuid.uuid4().hex, uuid.uuid4().hex]
        assert installation.run("env", variable, *command, socket=shared_cluster.get_socket(0)).stdout == "refused\n"


@pytest.mark.parametrize("case", ["datagram_addresses", "messages", "accepted_address", "directory_relative_paths"])
def test_arguments_other_than_data_may_lie_in_a_region(run_on_regions, installation, case):
    run_on_regions(installation.compile_program(DIRECTORY / "call_arguments.c", "-D_GNU_SOURCE"), f"check_{case}")


@pytest.mark.parametrize("case", ["ring", "aio"])
def test_asynchronous_buffered_read_needs_kernel_faults(run_on_regions, installation, launcher, asynchronous_io, case):
    output, contents = run_on_regions(asynchronous_io, f"read_{case}_buffered")
    if KERNEL_FAULTS_PERMITTED in installation.run(*launcher, "floe", "doctor", exit_code=None).stdout:
        assert output == "completed\n" and contents == CONTENTS
    else:
        assert output == "refused\n" and not any(contents[1:])


@pytest.mark.skipif(platform.machine() != "x86_64", reason="uses x86-64 assembly")
def test_filter_traps_an_inline_read(run_on_regions, asynchronous_io):
    assert run_on_regions(asynchronous_io, "read_with_inline_call")[1] == CONTENTS


@pytest.mark.parametrize("case", ["private_buffers", "uninspectable_calls", "executed_program"])
def test_other_asynchronous_io(run_on_regions, asynchronous_io, case):
    run_on_regions(asynchronous_io, f"check_{case}")


def test_child_of_an_ordinary_client_can_gain_privileges(installation, shared_cluster, launcher):
    command = "grep NoNewPrivs /proc/self/status"
    script = f"import floe, os; floe.connect().open_array('parent', (1,)); os.system('{command}')"
    result = installation.run(*launcher, installation.python, "-c", script, socket=shared_cluster.get_socket(0))
    assert result.stdout == installation.run(*command.split()).stdout
