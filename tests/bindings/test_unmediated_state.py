"""Memory accesses, buffers and code of a program that Floe does not see."""

import platform
import select
import signal
from pathlib import Path

import pytest

from harness.processes import wait_until
from harness.workload import run_workload

SOURCE = Path(__file__).parent / "client_calls" / "unmediated_calls.c"


@pytest.fixture(scope="module")
def program(installation):
    return installation.compile_program(SOURCE, "-D_GNU_SOURCE")


@pytest.mark.parametrize(
    "case", ["remove_page", "read_invalid_vector", "block_fence_signal", "block_fence_signal_in_handler",
             "create_robust_recursive_mutex", "create_robust_mutex", "clone_thread_inline"]
)
def test_an_invalid_call_is_refused(cluster, program, launcher, case):
    cluster.create(1)
    assert cluster.start_client(0, *launcher, program, case).wait(timeout=20) == 0


def test_a_thread_that_starts_late_does_not_let_another_block_the_fence_signal(cluster, program, launcher):
    cluster.create(1)
    command = [*launcher, "env", "HAS_DELAYED_THREAD=1", program, "block_fence_signal"]
    assert cluster.start_client(0, *command).wait(timeout=60) == 0


def test_an_inline_vectored_read_is_mediated(cluster, program, launcher):
    cluster.create(1)
    assert cluster.start_client(0, *launcher, program, "read_vector_inline").wait(timeout=20) == 0


def test_a_static_child_at_the_clients_addresses_can_read_a_vector(installation, run_script, tmp_path):
    (tmp_path / "child.c").write_text("#include <sys/uio.h>\nint main(void) { return readv(-1, 0, 0) != -1; }\n")
    installation.run("cc", "-static", "-Wl,-Ttext-segment=0x500000", tmp_path / "child.c", "-o", tmp_path / "child")
    run_script(f"client = floe.connect(); subprocess.run([{str(tmp_path / 'child')!r}], check=True)")


@pytest.fixture(scope="module")
def fixed_address_program(installation, tmp_path_factory):
    source = tmp_path_factory.mktemp("source") / "fixed_address_calls.c"
    source.write_text(f'#include "{SOURCE.name}"\n__asm__(".text; .skip 1000000");\n')  # Covers the child's code.
    return installation.compile_program(source, "-D_GNU_SOURCE", "-no-pie", f"-I{SOURCE.parent}")


@pytest.mark.parametrize(
    "expression", ["sigprocmask(SIG_BLOCK, 0, 0)", "readv(-1, 0, 0) != -1", "syscall(SYS_io_submit, 0, 0, 0) != -1"]
)
def test_a_static_child_at_the_clients_addresses_is_not_trapped(
    cluster, installation, fixed_address_program, tmp_path, expression
):
    includes = "".join(f"#include <{name}.h>\n" for name in ["signal", "sys/syscall", "sys/uio", "unistd"])
    (tmp_path / "child.c").write_text(f"{includes}int main(void) {{ return {expression}; }}\n")
    installation.run("cc", "-static", tmp_path / "child.c", "-o", tmp_path / "child")
    cluster.create(1)
    client = cluster.start_client(0, "env", f"CHILD_PROGRAM={tmp_path}/child", fixed_address_program, "run_child")
    assert client.wait(timeout=20) == 0


@pytest.mark.parametrize("case", ["remove_page", "read_vector_inline", "block_fence_signal", "run_own_program"])
def test_calls_of_a_client_at_fixed_addresses_are_trapped(cluster, fixed_address_program, launcher, case):
    cluster.create(1)
    assert cluster.start_client(0, *launcher, fixed_address_program, case).wait(timeout=20) == 0


@pytest.mark.parametrize("case", ["remove_page", "read_vector_inline"])
def test_an_inline_call_with_a_computed_number_is_trapped(cluster, installation, launcher, tmp_path, case):
    source = tmp_path / "computed_calls.c"
    source.write_text(f'#include "{SOURCE.name}"\n')
    program = installation.compile_program(source, "-D_GNU_SOURCE", "-O0", f"-I{SOURCE.parent}")
    cluster.create(1)
    assert cluster.start_client(0, *launcher, program, case).wait(timeout=20) == 0


UNSEEN_NUMBER = pytest.mark.xfail(reason="K15: the call's number is computed outside the searched code", strict=True)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="has x86-64 assembly")
@pytest.mark.parametrize("launcher", ["unprivileged"], indirect=True)
@pytest.mark.parametrize("number", ["28", pytest.param("number", marks=UNSEEN_NUMBER)], ids=["constant", "computed"])
def test_an_inline_call_in_another_library_is_refused(installation, shared_cluster, launcher, tmp_path, number):
    (tmp_path / "calls.c").write_text(f"""
        long remove_page(long address, long number) {{
          long result = {number}; /* SYS_madvise, with MADV_REMOVE. */
          __asm__ volatile("syscall" : "+a"(result) : "D"(address), "S"(4096), "d"(9) : "rcx", "r11", "memory");
          return result;
        }}
    """)
    installation.run("cc", "-shared", "-fPIC", tmp_path / "calls.c", "-o", tmp_path / "calls.so")
    source = f"""if True:
        import ctypes, errno, floe
        library = ctypes.CDLL("{tmp_path}/calls.so")
        array = floe.connect().open_array("other library", 512)
        assert library.remove_page(ctypes.c_long(array.ctypes.data), ctypes.c_long(28)) == -errno.EINVAL
    """
    installation.run(*launcher, installation.python, "-c", source, socket=shared_cluster.get_socket(0))


def test_a_region_cannot_be_registered_with_a_device(installation, shared_cluster, tmp_path):
    (tmp_path / "device.c").write_text("""
        void* ibv_reg_mr(void* domain, void* address, unsigned long size, int access) { return address; }
        int cudaHostRegister(void* address, unsigned long size, unsigned flags) { return flags; }
    """)
    (tmp_path / "register.c").write_text("""
        #include <floe/floe.h>
        void* ibv_reg_mr(void* domain, void* address, size_t size, int access);
        int cudaHostRegister(void* address, size_t size, unsigned flags);
        int main(void) {
          floe_client* client;
          floe_region region;
          return floe_connect(NULL, &client) || floe_open_region(client, "device", 4096, &region) ||
                 ibv_reg_mr(NULL, region.address, 8, 0) != NULL || ibv_reg_mr(NULL, &region, 8, 0) != &region ||
                 cudaHostRegister(region.address, 8, 0) != 1 || cudaHostRegister(&region, 8, 7) != 7;
        }
    """)
    installation.run("cc", "-shared", "-fPIC", tmp_path / "device.c", "-o", tmp_path / "libdevice.so")
    program = installation.compile_program(tmp_path / "register.c", str(tmp_path / "libdevice.so"))
    assert "ibv_reg_mr" in installation.run(program, socket=shared_cluster.get_socket(0)).stderr


def test_a_thread_that_blocks_every_signal_reads_no_stale_page(cluster, program):
    cluster.create(4, node_timeout="3s")
    run_workload(cluster, 1, "increment", region="word", size=4096, count=1)
    readers = [cluster.start_client(3, program, "load_with_every_signal_blocked") for _ in range(12)]
    for reader in readers:
        assert reader.stdout.readline() == "ready\n"
        reader.send_signal(signal.SIGSTOP)
    cluster.pause_nodes(3)
    run_workload(cluster, 1, "increment", region="word", count=1)
    for reader in readers:
        print(file=reader.stdin, flush=True)
        reader.send_signal(signal.SIGCONT)
    assert "stale\n" not in [reader.stdout.readline() for reader in readers
                             if select.select([reader.stdout], [], [], 0.2)[0]]


@pytest.mark.parametrize("case", ["start_threads", "start_thread_without_import", "clone_threads"])
def test_a_thread_has_its_lease_timer_before_its_function_runs(cluster, program, case):
    cluster.create(1)
    assert cluster.start_client(0, program, case).wait(timeout=100) == 0


def test_a_recursive_mutex_excludes_a_thread_with_the_same_id(cluster, program):
    cluster.create(2)
    machine = ["unshare", "--map-current-user", "--pid", "--fork", "--kill-child", "--mount-proc", program]
    assert cluster.start_client(0, *machine, "hold_recursive_mutex").stdout.readline() == "ready\n"
    assert cluster.start_client(1, *machine, "try_held_mutex").wait(timeout=20) == 0


def test_a_later_cut_has_its_records_after_the_restore_of_an_earlier_one(cluster, jobs):
    cluster.create(1)
    step = "print(os.getpid(), file=log)"
    jobs.start_job("job", "--tasks=1", "--append-file=log", setup="log = open('log', 'a')", step=step)
    earlier_cut = cluster.run_json("checkpoint")["cut"]
    cluster.run("pin", earlier_cut)
    jobs.wait_for_progress("job")
    later_cut = cluster.run_json("freeze")["cut"]
    cluster.run("pin", later_cut)
    records = (jobs.directory / "log").read_text()
    cluster.run("restore", "--cut", earlier_cut)
    wait_until(lambda: (jobs.directory / "log").read_text() != records, "the file is truncated")
    cluster.run("restore", "--cut", later_cut, "--paused")
    assert (jobs.directory / "log").read_text().startswith(records)


def test_a_finished_job_has_its_records_after_the_restore_of_an_earlier_cut(cluster, jobs):
    cluster.create(1)
    path = jobs.directory / "log"
    jobs.start_job("job", "--tasks=1", "--append-file=log", step="print(os.getpid(), file=open('log', 'a'))")
    cuts = [cluster.run_json("checkpoint")["cut"]]
    cluster.run("pin", cuts[0])
    jobs.wait_for_progress("job")
    jobs.create_files("job.done")
    cluster.run("wait", "job")
    cuts.append(cluster.run_json("checkpoint")["cut"])
    cluster.run("pin", cuts[1])
    records = path.read_text()
    for cut in cuts:
        cluster.run("restore", "--cut", cut)
        cluster.run("wait", "job")
    assert path.read_text() == records

    path.write_text(records.splitlines(keepends=True)[0])  # A restore within one history leaves a finished job's file.
    cluster.run("restore")
    assert path.read_text().count("\n") == 1


def test_a_changed_module_pauses_the_restored_job(cluster, jobs):
    cluster.create(1)
    (jobs.directory / "physics.py").write_text("GRAVITY = 9.81\n")
    jobs.start_job("job", "--tasks=1", setup="import physics")
    cluster.run("down")
    (jobs.directory / "physics.py").write_text("GRAVITY = 1.625\n")
    cluster.power_on()
    wait_until(lambda: jobs.get_states()["job"] == "paused", "the job pauses")


def repeat_step(cluster, jobs):
    """Returns the job's stdout after a freeze in mid-step and a power-on, and checks the marker on its stderr."""
    jobs.wait_for_file("has_printed")
    cluster.run("down")
    jobs.create_files("job.done")
    cluster.power_on()
    cluster.run("wait", "job")
    logs = cluster.run("logs", "job")
    assert logs.stderr == "[floe: a cut interrupted step 5, which runs again and may repeat its lines]\n"
    return logs.stdout


@pytest.mark.parametrize("node_count, setup", [(2, ""), (1, "pipe = os.popen('cat', 'w'); os.dup2(pipe.fileno(), 1)")])
def test_repeated_step_is_marked_and_loses_no_line(cluster, jobs, node_count, setup):
    cluster.create(node_count, deadline="15s")
    step = """
        print(task.step_index, flush=True)
        if task.step_index == 5:
            open("has_printed", "w")
            wait_for_file("job.done")
    """
    jobs.start_job("job", "--tasks=2", "--restartable", setup=setup, step=step)
    lines = repeat_step(cluster, jobs).split()
    # A filter passes its task's lines on after the barrier, so their order is not defined.
    assert (sorted(lines) if setup else lines) == sorted("0123455" * 2)


def test_repeated_step_keeps_the_lines_of_work_that_it_skips(cluster, jobs):
    cluster.create(1, deadline="15s")
    step = """
        if exists("has_printed"):
            print("converged")
        elif task.step_index == 5:
            print("result", "converged", sep=os.linesep, flush=True)
            open("has_printed", "w")
            wait_for_file("job.done")
    """
    jobs.start_job("job", "--tasks=1", "--restartable", step=step)
    assert repeat_step(cluster, jobs) == "result\n" + "converged\n" * 2


@pytest.mark.xfail(reason="K30: a step that never ends blocks every checkpoint", strict=True)
def test_an_endless_step_blocks_no_checkpoint(cluster, jobs):
    cluster.create(1, deadline="4s")
    jobs.start_job("job", "--tasks=1", step="time.sleep(1000 * (task.step_index == 5))")
    cluster.wait_for_step("job", 5)
    assert cluster.run_json("checkpoint", exit_code=None)["result"] == "completed"
