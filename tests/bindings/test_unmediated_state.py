"""Memory accesses, buffers and code of a program that Floe does not see."""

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
             "create_robust_recursive_mutex"]
)
def test_an_invalid_call_is_refused(cluster, program, launcher, case):
    cluster.create(1)
    assert cluster.start_client(0, *launcher, program, case).wait(timeout=20) == 0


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


@pytest.mark.xfail(reason="K15: an unprivileged process may get no filter for its inline calls", strict=False)
@pytest.mark.parametrize("launcher", ["unprivileged"], indirect=True)
def test_an_inline_call_with_a_computed_number_is_refused(cluster, installation, launcher, tmp_path):
    source = tmp_path / "computed_calls.c"
    source.write_text(f'#include "{SOURCE.name}"\n')
    program = installation.compile_program(source, "-D_GNU_SOURCE", "-O0", f"-I{SOURCE.parent}")
    cluster.create(1)
    assert cluster.start_client(0, *launcher, program, "remove_page").wait(timeout=20) == 0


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
    """Returns the job's output after a freeze in mid-step and a power-on."""
    jobs.wait_for_file("has_printed")
    cluster.run("down")
    jobs.create_files("job.done")
    cluster.power_on()
    cluster.run("wait", "job")
    return cluster.run("logs", "job").stdout


def check_output_of_repeated_step(cluster, jobs, node_count, setup=""):
    cluster.create(node_count, deadline="15s")
    step = """
        print(task.step_index, flush=True)
        if task.step_index == 5:
            open("has_printed", "w")
            wait_for_file("job.done")
    """
    jobs.start_job("job", "--tasks=2", "--restartable", setup=setup, step=step)
    assert repeat_step(cluster, jobs) == "".join(f"{step_index}\n" * 2 for step_index in range(6))


@pytest.mark.parametrize("node_count", [1, 2])
def test_a_step_that_a_freeze_interrupts_prints_its_lines_once(cluster, jobs, node_count):
    check_output_of_repeated_step(cluster, jobs, node_count)


def test_repeated_step_keeps_the_lines_of_work_that_it_skips(cluster, jobs):
    cluster.create(1, deadline="15s")
    step = """
        if exists("has_printed"):
            print("converged")
        elif task.step_index == 5:
            print("result", "converged", "converged", sep=os.linesep, flush=True)
            open("has_printed", "w")
            wait_for_file("job.done")
    """
    jobs.start_job("job", "--tasks=1", "--restartable", step=step)
    assert repeat_step(cluster, jobs) == "result\n" + "converged\n" * 3


@pytest.mark.xfail(reason="K22: a repeated step repeats output that passes through a filter", strict=False)
def test_filtered_output_of_a_repeated_step_appears_once(cluster, jobs):
    check_output_of_repeated_step(cluster, jobs, 1, setup="pipe = os.popen('cat', 'w'); os.dup2(pipe.fileno(), 1)")


@pytest.mark.xfail(reason="K30: a step that never ends blocks every checkpoint", strict=True)
def test_an_endless_step_blocks_no_checkpoint(cluster, jobs):
    cluster.create(1, deadline="4s")
    jobs.start_job("job", "--tasks=1", step="time.sleep(1000 * (task.step_index == 5))")
    cluster.wait_for_step("job", 5)
    assert cluster.run_json("checkpoint", exit_code=None)["result"] == "completed"
