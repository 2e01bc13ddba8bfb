"""Python jobs whose behaviour a test gives as statements, and controls through files in their working directory."""

import subprocess
import textwrap
from pathlib import Path

from harness.cluster import LocalCluster
from harness.installation import Installation
from harness.processes import Argument, wait_until

TEMPLATE = """
import os, sys, time
from os.path import exists
import floe

def wait_for_file(name):
    while not exists(name):
        time.sleep(0.01)

node = os.path.basename(os.path.dirname(os.environ["FLOE_SOCKET"]))
if exists(node + ".broken"):
    sys.exit(127)
if exists(node + ".hung"):
    open("is_hung", "w")
    time.sleep(1000)
client = floe.connect()
{setup}

def run_step(task):
{step}
    time.sleep(0.02)
    return floe.Step.DONE if exists(os.environ["FLOE_JOB_NAME"] + ".done") else floe.Step.NEXT

client.run_task(run_step)
"""


class ScriptedJobs:
    """A job NAME runs until the file NAME.done exists. A process cannot start if nodeN.broken or nodeN.hung exists."""

    def __init__(self, installation: Installation, cluster: LocalCluster, directory: Path) -> None:
        self._installation = installation
        self._cluster = cluster
        self.directory = directory

    def start_job(
        self, name: str, *run_options: Argument, setup: str = "", step: str = ""
    ) -> "subprocess.Popen[str]":
        """Returns the foreground `floe run` once the job has ended step 0. Its stdout goes to `read_output`."""
        source = TEMPLATE.format(setup=textwrap.dedent(setup), step=textwrap.indent(textwrap.dedent(step), "    "))
        process = self._cluster.start_client(
            *(0, "env", f"--chdir={self.directory}", f"PATH={self._installation.environment['PATH']}"),
            *("OPENBLAS_NUM_THREADS=1", "sh", "-c", f'exec "$@" > {name}.out', "sh"),
            *("floe", "run", "--name", name, *run_options, "--", self._installation.python, "-c", source),
        )
        wait_until(lambda: name in self.get_states(), f"job {name} exists")
        self._cluster.wait_for_step(name, 1)
        return process

    def read_output(self, name: str) -> str:
        return (self.directory / f"{name}.out").read_text()

    def create_files(self, *names: str) -> None:
        for name in names:
            (self.directory / name).touch()

    def wait_for_file(self, name: str) -> None:
        wait_until((self.directory / name).exists, f"a task creates {name}")

    def get_states(self) -> dict[str, str]:
        return {job["name"]: job["state"] for job in self._cluster.get_status()["jobs"]}

    def list_task_nodes(self, name: str) -> list[int]:
        return [task["node"] for task in self._cluster.run_json("tasks", name)["tasks"]]

    def wait_for_progress(self, name: str) -> None:
        self._cluster.wait_for_step(name, self._cluster.get_job(name)["step_index"] + 5)
