"""Programs that save and exit on a signal."""

import pytest

from harness import wait_until

# Prints the step of the rank's file if the rank was asked to save.
RING_CHECK = """if [ "$FLOE_EXIT_STATUS" != 0 ]; then echo "status $FLOE_EXIT_STATUS"
elif [ "$FLOE_SAVE_REQUESTED" = 1 ]; then echo saved $(od -An -N8 -tu8 "$FLOE_RESTART_DIRECTORY/state")
else echo finished; fi"""


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@pytest.mark.parametrize("options", [(), ("--save-check", RING_CHECK)], ids=["default", "check"])
def test_program_survives_a_checkpoint_a_detach_and_a_power_cut(cluster, ring, options):
    cluster.create(4, checkpoint_interval="off")
    ring.start("--save-signal=USR1", *options, mode="signal")
    steps = [ring.wait_for_events("start", 1)]
    for command in ["checkpoint"], ["detach", "2"], ["freeze"]:
        ring.wait_for_history()
        assert cluster.run_json(*command).get("interrupted_jobs", []) == []
        if command == ["freeze"]:
            cluster.cut_power()
            cluster.power_on()
        steps.append(ring.wait_for_events("start", len(steps) + 1))
    assert steps == sorted(set(steps))
    assert ring.get_saved_step() == (steps[-1] if options else 3)
    ring.finish()


def test_save_of_different_steps_never_counts(cluster, ring):
    cluster.create(3, checkpoint_interval="off")
    ring.start("--save-signal=USR1", "--save-check", RING_CHECK, mode="signal")
    ring.wait_for_history()
    cluster.run("checkpoint")
    saved_step = ring.wait_for_events("start", 2)
    ring.wait_for_history()
    ring.set_file("skew")
    assert "and rank 3 saved step" in cluster.run_json("checkpoint", exit_code=1)["reason"]
    ring.set_file("skew", False)
    assert ring.wait_for_events("start", 3) == saved_step
    assert f"returns to its save of step {saved_step}" in ring.finish()["stderr"]


def test_save_of_ranks_that_do_not_agree_never_counts_without_a_check(cluster, ring):
    cluster.create(3, checkpoint_interval="off")
    ring.start("--save-signal=USR1", mode="drift-signal")
    ring.wait_for_history()
    assert "without --save-check only rank 0 gets the signal" in cluster.run_json("checkpoint", exit_code=1)["reason"]
    assert ring.wait_for_events("start", 2) == 0
    assert "returns to its start" in ring.finish()["stderr"]


@pytest.mark.parametrize(
    "handler, reason",
    [
        ("exit 0", "rank 0 exited with no new file"),
        ('echo > "$FLOE_RESTART_DIRECTORY/state"; exit $FLOE_TASK_INDEX', "rank 1 exited with status 1"),
        ('echo > "$FLOE_RESTART_DIRECTORY/state"; [ $FLOE_TASK_INDEX = 0 ] || exit 0', "rank 0 did not exit"),
    ],
)
def test_incomplete_save_never_counts(cluster, handler, reason):
    cluster.create(2, checkpoint_interval="off")
    # The ranks agree through a file beside the restart directory of rank 0.
    script = """flag=${FLOE_RESTART_DIRECTORY%-*}-0/flag; trap 'touch "$flag"' USR1; echo ready
    until [ -e "$flag" ]; do sleep 0.05; done; eval "$0"; sleep 1000"""
    options = ["--name=model", "--ranks=2", "--state-size=1kB", "--save-signal=usr1", "--background"]
    cluster.run("mpirun", *options, "--", "sh", "-c", script, handler)
    wait_until(lambda: cluster.run("logs", "model").stdout.count("ready") == 2, "both ranks have set their trap")
    assert reason in cluster.run_json("checkpoint", exit_code=1)["reason"]
    assert cluster.get_job("model")["saves"]["saved_step_index"] is None


def test_check_fails_a_program_that_exits_with_0(cluster):
    cluster.create(1)
    options = ["--name=model", "--ranks=2", "--state-size=1kB", "--save-signal=TERM", "--save-check=echo blew up"]
    assert 'printed "blew up"' in cluster.run("mpirun", *options, "--", "true", exit_code=1).stderr
