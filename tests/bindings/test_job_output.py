"""`floe run` prints every line of its job."""

import signal
import time

import pytest

from harness import wait_until


@pytest.mark.parametrize("order", [(0, 1, 2), (0, 2, 1)])
def test_reader_gets_each_line_once_when_the_home_dies(cluster, jobs, order):
    cluster.create(5, node_timeout="5s", checkpoint_interval="off")
    step = """
        if task.step_index == 1:
            wait_for_file(f"print{order[task.index]}")
            print(f"task {task.index}", flush=True)
            wait_for_file("continue")
    """
    cluster.run("checkpoint")
    options = {"setup": f"order = {order}", "step": step}
    runs = {name: jobs.start_job(name, "--tasks=3", "--on=2,3,4", **options) for name in "abcdef"}
    cluster.pause_nodes(2)  # The backup of the jobs.
    for name in ("print2", "print1"):
        jobs.create_files(name)
        time.sleep(0.3)  # Output that is withheld from the reader is not observable.
    cluster.kill_nodes(1)
    cluster.resume_nodes(2)
    jobs.create_files("print0", "continue", *(f"{name}.done" for name in runs))
    for name, run in runs.items():
        assert run.wait(60) == 0
        assert sorted(jobs.read_output(name).splitlines()) == ["task 0", "task 1", "task 2"]


def test_reader_that_misses_two_restores_skips_no_line(cluster, jobs):
    cluster.create(3)
    setup = "print('second' if exists('is_restored') else 'first' * 100)"
    run = jobs.start_job("model", "--tasks=1", step=f"if task.step_index == 0: {setup}")
    wait_until(lambda: jobs.read_output("model"), "the reader prints")
    run.send_signal(signal.SIGSTOP)
    jobs.create_files("is_restored")
    cluster.run("restore", "--yes")
    jobs.wait_for_progress("model")
    cluster.run("checkpoint")
    cluster.run("restore", "--yes")
    run.send_signal(signal.SIGCONT)
    wait_until(lambda: "second" in jobs.read_output("model"), "the reader prints the new line", timeout=20)


def test_reader_keeps_its_cursor_when_a_restored_job_ends(cluster, jobs):
    cluster.create(3)
    run = jobs.start_job("model", "--tasks=1", step="if task.step_index == 0: print('line')")
    wait_until(lambda: jobs.read_output("model"), "the reader prints")
    cluster.run("checkpoint")
    run.send_signal(signal.SIGSTOP)
    cluster.run("restore", "--yes")
    jobs.create_files("model.done")
    cluster.run("wait", "model")
    run.send_signal(signal.SIGCONT)
    assert (run.wait(60), jobs.read_output("model")) == (0, "line\n")


def test_long_lines_of_many_tasks_stay_whole(cluster, tmp_path):
    cluster.create(3)
    script = """
        head -c 40000 /dev/zero | tr '\\0' x
        touch "$0/$FLOE_TASK_INDEX"
        until [ "$(ls "$0" | wc -l)" = 48 ]; do sleep 0.5; done
        echo
    """
    output = cluster.run("run", "--name=model", "--tasks=48", "--", "sh", "-c", script, tmp_path).stdout
    assert [len(line) for line in output.splitlines()] == [40000] * 48


def test_sum_of_nans_has_the_same_bits_for_every_arrival_order(cluster, jobs):
    cluster.create(3)
    step = """
        time.sleep(0.05 * ((task.index + task.step_index) % 2))
        print(struct.pack("d", task.allreduce(float("-nan" if task.index else "nan"))).hex())
    """
    jobs.start_job("model", "--tasks=2", setup="import struct", step=step)
    jobs.wait_for_progress("model")
    assert len(set(cluster.run("logs", "model").stdout.split())) == 1
