"""A job follows its allocations. The commands get the variables of Slurm and --on, so no Slurm runs."""

import signal
import subprocess

import pytest

from harness import get_program, wait_until
from harness.processes import make_environment

MODEL = """
append_line(f".cache/allocations{rank}", os.environ["SLURM_JOB_ID"])
def advance_model(step):
    time.sleep(0.005)
    if rank == 0:
        print(step, flush=True)
def finish_model(step):
    append_line(".cache/ends")
    wait_for_file("end")
    sys.exit(int(os.path.exists("fail")))
"""


@pytest.fixture
def start_command(cluster, model):
    commands = []

    def start(allocation, nodes, *options, restart_count=0):
        variables = {**cluster.environment, "SLURM_JOB_ID": str(allocation), "SLURM_JOB_NODELIST": "unused"}
        variables.update({"SLURM_RESTART_COUNT": str(restart_count)} if restart_count else {})
        arguments = model.build_arguments(MODEL, f"--on={nodes}", *options)
        command = [*cluster.prefix, get_program("floe"), "--cluster", cluster.directory, *arguments]
        with open(model.directory / ".cache" / "output", "a") as output:
            environment = make_environment(variables)
            commands.append(subprocess.Popen(command, stdout=output, env=environment, cwd=model.directory))
        return commands[-1]

    yield start
    for command in commands:
        command.kill()
        command.wait()


def list_task_nodes(cluster):
    return [task["node"] for task in cluster.run_json("tasks", "model")["tasks"]]


def wait_for_state(cluster, state):
    wait_until(lambda: cluster.get_job("model")["state"] == state, f"the job is {state}")


@pytest.mark.parametrize(
    "signal_number, next_allocation, restart_count, exit_code",
    [(None, 1, 1, 0), (None, 1, 1, 1), (signal.SIGTERM, 1, 0, 0), (signal.SIGKILL, 2, 0, 0), (signal.SIGKILL, 1, 1, 1)],
)
def test_next_command_reports_a_job_that_has_ended(
    cluster, model, start_command, signal_number, next_allocation, restart_count, exit_code
):
    """L768."""
    cluster.create(2, checkpoint_interval="off")
    first = start_command(1, "0,1")
    model.wait_for_start(1)
    cut = cluster.run_json("checkpoint")["cut"]
    (model.directory / "stop").touch()
    wait_until(lambda: len(model.read_lines(".cache/ends")) == 2, "the ranks have made their last call")
    wait_until(lambda: model.read_lines(".cache/output") == model.read_lines("history"), "the output is printed")
    if signal_number:
        first.send_signal(signal_number)
    if exit_code:
        (model.directory / "fail").touch()
    (model.directory / "end").touch()
    first.wait()
    wait_for_state(cluster, "failed" if exit_code else "done")
    assert start_command(next_allocation, "0,1", restart_count=restart_count).wait() == exit_code
    assert model.read_lines(".cache/starts") == ["0"]
    if signal_number != signal.SIGKILL:  # A killed command may not have acknowledged its last lines.
        assert model.read_lines(".cache/output") == model.read_lines("history")
    if exit_code:
        assert cluster.run_json("wait", "model", exit_code=1)["last_good_cut"] == cut


@pytest.mark.parametrize("next_allocation", [1, 2])
def test_command_runs_again_once_its_result_is_reported(cluster, model, start_command, next_allocation):
    cluster.create(1, checkpoint_interval="off")
    for name in "stop", "end":
        (model.directory / name).touch()
    assert [start_command(allocation, "0").wait() for allocation in (1, next_allocation)] == [0, 0]
    assert model.read_lines(".cache/starts") == ["0", "0"]


@pytest.mark.parametrize("fault", ["restore", "power cut"])
def test_rollback_keeps_the_present_allocation(cluster, model, start_command, fault):
    """H785."""
    cluster.create(4, checkpoint_interval="off")
    first = start_command(1, "0,1")
    model.wait_for_start(1)
    cluster.run("checkpoint")
    first.terminate()
    assert first.wait() == 1
    start_command(2, "2,3")
    model.wait_for_start(2)
    if fault == "restore":
        cluster.run("restore", "--yes")
    else:
        cluster.cut_power()
        cluster.power_on()
    model.wait_for_start(3)
    assert model.read_lines(".cache/allocations0") == ["1", "2", "2"]
    assert list_task_nodes(cluster) == [2, 3]


def test_background_job_is_checkpointed_in_its_new_allocation(cluster, model, start_command):
    """H785."""
    cluster.create(4)
    assert start_command(1, "0,1", "--background").wait() == 0
    model.wait_for_start(1)
    cluster.run("checkpoint")
    cluster.run("pause", "model")
    assert start_command(2, "2,3", "--background").wait() == 0
    model.wait_for_start(2)
    cluster.run("restore", "--yes")
    model.wait_for_start(3)
    assert model.read_lines(".cache/allocations0") == ["1", "2", "2"]


def test_resume_outside_an_allocation_lasts(cluster, model, start_command):
    """H785."""
    cluster.create(2)
    command = start_command(1, "0,1")
    model.wait_for_start(1)
    command.terminate()
    command.wait()
    cluster.run("resume", "model")
    step = model.wait_for_start(2)
    cluster.wait_for_step("model", step + 1200)  # At least 6 s, where a job waits 5 s for its command.
    cluster.run("restore", "--yes")
    model.wait_for_start(3)
    assert cluster.get_job("model")["state"] == "running"


def test_command_of_an_ended_allocation_cannot_pause_the_job(cluster, model, start_command):
    """H941."""
    cluster.create(2, checkpoint_interval="off")
    first = start_command(1, "0")
    model.wait_for_start(1)
    first.send_signal(signal.SIGSTOP)
    cluster.run("pause", "model")
    start_command(2, "1")
    model.wait_for_start(2)
    first.terminate()
    first.send_signal(signal.SIGCONT)
    assert first.wait() != 0
    assert cluster.get_job("model")["state"] == "running"
