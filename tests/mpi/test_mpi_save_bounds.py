"""No heuristic withholds a save signal, delays a save or fails a finished job."""

import re
import shutil
from pathlib import Path

import pytest

from harness import wait_until
from test_gromacs import CHECK, SCRIPT, prepare_input


def test_program_in_usr_bin_gets_the_signal(cluster, tmp_path):
    """L946. Debian's gmx does not load libmpi."""
    prepare_input(cluster, tmp_path)
    cluster.create(1, checkpoint_interval="off")
    options = ["--name=water", "--ranks=1", "--state-size=4MiB", "--save-signal=TERM", f"--save-check={CHECK}"]
    script = SCRIPT.replace("gmx_mpi", "/usr/bin/gmx") + " -ntmpi 1"
    cluster.run("mpirun", *options, "--background", "--", "sh", "-c", script)
    wait_until(lambda: "starting mdrun" in cluster.run("logs", "water").stderr, "GROMACS runs")
    cluster.run("checkpoint", "--deadline=20s")


def test_signal_interrupts_a_blocked_open(cluster, model):
    """L947."""
    cluster.create(1, checkpoint_interval="off")
    code = """
        import ctypes
        def advance_model(step):
            if step == 10:
                os.mkfifo(".cache/fifo")
                append_line(".cache/process", os.getpid())
                ctypes.CDLL(None).open(b".cache/fifo", os.O_WRONLY | os.O_CREAT, 0o600)
            time.sleep(0.005)
    """
    model.start(code, signal="USR1", rank_count=1)
    wait_until(lambda: model.read_lines(".cache/process"), "the model opens the FIFO")
    cluster.run("checkpoint", "--deadline=20s")
    assert model.wait_for_start(2) in (10, 11)
    model.finish()


@pytest.mark.parametrize(
    "helper, is_reported",
    [("sh <<EOF &\nsleep 1000; :\nEOF\n", False), ("sleep 1000 | sleep 1000 &", True)],
    ids=["here-document", "pipeline"],
)
def test_helper_that_never_exits_does_not_fail_a_cut(cluster, model, helper, is_reported):
    """L948."""
    cluster.create(1, checkpoint_interval="off")
    model.start(signal="USR1", rank_count=1, wrapper=helper + 'exec "$@"')
    model.wait_for_start(1)
    cluster.run("checkpoint", "--deadline=18s")
    assert model.wait_for_start(2) > 0
    assert ("that reads a pipe did not exit" in model.finish()["stderr"]) == is_reported


def test_wrapper_with_an_exit_trap_gets_the_signal(cluster, model):
    """L949."""
    cluster.create(1, checkpoint_interval="off")
    code = "signal.SIGUSR2 = signal.SIGTERM"
    wrapper = """trap : EXIT; trap 'kill -TERM $p' USR2; "$@" & p=$!; wait $p; wait $p"""
    model.start(code, signal="USR2", rank_count=1, wrapper=wrapper)
    model.wait_for_start(1)
    cluster.run("checkpoint", "--deadline=20s")
    assert model.wait_for_start(2) > 0
    model.finish()


def test_final_files_are_kept_if_the_working_directory_refuses_them(cluster, model):
    """H986. A regular file has the name of the copy, since permissions do not bind root."""
    cluster.create(1, checkpoint_interval="off")
    code = """
        def finish_model(step):
            Path(f"floe-restart-model-{os.environ['FLOE_JOB_ID']}").touch()
            save_state(step)
    """
    model.start(code, signal="USR1", rank_count=1)
    model.wait_for_start(1)
    directory = Path(re.search(r"are in (/var/tmp/floe-restart-model-\S+) on", model.finish()["stderr"])[1])
    try:
        assert int((directory / "step").read_text()) == len(model.read_lines("history"))
    finally:
        shutil.rmtree(directory)
