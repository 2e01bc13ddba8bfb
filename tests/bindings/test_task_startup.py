"""A task's process that has not reached floe_run_task."""

import os
import signal

import pytest

from harness.processes import wait_until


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


@pytest.mark.xfail(reason="L132: SIGTERM during the first start fails a job that is not restartable", strict=True)
def test_sigterm_to_a_machine_during_the_first_start_of_a_task_keeps_the_job(cluster, tmp_path):
    cluster.create(4)
    marker = tmp_path / "has_started"
    script = '[ -e "$0" ] || { touch "$0"; exec sleep 1000; }'
    cluster.run("run", "--background", "--name=job", "--tasks=1", "--on=3", "--", "sh", "-c", script, marker)
    wait_until(marker.exists, "the task starts")
    os.killpg(cluster.get_process_group(3), signal.SIGTERM)
    assert cluster.run("wait", "job", exit_code=None).returncode == 0
