"""A task's process that has not reached floe_run_task."""

import os
import signal


def test_sigterm_to_a_machine_during_the_start_of_a_resumed_task_keeps_the_job(cluster, jobs):
    cluster.create(4)
    setup = "if exists('is_slow'): os.rename('is_slow', 'is_starting'); time.sleep(1000)"
    jobs.start_job("job", "--tasks=1", "--on=3", setup=setup)
    cluster.run("pause", "job")
    jobs.create_files("is_slow", "job.done")
    cluster.run("resume", "job")
    jobs.wait_for_file("is_starting")
    os.killpg(cluster.get_process_group(3), signal.SIGTERM)
    cluster.run("wait", "job")
