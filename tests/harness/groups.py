"""Plain clients and jobs in named groups."""

import json
from typing import Any

from harness.cluster import LocalCluster
from harness.installation import Installation
from harness.processes import get_program, wait_until

INTERPRETER = """
import json, sys
import numpy as np
import floe

client = floe.connect()
for line in sys.stdin:
    result = None
    try:
        exec(line)
    except floe.Error as error:
        result = type(error).__name__
    print(json.dumps(result), flush=True)
"""


class Notebook:
    """A plain client of a group, which runs one line of Python at a time and has the region GROUP as `words`."""

    def __init__(self, installation: Installation, cluster: LocalCluster, node: int, group: str) -> None:
        variables = (f"FLOE_GROUP={group}", f"PATH={installation.environment['PATH']}", "OPENBLAS_NUM_THREADS=1")
        self.process = cluster.start_client(node, "env", *variables, installation.python, "-c", INTERPRETER)
        assert self.run(f"words = client.open_array('{group}', 1 << 20, np.uint64)") is None

    def run(self, line: str) -> Any:
        """Returns the variable `result`, the name of the floe.Error that `line` raised, or the process's exit code."""
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()
        reply = self.process.stdout.readline()
        return json.loads(reply) if reply else self.process.wait()

    def fill(self, value: int) -> None:
        assert self.run(f"words[::512] = {value}") is None

    def read_values(self) -> Any:
        return self.run("result = np.unique(client.read(words)[::512]).tolist()")


def start_bands(cluster: LocalCluster, name: str, nodes: str) -> None:
    """Starts a job that checks its memory in every step, in the group of the same name."""
    options = ("--name", name, "--group", name, "--tasks", len(nodes.split(",")), "--on", nodes, "--no-balance")
    cluster.run("run", *options, "--background", "--", get_program("floe-bands"), "--region", name, "--pages", 8)
    cluster.wait_for_step(name, 2)
    cluster.run("checkpoint", "--group", name)


def list_processes(cluster: LocalCluster, name: str) -> list[tuple[int, int]]:
    """Returns the node and the process id of each task. `floe tasks` omits the ids of a node that answers late."""

    def list_known_processes() -> list[tuple[int, int]]:
        processes = [(task["node"], task["pid"]) for task in cluster.run_json("tasks", name)["tasks"]]
        return processes if all(process_id for _, process_id in processes) else []

    return wait_until(list_known_processes, f"every task of job {name} has a process")


def wait_for_progress(cluster: LocalCluster, name: str) -> None:
    cluster.wait_for_step(name, cluster.get_job(name)["step_index"] + 5)
