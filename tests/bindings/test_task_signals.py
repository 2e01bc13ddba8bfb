"""Signals that a task sends or handles."""

import os
import signal


def test_task_can_terminate_its_forked_child_while_the_node_exits(cluster, jobs):
    cluster.create(1, deadline="20s")
    step = """
        if task.step_index == 5:
            child = multiprocessing.Process(target=time.sleep, args=[1000])
            child.start()
            open("has_forked", "w")
            wait_for_file(os.environ["FLOE_SOCKET"] + ".exiting")
            child.terminate()
            child.join()
            open("has_joined", "w")
    """
    jobs.start_job("job", "--tasks=1", setup="import multiprocessing", step=step)
    jobs.wait_for_file("has_forked")
    os.kill(cluster.get_process_group(0), signal.SIGTERM)
    jobs.wait_for_file("has_joined")
