"""A save is a faithful copy of the restart directory, and changes no byte that a rank can still read."""

import tarfile
from pathlib import Path

import pytest

from harness import wait_until
from harness.mpi import IsolatedCluster

LINK_MODEL = """
def load_state():
    append_line(f".cache/paths{rank}", directory.resolve())
    return int((directory / "latest").read_text()) if (directory / "latest").exists() else 0
def save_state(step):
    (directory / f"step{step}").write_text(str(step))
    (directory / "latest").symlink_to(directory / f"step{step}")
"""
# Rank 0 writes `constant` once, replaces a numbered file and overwrites `step`. The last rank replaces `last`.
SHARED_MODEL = """
import shutil
shared = directory / "floe-shared"
def load_state():
    if not shared.exists():
        return 0
    step = int((shared / "step").read_text())
    names = sorted(str(path.relative_to(shared)) for path in shared.rglob("*"))
    assert names == ["constant", "last", f"set{step}", f"set{step}/state", "step"], names
    assert (shared / "constant").read_bytes() == b"x" * (3 << 20) and (shared / "last").read_text() == str(step)
    return step
def save_state(step):
    (directory / "own").write_text(str(step))
    if rank == 0 and REPLACES_DIRECTORY:
        os.system('rm -rf "$FLOE_RESTART_DIRECTORY"/floe-shared')
    shared.mkdir(exist_ok=True)
    if rank == 0:
        if not (shared / "constant").exists():
            (shared / "constant").write_bytes(b"x" * (3 << 20))
        for path in shared.glob("set*"):
            shutil.rmtree(path)
        (shared / f"set{step}").mkdir()
        (shared / f"set{step}" / "state").touch()
        (shared / "step").write_text(str(step))
    if rank == world.size - 1:
        (shared / "last").write_text(str(step))
"""


@pytest.mark.parametrize("replaces_directory", [False, True])
def test_every_signal_save_holds_the_shared_files(cluster, model, replaces_directory):
    """L766."""
    cluster.create(2, checkpoint_interval="off")
    model.start(f"REPLACES_DIRECTORY = {replaces_directory}{SHARED_MODEL}", signal="USR1", rank_count=3)
    steps = [model.wait_for_start(1)]
    for count in 2, 3, 4:
        cluster.run("checkpoint")
        steps.append(model.wait_for_start(count))
    assert steps == sorted(set(steps))
    model.finish()
    assert list(model.directory.glob("floe-restart-*")) == []


def test_save_keeps_the_bytes_of_an_open_restart_file(cluster, model):
    """L772."""
    cluster.create(1, checkpoint_interval="off")
    model.start("""
        files = []
        def save_state(step):
            (directory / "state").write_text("x" * 9999)
            files.append(open(directory / "state"))
        def finish_model(step):
            assert files and all(file.read() == "x" * 9999 for file in files)
    """)
    model.wait_for_start(1)
    cluster.run("checkpoint")
    model.finish()


def test_restart_directory_keeps_its_path(cluster, model):
    """W779. The suspended ranks of the dropped node still have that path."""
    cluster.create(4, checkpoint_interval="off", node_timeout="3s")
    model.start(LINK_MODEL, "--on=2,3")
    model.wait_for_start(1)
    model.pause_and_resume()
    assert model.wait_for_start(2) > 0
    cluster.run("checkpoint")
    saved_step = cluster.get_job("model")["saves"]["saved_step_index"]
    cluster.pause_nodes(3)
    assert model.wait_for_start(3) == saved_step
    cluster.kill_nodes(3)
    model.finish()
    assert [len(set(model.read_lines(f".cache/paths{rank}"))) for rank in range(2)] == [1, 1]


@pytest.mark.parametrize("contains_path", [False, True])
def test_copy_of_a_job_never_takes_the_directory_of_the_running_original(cluster, model, tmp_path, contains_path):
    cluster.create(1, checkpoint_interval="off")
    # The original stays in its last step, so that only the copy writes the history.
    code = "def finish_model(step): append_line('.cache/ends'); wait_for_file('.cache/end')"
    model.start(LINK_MODEL + code if contains_path else code, rank_count=1)
    model.wait_for_start(1)
    cluster.run("checkpoint")
    saved_step = cluster.get_job("model")["saves"]["saved_step_index"]
    cluster.run("backup", "backup")
    (tmp_path / "stop").touch()
    wait_until(lambda: model.read_lines(".cache/ends"), "the original has left its loop")
    with IsolatedCluster(tmp_path, cluster.environment) as copy:
        copy.create(1, checkpoint_interval="off")
        copy.run("restore", "--from=backup")
        if contains_path:
            assert "contain the path of their directory" in copy.run("wait", "model", exit_code=1).stderr
        else:
            wait_until(lambda: model.read_lines(".cache/starts") == ["0", str(saved_step)], "the copy has started")
    (tmp_path / ".cache" / "end").touch()
    cluster.run("wait", "model")


@pytest.mark.parametrize("signal", [None, "TERM"])
def test_finished_job_keeps_its_final_restart_files(cluster, model, signal):
    """L777."""
    cluster.create(2, checkpoint_interval="off")
    model.start("finish_model = save_state", signal=signal)
    model.wait_for_start(1)
    model.finish()
    (directory,) = model.directory.glob("floe-restart-model-*")
    step_count = len(model.read_lines("history"))
    assert [int((directory / str(rank) / "step").read_text()) for rank in range(2)] == [step_count] * 2


def test_save_of_version_0_restores(cluster, tmp_path):
    """The fixture is a backup of 3ba315a6, and is never regenerated. Its paused job prints its restart files."""
    with tarfile.open(Path(__file__).parents[1] / "fixtures" / "mpi-save-0.tar.gz") as archive:
        archive.extractall(tmp_path)
    cluster.create(2)
    cluster.run("restore", "--from=mpi-save-0")
    assert cluster.get_job("model")["saves"]["saved_step_index"] == 7
    cluster.run("resume", "--accept-program", "model")
    cluster.run("wait", "model")
    expected_lines = [f"{rank} own{rank},shared0,shared1, 640 1000000000" for rank in range(2)]
    assert sorted(cluster.run("logs", "model").stdout.splitlines()) == expected_lines
