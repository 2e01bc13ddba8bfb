"""Signals that a task sends or handles."""

import os
import signal
import textwrap

import pytest

from harness import get_program, wait_until
from harness.namespaces import create_mount_namespace
from harness.processes import signal_sessions


def test_task_can_terminate_its_forked_child_while_the_node_exits(cluster, jobs):
    cluster.create(1, deadline="20s")
    step = """
        if task.step_index == 5:
            child = multiprocessing.Process(target=time.sleep, args=[1000])
            child.start()
            open("has_forked", "w")
            wait_for_file(os.environ["FLOE_EXIT_MARKER"])
            child.terminate()
            child.join()
            open("has_joined", "w")
    """
    jobs.start_job("job", "--tasks=1", setup="import multiprocessing", step=step)
    jobs.wait_for_file("has_forked")
    os.kill(cluster.get_process_group(0), signal.SIGTERM)
    jobs.wait_for_file("has_joined")


def test_node_that_is_killed_during_its_exit_leaves_no_exit_marker(cluster, jobs):
    cluster.create(1)
    step = """
        if task.step_index == 5:
            os.symlink(os.environ["FLOE_EXIT_MARKER"], "marker")
            time.sleep(1000)
    """
    jobs.start_job("job", "--tasks=1", step=step)
    marker = jobs.directory / "marker"
    wait_until(marker.is_symlink, "the task is in its long step")
    os.kill(cluster.get_process_group(0), signal.SIGTERM)
    wait_until(marker.exists, "the node creates its exit marker")
    cluster.cut_power()
    wait_until(lambda: not marker.exists(), "the exit marker is removed", timeout=20)


FILTER_NOTICE = (
    "floe: the shutdown has ended a filter of this task's output, so that filter's files lack the following lines"
)

# Task 0 stays in step 5 until its node has got SIGTERM, and the test has signalled every other process.
MODEL = textwrap.dedent("""
    import os, sys, time
    import floe

    def run_step(task):
        if task.step_index == 5:
            open(sys.argv[1], "w")
            while not all(map(os.path.exists, [os.environ["FLOE_EXIT_MARKER"], sys.argv[1] + ".continue"])):
                time.sleep(0.01)
            time.sleep(0.1)
        print(task.step_index, "x" * 100_000, flush=True)
        print("error", task.step_index, file=sys.stderr, flush=True)
        time.sleep(0.2 * (task.step_index > 5))
        return floe.Step.DONE if task.step_index == 20 else floe.Step.NEXT

    floe.connect().run_task(run_step)
""")


@pytest.mark.parametrize(
    "script",
    ['"$@" | cat', '"$@" 2>&1 | cat', 'exec "$@" 2> >(cat >&2)', '"$@" & trap "kill $!" TERM; wait $! || wait $!']
)
def test_sigterm_to_a_machine_keeps_the_output_of_a_wrapped_task(installation, cluster, tmp_path, script):
    cluster.create(4)
    marker = tmp_path / "is_waiting"
    command = ["bash", "-c", script, "-", installation.python, "-c", MODEL, marker]
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--on=3", "--background", "--", *command)

    def list_lines():
        result = cluster.run("logs", "job")
        return sorted((result.stdout + result.stderr).replace("x" * 100_000, "output").splitlines())

    wait_until(lambda: marker.exists() and len(list_lines()) == 10, "the output of steps 0 to 4 arrives")
    cluster.signal_machines(signal.SIGTERM, 3)
    marker.with_suffix(".continue").touch()
    cluster.run("wait", "job")
    expected_lines = [line for index in range(21) for line in (f"{index} output", f"error {index}")]
    assert list_lines() == sorted(expected_lines + [FILTER_NOTICE] * ("cat" in script))


def test_sigterm_to_a_node_group_keeps_the_file_of_an_output_filter_whole(installation, cluster, tmp_path):
    cluster.create(4)
    marker, log = tmp_path / "is_waiting", tmp_path / "log"
    command = ["bash", "-c", '"$@" | tee -a "$0"', log, installation.python, "-c", MODEL, marker]
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--on=3", "--background", "--", *command)
    wait_until(marker.exists, "the task is in step 5")
    os.killpg(cluster.get_process_group(3), signal.SIGTERM)
    marker.with_suffix(".continue").touch()
    cluster.run("wait", "job")
    assert [line.split()[0] for line in log.read_text().splitlines()] == [str(index) for index in range(21)]


def test_task_ignores_the_sigterm_of_a_node_whose_directory_is_read_only(cluster, jobs):
    cluster.create(4)
    cluster.run("down")
    with create_mount_namespace() as run_in_namespace:
        run_in_namespace(get_program("floe"), "--cluster", cluster.directory, "up")
        step = """
            if task.step_index == 5:
                open("is_waiting", "w")
                wait_for_file("may_continue")
        """
        jobs.start_job("job", "--tasks=1", "--on=3", step=step)
        jobs.wait_for_file("is_waiting")
        directory = cluster.get_node_directory(3)
        run_in_namespace("mount", "--bind", directory / "disk", directory / "disk")
        run_in_namespace("mount", "--rbind", directory, directory)
        run_in_namespace("mount", "-o", "remount,bind,ro", directory)
    cluster.signal_machines(signal.SIGTERM, 3)
    wait_until(lambda: cluster.get_status()["nodes"][3]["state"] != "active", "node 3 begins to leave")
    (jobs.directory / "may_continue").touch()
    cluster.wait_for_step("job", 10)


def test_handler_of_a_task_may_call_the_previous_handler(installation, cluster, tmp_path):
    source = """if True:
        import ctypes, signal
        import floe
        libc = ctypes.CDLL(None)
        handler_type = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_void_p)
        libc.signal.restype = handler_type
        client = floe.connect()
        handler = handler_type(lambda number, information: None)
        previous_handler = libc.signal(signal.SIGTERM, handler)
        previous_handler(signal.SIGTERM, None)  # A handler with one parameter passes no siginfo_t.
        client.run_task(lambda task: floe.Step.DONE)
    """
    cluster.create(1)
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--", installation.python, "-c", source)
    assert cluster.get_job("job")["state"] == "done"


WORKER_MODEL = textwrap.dedent("""
    import multiprocessing, os, subprocess, sys, time
    import floe

    def run_worker(marker):
        open(marker, "w")
        time.sleep(1000)

    def run_step(task):
        if task.step_index == 0:
            while not os.path.exists(sys.argv[2] + ".continue"):
                time.sleep(0.01)
            assert worker.poll() is None if sys.argv[1] == "exec" else worker.is_alive()
            worker.terminate()
            worker.wait() if sys.argv[1] == "exec" else worker.join()
        return floe.Step.DONE

    if __name__ == "__main__":
        if sys.argv[1] == "exec":
            worker = subprocess.Popen(["sh", "-c", 'touch "$0"; exec sleep 1000', sys.argv[2]])
        else:
            worker = multiprocessing.get_context(sys.argv[1]).Process(target=run_worker, args=[sys.argv[2]])
            worker.start()
        floe.connect().run_task(run_step)
""")


def signal_session(session, signal_number):
    signal_sessions({session}, signal_number)


@pytest.mark.parametrize("method, send_signal", [
    ("fork", signal_session),
    ("spawn", signal_session),
    ("forkserver", os.killpg),  # The worker's parent is not the process that terminates it.
    ("exec", os.killpg),
])
def test_sigterm_to_a_machine_spares_the_workers_of_a_task(installation, cluster, tmp_path, method, send_signal):
    cluster.create(4)
    script, marker = tmp_path / "model.py", tmp_path / "has_worker"
    script.write_text(WORKER_MODEL)
    command = [installation.python, script, method, marker]
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--on=3", "--background", "--", *command)
    wait_until(marker.exists, "the worker starts")
    send_signal(cluster.get_process_group(3), signal.SIGTERM)
    wait_until(lambda: cluster.get_status()["nodes"][3]["state"] != "active", "node 3 is leaving")
    marker.with_suffix(".continue").touch()
    cluster.run("wait", "job")
