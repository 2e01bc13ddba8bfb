"""The signal of --save-signal reaches the model's handler, harms no other process and fails no file call."""

from pathlib import Path

import pytest

from harness import wait_until
from harness.mpi import compile_mpi_program


def start_writer(cluster, implementation):
    source = Path(__file__).with_name("signal_writer.c")
    program = compile_mpi_program(f"mpicc.{implementation}", [source], cluster.working_directory / "writer")
    options = ["--name=model", "--ranks=1", "--state-size=1kB", "--save-signal=USR1", "--background"]
    cluster.run("mpirun", *options, "--", program)


def test_signal_fails_no_write(cluster, model):
    """L770."""
    cluster.create(1, checkpoint_interval="off")
    start_writer(cluster, "openmpi")
    for count in range(1, 7):
        model.wait_for_start(count)
        cluster.run("checkpoint")
    cluster.run("pause", "model")
    steps = model.read_lines("history")
    assert steps == list(map(str, range(len(steps))))


@pytest.mark.parametrize("implementation", ["mpich"])
def test_signal_that_the_library_consumes_is_sent_again(cluster, model, implementation):
    """L769."""
    cluster.create(1, checkpoint_interval="off")
    (model.directory / "hold").touch()
    start_writer(cluster, implementation)
    wait_until(lambda: model.read_lines(".cache/starts"), "MPI_Init has returned")
    checkpoint = cluster.start("checkpoint", "--deadline=60s")
    wait_until((model.directory / ".cache" / "interrupted").exists, "the handler of MPICH has run")
    (model.directory / "hold").unlink()
    assert "completed" in checkpoint.communicate()[0]


@pytest.mark.parametrize(
    "wrapper",
    [
        'trap "echo ended" EXIT; touch .cache/ready; until [ -e go ]; do sleep 0.05; done; exec "$@"',
        'trap "echo ended" EXIT; touch .cache/ready; until [ -e go ]; do sleep 0.05; done; "$@"',
        'trap "touch go" TERM; touch .cache/ready; until [ -e go ]; do sleep 0.05; done; exec "$@"',
        'touch .cache/ready; exec timeout 1000 "$@"',
    ],
    ids=["exit trap and exec", "exit trap", "signal trap and exec", "timeout"],
)
def test_cut_during_the_start_of_a_wrapper_saves_the_model(cluster, model, wrapper):
    """L769."""
    cluster.create(1, checkpoint_interval="off")
    model.start(signal="TERM", rank_count=1, wrapper=wrapper)
    wait_until((model.directory / ".cache" / "ready").exists, "the wrapper runs")
    checkpoint = cluster.start("checkpoint", "--deadline=60s")
    if "TERM" not in wrapper:
        (model.directory / "go").touch()
    assert "completed" in checkpoint.communicate()[0]
    model.wait_for_start(2)
    model.finish()


def test_signal_reaches_no_child_and_no_wrapper_of_the_model(cluster, model):
    """L770."""
    cluster.create(1, checkpoint_interval="off")
    code = """
        import subprocess
        script = "import signal, sys; signal.signal(15, lambda *_: sys.exit(1)); print(flush=True); sys.stdin.read()"
        child = subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        child.stdout.readline()
        write_step = save_state
        def save_state(step):
            child.communicate()
            assert child.returncode == 0
            write_step(step)
    """
    model.start(code, signal="TERM", rank_count=1, wrapper='trap "exit 1" TERM; "$@"')
    model.wait_for_start(1)
    cluster.run("checkpoint")
    assert model.wait_for_start(2) > 0
    model.finish()


def test_wrapper_gets_the_signal_for_a_model_without_a_handler(cluster, model):
    cluster.create(1, checkpoint_interval="off")
    code = """
        signal.signal = lambda *_: None
        def advance_model(step):
            time.sleep(0.005)
            if os.path.exists(".cache/save"):
                os.remove(".cache/save")
                signals.append(1)
    """
    model.start(code, signal="TERM", rank_count=1, wrapper='trap "touch .cache/save" TERM; "$@" & wait; wait')
    model.wait_for_start(1)
    cluster.run("checkpoint")
    assert model.wait_for_start(2) > 0


def test_save_may_write_nothing_for_more_than_ten_seconds(cluster, model):
    """H786."""
    cluster.create(1, checkpoint_interval="off")
    code = """
        write_step = save_state
        def save_state(step):
            if rank == 0:
                (directory / "header").touch()
            time.sleep(11.5)
            write_step(step)
    """
    model.start(code, signal="USR1")
    model.wait_for_start(1)
    assert cluster.run_json("freeze")["interrupted_jobs"] == []


def test_pause_reports_a_failed_signal_save(cluster, model):
    """L940."""
    cluster.create(1, checkpoint_interval="off")
    model.start("def save_state(step): os._exit(3)", signal="USR1", rank_count=1)
    model.wait_for_start(1)
    assert "lost its work since its last save" in cluster.run("pause", "model", exit_code=1).stderr
    assert cluster.get_job("model")["state"] == "paused"
