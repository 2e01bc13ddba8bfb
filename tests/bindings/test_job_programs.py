"""What happens to a job whose program crashes, changes or cannot be reached."""

import json
import re
import shutil

from harness import wait_until

MODEL = """
import os, signal, sys, time
import floe

def step(task):
    while task.step_index == 2 and not os.path.exists("continue"):
        if task.should_yield():
            return floe.Step.YIELD
        time.sleep(0.01)
    if task.step_index == 3 and task.index == 1:
        print(sys.argv[1:], os.path.basename(os.getcwd()), os.environ["EXPERIMENT"])
        pass  # STATEMENT
    return floe.Step.DONE if task.step_index == 3 else floe.Step.NEXT

floe.connect().run_task(step)
"""
EXPECTED_OUTPUT = "['a b', ''] run control\n"


def start_model(installation, cluster, directory, statement="pass"):
    """Leaves the job in step 2, where it stays until `directory` has a file named continue."""
    cluster.create(3)
    directory.mkdir()
    (directory / "model.py").write_text(MODEL.replace("pass  # STATEMENT", statement))
    installation.run(
        *("env", f"--chdir={directory}", "EXPERIMENT=control", "floe", "--cluster", cluster.directory),
        *("run", "--name=model", "--tasks=3", "--background", "--", installation.python, "model.py", "a b", ""),
    )
    cluster.wait_for_step("model", 2)


def wait_for_pause(cluster):
    wait_until(lambda: cluster.get_job("model")["state"] == "paused", "the job is paused")
    return cluster.get_job("model")["reason"]


def test_job_waits_for_its_directory_and_keeps_its_command(installation, cluster, tmp_path):
    start_model(installation, cluster, tmp_path / "run")
    cluster.run("down")
    (tmp_path / "run").rename(tmp_path / "unmounted")
    cluster.power_on()
    assert str(tmp_path / "run") in wait_for_pause(cluster)

    (tmp_path / "unmounted" / "continue").touch()
    shutil.copytree(tmp_path / "unmounted", tmp_path / "run")  # Equal contents in new files are no change.
    cluster.run("wait", "model")
    assert cluster.run("logs", "model").stdout == EXPECTED_OUTPUT


def test_changed_program_is_refused_until_it_is_accepted(installation, cluster, tmp_path):
    start_model(installation, cluster, tmp_path / "run")
    cluster.run("down")
    (tmp_path / "run" / "model.py").write_text(MODEL.replace("pass  # STATEMENT", "print('changed')"))
    (tmp_path / "run" / "continue").touch()
    cluster.power_on()
    assert "model.py has changed" in wait_for_pause(cluster)
    assert "--accept-program model" in cluster.run("resume", "model", exit_code=1).stderr
    assert cluster.run("logs", "model").stdout == ""

    cluster.run("resume", "--accept-program", "model")
    cluster.run("wait", "model")
    assert cluster.run("logs", "model").stdout == EXPECTED_OUTPUT + "changed\n"


def test_crash_report_leads_back_to_the_last_good_cut(installation, cluster, tmp_path):
    start_model(installation, cluster, tmp_path / "run", "os.kill(os.getpid(), signal.SIGSEGV)")
    good_cut = cluster.run_json("checkpoint")["cut"]
    (tmp_path / "run" / "continue").touch()
    cluster.run("wait", "model", exit_code=1)
    for _ in range(3):
        cluster.run("checkpoint")
    result = cluster.run("--json", "wait", "model", exit_code=1)
    assert json.loads(result.stdout)["last_good_cut"] == good_cut
    assert "task 1 on node 1 was killed by signal 11 (SIGSEGV) in step 3" in result.stderr

    (tmp_path / "run" / "model.py").write_text(MODEL)
    commands = re.findall(r"^  floe (.*)$", result.stderr, re.MULTILINE)
    assert len(commands) == 2
    for command in commands:
        cluster.run(*command.split())
    cluster.run("wait", "model")
    assert cluster.run("logs", "model").stdout == EXPECTED_OUTPUT
