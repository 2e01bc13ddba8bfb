"""The files of an MPI job that has finished, or that it shares with another program."""

import pytest

from harness import wait_until

# It saves on SIGUSR1, and its save fails while the file `fail` exists.
SIGNAL_SCRIPT = """cd "$0"; trap 'date +%N > "$FLOE_RESTART_DIRECTORY/state"; [ ! -e fail ]; exit $?' USR1
echo model >> events; echo ready; while :; do sleep 0.05; done"""


def test_restores_of_two_cuts_leave_the_files_of_a_finished_job(cluster, ring):
    cluster.create(1, checkpoint_interval="off")
    ring.start(rank_count=2)
    ring.wait_for_history()
    cluster.run("checkpoint")
    ring.wait_for_progress()
    ring.finish()
    history = (ring.directory / "history").read_text()
    for cut in [cluster.run_json("checkpoint")["cut"] for _ in range(2)]:
        cluster.run("restore", "--cut", cut)
        assert (ring.directory / "history").read_text() == history and ring.get_status()["untruncated_files"] == []


@pytest.mark.parametrize("is_shared", [True, False], ids=["shared", "own"])
def test_failed_save_removes_only_the_records_of_its_job(cluster, tmp_path, is_shared):
    def wait_for_start(count):
        wait_until(lambda: cluster.run("logs", "model").stdout.count("ready") >= count, f"start {count}")

    cluster.create(1, checkpoint_interval="off")
    events = tmp_path / "events"
    options = ["--name=model", "--ranks=1", "--state-size=1kB", "--save-signal=USR1", f"--append-file={events}"]
    cluster.run("mpirun", *options, "--background", "--", "sh", "-c", SIGNAL_SCRIPT, tmp_path)
    wait_until(lambda: events.exists() and events.read_text() == "model\n", "the first start")
    cluster.run("checkpoint")
    wait_until(lambda: events.read_text() == 2 * "model\n", "the second start")
    with events.open("a") as file:
        file.write("station\n" if is_shared else "")
    (tmp_path / "fail").touch()
    cluster.run("checkpoint", exit_code=1)
    wait_for_start(2)  # The failed save has removed the output of the second start.
    assert events.read_text().split() == (["model", "model", "station", "model"] if is_shared else 2 * ["model"])
    assert cluster.get_job("model")["untruncated_files"] == ([str(events)] if is_shared else [])
