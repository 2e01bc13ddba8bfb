"""Which orphans a node kills when several of its tasks exit together."""

import contextlib
import os
import select
import signal

import pytest

from harness import wait_until


def start_task_with_child(cluster, stack, pid_path, exit_code):
    """Returns pidfds of a task on node 1, which SIGUSR1 ends with `exit_code`, and of its child."""
    script = f"trap 'exit {exit_code}' USR1; sleep 100 & echo $$ $! > {pid_path}; wait"
    cluster.run("run", f"--name=job{exit_code}", "--tasks=1", "--on=1", "--background", "--", "sh", "-c", script)
    process_ids = wait_until(lambda: pid_path.exists() and pid_path.read_text().split(), "the child starts")
    return [stack.enter_context(open(os.pidfd_open(int(process_id)))).fileno() for process_id in process_ids]


@pytest.mark.parametrize("exit_codes", [(0, 1), (1, 0)])
def test_child_of_the_successful_task_may_finish_its_output(cluster, tmp_path, exit_codes):
    cluster.create(3)
    with contextlib.ExitStack() as stack:
        tasks, children = {}, {}
        for code in exit_codes:
            tasks[code], children[code] = start_task_with_child(cluster, stack, tmp_path / f"pids{code}", code)
        node_id = cluster.get_process_group(1)
        os.kill(node_id, signal.SIGSTOP)
        try:
            for task in tasks.values():
                signal.pidfd_send_signal(task, signal.SIGUSR1)
                assert select.select([task], [], [], 30)[0]
        finally:
            os.kill(node_id, signal.SIGCONT)
        assert select.select([children[1]], [], [], 30)[0]
        assert not select.select([children[0]], [], [], 2)[0]
        assert select.select([children[0]], [], [], 60)[0]
