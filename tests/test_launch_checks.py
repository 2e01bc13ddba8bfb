"""A process that starts long after its task was placed still runs the job's own program."""

from harness import wait_until
from harness.workload import make_workload_command


def test_program_that_changes_between_a_frozen_detach_and_the_thaw_pauses_the_job(cluster, tmp_path):
    cluster.create(4)
    program, marker = tmp_path / "model", tmp_path / "marker"
    program.write_text('#!/bin/sh\nexec "$@"\n')
    program.chmod(0o755)
    command = make_workload_command("dirty", size="1MiB", steps=10**6, count=10)
    cluster.run("run", "--name=model", "--tasks=4", "--background", "--", program, *command)
    cluster.wait_for_step("model", 1)
    cluster.run("freeze")
    cluster.run("detach", 3)
    program.write_text(f'#!/bin/sh\ntouch {marker}\nexec "$@"\n')
    cluster.run("thaw")
    wait_until(lambda: marker.exists() or cluster.get_job("model")["state"] == "paused", "the job pauses or starts")
    assert not marker.exists()
    assert f"{program} has changed" in cluster.get_job("model")["reason"]
