"""A job reports success only if all its tasks ran, its output arrived and its files are where the user expects them."""

import os
import signal
import sys
import time
from pathlib import Path

import pytest

from harness import get_build_directory, get_program, wait_until
from harness.namespaces import create_mount_namespace
from harness.processes import is_stopped

# Each task adds 1 in each step. The job stays at step `hold_step` until the control directory has a file "continue".
MODEL = """
import gc, mmap, os, resource, subprocess, sys, time
from pathlib import Path
import floe

control = Path(__file__).parent
index = int(os.environ["FLOE_TASK_INDEX"])
node = Path(os.environ["FLOE_SOCKET"]).parent.name
client = floe.connect()
counts = client.open_array("counts", 4, "int64")
{startup}

def step(task):
    (control / f"step-{{task.step_index}}-{{index}}").touch()
    while task.step_index == {hold_step} and not (control / "continue").exists():
        if task.should_yield():
            return floe.Step.YIELD
        time.sleep(0.01)
    {statement}
    counts[index] += 1
    if task.step_index < 9:
        return floe.Step.NEXT
    task.barrier()
    if index == 0:
        print("sum", counts.sum())
        Path("result").write_text("done")
    return floe.Step.DONE

client.run_task(step)
{epilogue}
"""
BURST = "task.step_index == 2 and sys.stdout.writelines(f'{index} {line:097}\\n' for line in range(40_000))"
BURST_LINES = sorted(["sum 40", *(f"{index} {line:097}" for index in range(4) for line in range(40_000))])
# The grandchild appends a line every 10 ms. Each process of task 3 has its own files.
START_CHILD = """
if index == 3:
    script = f"(while true; do echo >> {control}/{node}.ticks; sleep 0.01; done)"
    subprocess.Popen(["sh", "-c", f"{script} & echo $PPID $$ $! > {control}/{node}.ids; wait"])
"""
# On node 3, the process then waits for a file "exit".
DISCONNECT = """
del counts
client.close()
gc.collect()
if node == "node3":
    assert "floe-frames" not in Path("/proc/self/maps").read_text()
    (control / "disconnected").write_text(str(os.getpid()))
    while not (control / "exit").exists():
        time.sleep(0.01)
"""


@pytest.fixture(autouse=True)
def use_python_binding(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "bindings" / "python"))
    monkeypatch.setenv("FLOE_LIBRARY", str(get_build_directory() / "lib" / "libfloe.so"))
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")


@pytest.fixture
def write_model(tmp_path, monkeypatch):
    """A function that writes MODEL and returns the arguments of `floe run`. The working directory is `tmp_path`/run."""
    (tmp_path / "run").mkdir()
    monkeypatch.chdir(tmp_path / "run")

    def write_script(startup="", statement="pass", hold_step=2, epilogue=""):
        script = MODEL.format(startup=startup, statement=statement, hold_step=hold_step, epilogue=epilogue)
        (tmp_path / "model.py").write_text(script)
        return ["--name=model", "--tasks=4", "--", sys.executable, tmp_path / "model.py"]

    return write_script


def wait_for_tasks(control_directory, step_index=2):
    wait_until(lambda: len(list(control_directory.glob(f"step-{step_index}-*"))) == 4, f"step {step_index} runs")


def wait_for_pause(cluster):
    wait_until(lambda: cluster.get_job("model")["state"] != "running", "the job stops running")
    job = cluster.get_job("model")
    assert job["state"] == "paused"
    return job["reason"]


def finish_model(cluster, control_directory):
    (control_directory / "continue").touch()
    cluster.run("wait", "model")
    assert cluster.run("logs", "model").stdout == "sum 40\n"


@pytest.mark.parametrize("condition, hold_step", [("index == 3", 2), ("True", 2), ("True", 0)])
def test_resumed_task_that_exits_before_its_steps_fails_the_job(cluster, write_model, tmp_path, condition, hold_step):
    cluster.create(3)
    startup = f"if {condition} and (control / 'broken').exists(): sys.exit(0)"
    cluster.run("run", "--background", *write_model(startup, hold_step=hold_step))
    wait_for_tasks(tmp_path, hold_step)
    cluster.run("down")
    (tmp_path / "broken").touch()
    (tmp_path / "continue").touch()
    cluster.power_on()
    report = cluster.run_json("wait", "model", exit_code=1)
    assert "exited with status 0 before floe_run_task" in report["reason"]

    for _ in range(3):
        cluster.run("checkpoint")
    (tmp_path / "broken").unlink()
    cluster.run("restore", "--cut", report["last_good_cut"])
    finish_model(cluster, tmp_path)


@pytest.mark.parametrize("exit_code", [0, 127])
def test_moved_task_that_cannot_start_goes_elsewhere(cluster, write_model, tmp_path, exit_code):
    cluster.create(3)
    startup = f"if node == 'node3': (control / 'tried').touch(); sys.exit({exit_code})"
    cluster.run("run", "--background", *write_model(startup))
    wait_for_tasks(tmp_path)
    cluster.run("up", "--node", 3)
    wait_until((tmp_path / "tried").exists, "a task moves to node 3")
    finish_model(cluster, tmp_path)


def test_moved_task_that_can_start_nowhere_pauses_the_job(cluster, write_model, tmp_path):
    cluster.create(4)
    cluster.run("run", "--background", *write_model("if (control / 'broken').exists(): sys.exit(127)"))
    wait_for_tasks(tmp_path)
    (tmp_path / "broken").touch()
    cluster.run("detach", 3)
    assert "exited with status 127" in wait_for_pause(cluster)
    cluster.run("resume", "model", exit_code=None)
    assert "exited with status 127" in wait_for_pause(cluster)

    (tmp_path / "broken").unlink()
    cluster.run("resume", "model")
    finish_model(cluster, tmp_path)


def start_blocked_burst(cluster, write_model, control_directory):
    """Returns `floe run`, whose stdout nobody reads while the tasks print 16 MB."""
    cluster.create(4)
    (control_directory / "continue").touch()
    reader = cluster.start("run", *write_model(statement=BURST))
    wait_for_tasks(control_directory)
    return reader


def test_tasks_wait_for_a_blocked_reader(cluster, write_model, tmp_path):
    reader = start_blocked_burst(cluster, write_model, tmp_path)
    time.sleep(12)  # Longer than the timeout of a reader's heartbeats.
    assert cluster.get_job("model")["step_index"] == 2
    assert sorted(reader.communicate()[0].splitlines()) == BURST_LINES
    assert reader.returncode == 0


@pytest.mark.parametrize("commands", ["checkpoint", "pause model;resume model", "up --node 4-6;detach 0-3"])
def test_output_is_spooled_while_a_cut_or_a_move_waits(cluster, write_model, tmp_path, commands):
    reader = start_blocked_burst(cluster, write_model, tmp_path)
    for command in commands.split(";"):
        cluster.run(*command.split())
    assert sorted(reader.communicate()[0].splitlines()) == BURST_LINES
    assert reader.returncode == 0


def test_job_continues_when_its_reader_is_killed(cluster, write_model, tmp_path):
    start_blocked_burst(cluster, write_model, tmp_path).kill()
    cluster.run("wait", "model")


def test_lost_output_makes_run_fail(cluster, write_model, tmp_path):
    reader = start_blocked_burst(cluster, write_model, tmp_path)
    cluster.run("checkpoint")  # Saves only the newest 4 MiB.
    cluster.run("restore")
    assert "bytes of its output were lost" in reader.communicate()[1]
    assert reader.returncode == 1


def test_reader_misses_no_output_of_steps_that_are_repeated(cluster, write_model, tmp_path):
    cluster.create(3)
    statement = "task.step_index == 2 and print('generation', client.generation)"
    statement += "; task.step_index == 3 and client.generation == 1 and time.sleep(1000)"
    reader = cluster.start("run", *write_model(statement=statement))
    wait_for_tasks(tmp_path)
    cut = cluster.run_json("checkpoint")["cut"]
    (tmp_path / "continue").touch()
    assert [reader.stdout.readline() for _ in range(4)] == ["generation 1\n"] * 4
    reader.send_signal(signal.SIGSTOP)
    cluster.run("restore", "--cut", cut)
    cluster.run("wait", "model")
    reader.send_signal(signal.SIGCONT)
    assert reader.stdout.read() == "generation 2\n" * 4 + "sum 40\n"


def test_job_waits_for_a_late_mount_of_its_directory(cluster, write_model, tmp_path):
    directory = tmp_path / "run"
    (directory / "not-mounted").touch()
    (tmp_path / "share").mkdir()
    floe = [get_program("floe"), "--cluster", cluster.directory]
    with create_mount_namespace() as run_command:
        run_command("mount", "--bind", tmp_path / "share", directory)
        run_command(*floe, "up", "--nodes=3")
        run_command(*floe, "run", "--background", *write_model())
        wait_for_tasks(tmp_path)
        run_command(*floe, "down")
        run_command("umount", "--lazy", directory)
        (tmp_path / "continue").touch()
        run_command(*floe, "up")
        assert f"{directory} is mounted" in wait_for_pause(cluster)
        run_command("mount", "--bind", tmp_path / "share", directory)
        finish_model(cluster, tmp_path)
    assert (tmp_path / "share" / "result").exists()
    assert not (directory / "result").exists()


@pytest.mark.parametrize("reference", ["argument", "link", "subdirectory"])
def test_job_waits_for_a_late_mount_of_its_output_directory(cluster, write_model, tmp_path, reference):
    directory = tmp_path / ("run/output" if reference == "subdirectory" else "scratch space")
    directory.mkdir()
    (tmp_path / "share").mkdir()
    arguments = write_model(statement=f"Path('{directory}', str(task.step_index)).touch()")
    if reference == "argument":
        arguments.append(f"--output={directory}/history.nc")
    elif reference == "link":
        Path("output").symlink_to(directory)
    floe = [get_program("floe"), "--cluster", cluster.directory]
    with create_mount_namespace() as run_command:
        run_command("mount", "--bind", tmp_path / "share", directory)
        run_command(*floe, "up", "--nodes=2")
        run_command(*floe, "run", "--background", *arguments)
        wait_for_tasks(tmp_path)
        run_command(*floe, "down")
        run_command("umount", directory)
        (tmp_path / "continue").touch()
        run_command(*floe, "up")
        assert f"{directory} is mounted" in wait_for_pause(cluster)
        run_command("mount", "--bind", tmp_path / "share", directory)
        finish_model(cluster, tmp_path)
    assert len(list((tmp_path / "share").iterdir())) == 10


def test_replaced_empty_directory_is_used_once_it_is_accepted(cluster, write_model, tmp_path):
    cluster.create(3)
    cluster.run("run", "--background", *write_model())
    wait_for_tasks(tmp_path)
    cluster.run("down")
    (tmp_path / "run").rename(tmp_path / "original")
    (tmp_path / "run").mkdir()
    (tmp_path / "continue").touch()
    cluster.power_on()
    assert "an empty directory has replaced it" in wait_for_pause(cluster)
    cluster.run("resume", "--accept-program", "model")
    finish_model(cluster, tmp_path)
    assert (tmp_path / "run" / "result").exists()


def start_model_with_children(cluster, write_model, control_directory, node_timeout, statement="pass"):
    """Returns the ids of the process of task 3 on node 3, of its child and of its grandchild."""
    cluster.create(4, node_timeout=node_timeout)
    cluster.run("run", "--background", *write_model(START_CHILD, statement))
    wait_for_tasks(control_directory)
    path = control_directory / "node3.ids"
    return [int(text) for text in wait_until(lambda: path.exists() and path.read_text().split(), "the child runs")]


def wait_for_exits(process_ids):
    wait_until(lambda: not any(Path(f"/proc/{item}").exists() for item in process_ids), f"{process_ids} exit", 30)


def test_task_of_a_dropped_node_writes_no_file_when_it_continues(cluster, write_model, tmp_path):
    statement = "index == 3 and Path('history').write_text(node)"
    process_ids = start_model_with_children(cluster, write_model, tmp_path, "3s", statement)
    cluster.run("checkpoint")
    cluster.pause_nodes(3)
    finish_model(cluster, tmp_path)
    history = Path("history").read_text()
    os.kill(process_ids[0], signal.SIGCONT)  # The worst schedule: the task runs long before its node.
    time.sleep(1)
    cluster.resume_nodes(3)
    assert Path("history").read_text() == history != "node3"
    wait_for_exits(process_ids)
    assert Path("history").read_text() == history


def wait_for_disconnect(control_directory):
    """Returns the id of the process of task 3, once it has run DISCONNECT."""
    (control_directory / "continue").touch()
    path = control_directory / "disconnected"
    return int(wait_until(lambda: path.exists() and path.read_text(), "task 3 disconnects"))


@pytest.mark.parametrize(
    "setup, change, expected_text",
    [
        pytest.param("file.write('+')", "file.close()", "0+", id="buffer"),
        pytest.param("data = mmap.mmap(file.fileno(), 1)", "data[0] += 1", "1", id="mapping"),
    ],
)
def test_disconnected_task_of_a_dropped_node_changes_no_file(
    cluster, write_model, tmp_path, setup, change, expected_text
):
    cluster.create(4, node_timeout="3s", checkpoint_interval="off")
    for index in range(4):
        Path(f"output{index}").write_text("0")
    epilogue = f"file = open(f'output{{index}}', 'a+'); {setup}{DISCONNECT}{change}"
    cluster.run("run", "--background", *write_model(epilogue=epilogue))
    wait_for_tasks(tmp_path)
    cluster.run("checkpoint")
    process_id = wait_for_disconnect(tmp_path)
    cluster.pause_nodes(3)
    cluster.run("wait", "model")
    (tmp_path / "exit").touch()
    os.kill(process_id, signal.SIGCONT)  # The worst schedule: the task runs long before its node.
    time.sleep(1)
    cluster.resume_nodes(3)
    wait_for_exits([process_id])
    assert Path("output3").read_text() == expected_text


def test_disconnected_task_continues_after_its_lease_is_renewed(cluster, write_model, tmp_path):
    cluster.create(4, node_timeout="2m")
    cluster.run("run", "--background", *write_model(epilogue=DISCONNECT))
    process_id = wait_for_disconnect(tmp_path)
    os.kill(cluster.get_process_group(3), signal.SIGSTOP)  # Only the node, not its task.
    status_path = Path(f"/proc/{process_id}/status")
    wait_until(lambda: "SigBlk:\tfffffffffffbfeff" in status_path.read_text(), "the fence's handler runs", 30)
    (tmp_path / "exit").touch()
    os.kill(cluster.get_process_group(3), signal.SIGCONT)
    finish_model(cluster, tmp_path)
    assert cluster.get_status()["generation"] == 1


@pytest.mark.parametrize(
    "statement",
    [
        "floe.connect().close(); gc.collect()",
        "os.fork() or (floe.connect().close(), gc.collect(), os._exit(0)); assert os.wait()[1] == 0",
        "import ctypes; sys.stdout.flush(); ctypes.CDLL(None).pthread_exit(None)",
    ],
    ids=["reconnect", "fork", "pthread_exit"],
)
def test_disconnected_task_exits(cluster, write_model, tmp_path, statement):
    cluster.create(1)
    cluster.run("run", "--background", *write_model(epilogue=DISCONNECT + statement))
    finish_model(cluster, tmp_path)


@pytest.mark.parametrize("stopped_nodes", [[0, 1, 2], [3]])
def test_task_and_children_are_suspended_until_the_lease_is_renewed(cluster, write_model, tmp_path, stopped_nodes):
    process_ids = start_model_with_children(cluster, write_model, tmp_path, "2m")
    ticks = tmp_path / "node3.ticks"
    for node in stopped_nodes:
        os.kill(cluster.get_process_group(node), signal.SIGSTOP)  # Only the node, not its tasks.
    wait_until(lambda: is_stopped(process_ids[1]), "the child is suspended", 30)
    time.sleep(0.5)
    size = ticks.stat().st_size
    time.sleep(1)
    assert ticks.stat().st_size == size
    for node in stopped_nodes:
        os.kill(cluster.get_process_group(node), signal.SIGCONT)
    wait_until(lambda: ticks.stat().st_size > size, "the grandchild continues")
    finish_model(cluster, tmp_path)
    assert cluster.get_status()["generation"] == 1


def test_children_of_a_crashed_task_are_killed(cluster, write_model, tmp_path):
    process_ids = start_model_with_children(cluster, write_model, tmp_path, "2m")
    os.kill(process_ids[0], signal.SIGKILL)
    cluster.run("wait", "model", exit_code=1)
    wait_for_exits(process_ids)


def test_tasks_keep_the_resource_limits_and_umask_of_the_caller(cluster, write_model, tmp_path):
    cluster.create(3)
    limits = "resource.getrlimit(resource.RLIMIT_STACK)[0], resource.getrlimit(resource.RLIMIT_NOFILE)"
    arguments = write_model(f"print(oct(os.umask(0)), {limits}, file=sys.stderr)")
    script = 'ulimit -S -s 65536 && ulimit -n 200 && umask 027 && exec "$@"'
    caller = cluster.start_client(0, "sh", "-c", script, "sh", get_program("floe"), "run", "--background", *arguments)
    assert caller.wait() == 0
    wait_for_tasks(tmp_path)
    cluster.run("down")
    cluster.power_on()
    finish_model(cluster, tmp_path)
    assert cluster.run("logs", "model").stderr == f"0o27 {64 << 20} (200, 200)\n" * 8
