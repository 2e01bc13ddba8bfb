"""A local cluster, controlled as a user would: through `floe` and the documented files of its directory."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Optional

from harness.processes import (
    COMMAND_TIMEOUT_SECONDS,
    Argument,
    get_program,
    get_session_by_live_group,
    make_environment,
    run_floe,
    signal_sessions,
    wait_until,
)

Json = dict[str, Any]


def format_options(options: dict[str, Argument]) -> list[str]:
    """Converts {"disk_rate": "3MB/s"} to ["--disk-rate=3MB/s"], and a value of True to a flag."""
    return ["--" + name.replace("_", "-") + ("" if value is True else f"={value}") for name, value in options.items()]


class LocalCluster:
    """Owns a temporary cluster directory and every process that it starts. `close` or `with` removes them all.

    with LocalCluster() as cluster:
        cluster.create(4, disk_rate="3MB/s")
        assert cluster.run_json("freeze")["result"] == "completed"
        cluster.cut_power()
        cluster.wipe_disks(1)
        cluster.power_on()
    """

    def __init__(self, parent_directory: Optional[Path] = None) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="floe-", dir=parent_directory)).resolve()
        self._processes: list[subprocess.Popen[str]] = []

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        with contextlib.ExitStack() as stack:  # Runs in reverse order, and completely even after an exception.
            stack.callback(shutil.rmtree, self.directory)
            stack.callback(self.run, "down", "--force", exit_code=None)
            for process in self._processes:
                stack.enter_context(process)  # Closes its pipes and reaps it.
                stack.callback(process.kill)

    # Commands

    def run(
        self, *arguments: Argument, exit_code: Optional[int] = 0, timeout: float = COMMAND_TIMEOUT_SECONDS
    ) -> "subprocess.CompletedProcess[str]":
        """Runs `floe` on this cluster. Raises CommandError unless it exits with `exit_code`; None accepts any."""
        return run_floe("--cluster", self.directory, *arguments, exit_code=exit_code, timeout=timeout)

    def run_json(
        self, *arguments: Argument, exit_code: Optional[int] = 0, timeout: float = COMMAND_TIMEOUT_SECONDS
    ) -> Json:
        report: Json = json.loads(self.run("--json", *arguments, exit_code=exit_code, timeout=timeout).stdout)
        return report

    def start(self, *arguments: Argument) -> "subprocess.Popen[str]":
        """Starts `floe` on this cluster in the background."""
        return self.start_client(0, get_program("floe"), *arguments)

    def start_client(self, node: int, *command: Argument) -> "subprocess.Popen[str]":
        """Starts `command` as a plain client of `node`. Its three standard streams are text pipes."""
        process = subprocess.Popen(
            [str(argument) for argument in command],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=make_environment({"FLOE_CLUSTER": str(self.directory), "FLOE_SOCKET": str(self.get_socket(node))}),
        )
        self._processes.append(process)
        return process

    def create(self, node_count: int, **options: Argument) -> Json:
        """Runs `floe up --nodes` with `options`, such as disk_rate="3MB/s", and returns the status."""
        return self.run_json("up", "--nodes", node_count, *format_options(options))

    def power_on(self, **options: Argument) -> Json:
        """Runs `floe up` with `options`, such as without="3,7", and returns the status."""
        return self.run_json("up", *format_options(options))

    def get_status(self) -> Json:
        return self.run_json("status")

    def get_job(self, name: str) -> Json:
        jobs: dict[str, Json] = {job["name"]: job for job in self.get_status()["jobs"]}
        return jobs[name]

    def wait_for_step(self, name: str, step_index: int) -> None:
        def has_reached_step() -> bool:
            job = self.get_job(name)
            assert job["state"] != "failed", f"job {name} failed: {job['reason']}"
            return bool(job["step_index"] >= step_index)

        wait_until(has_reached_step, f"job {name} reaches step {step_index}")

    # Files

    def get_node_directory(self, node: int) -> Path:
        return self.directory / f"node{node}"

    def get_socket(self, node: int) -> Path:
        return self.get_node_directory(node) / "socket"

    def get_disk_directory(self, node: int) -> Path:
        return self.get_node_directory(node) / "disk"

    def get_process_group(self, node: int) -> int:
        return int((self.get_node_directory(node) / "pid").read_text())

    def list_started_nodes(self) -> list[int]:
        """Returns the nodes that have a pid file."""
        return sorted(int(path.parent.name.removeprefix("node")) for path in self.directory.glob("node*/pid"))

    def format_logs(self, line_count: int = 30, node_count: int = 16) -> str:
        """Returns the last `line_count` lines of the logs of the first `node_count` nodes."""
        paths = sorted(self.directory.glob("node*/log"), key=lambda path: (len(str(path)), path))[:node_count]
        return "\n".join(
            f"{path.parent.name}: {line}"
            for path in paths
            for line in path.read_text(errors="replace").splitlines()[-line_count:]
        )

    # Faults

    def signal_machines(self, signal_number: int, *nodes: int) -> None:
        """Sends the signal to every process of `nodes`, including their tasks."""
        signal_sessions({self.get_process_group(node) for node in nodes}, signal_number)

    def pause_nodes(self, *nodes: int) -> None:
        for node in nodes:  # A stopped node starts no task that the search for its processes could miss.
            os.killpg(self.get_process_group(node), signal.SIGSTOP)
        self.signal_machines(signal.SIGSTOP, *nodes)

    def resume_nodes(self, *nodes: int) -> None:
        self.signal_machines(signal.SIGCONT, *nodes)

    def kill_nodes(self, *nodes: int) -> None:
        """Sends SIGKILL to the process groups of `nodes` and waits until their sessions are empty."""
        groups = {self.get_process_group(node) for node in nodes}
        for group in groups:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)
        wait_until(lambda: groups.isdisjoint(get_session_by_live_group().values()), f"nodes {nodes} exit")
        for node in nodes:
            (self.get_node_directory(node) / "pid").unlink()  # The id may be reused, so it must get no later signal.

    def set_rates(self, node: int, **rates: str) -> None:
        """Changes `rates`, such as disk_rate="3MB/s", of a running node, through its configuration and SIGHUP."""
        path = self.get_node_directory(node) / "node.toml"
        lines = [line for line in path.read_text().splitlines() if line.partition("=")[0].strip() not in rates]
        path.write_text("".join(f'{key} = "{rate}"\n' for key, rate in rates.items()) + "\n".join(lines) + "\n")
        os.kill(self.get_process_group(node), signal.SIGHUP)  # The node is the leader of its group.

    def disable_features(self, *keys: str) -> None:
        """Restarts the cluster with these Boolean keys of every node.toml set to false."""
        self.run("down")
        for path in self.directory.glob("node*/node.toml"):
            for key in keys:
                path.write_text(path.read_text().replace(f"{key} = true", f"{key} = false"))
        self.power_on()

    def cut_power(self) -> None:
        self.kill_nodes(*self.list_started_nodes())

    def wipe_disks(self, *nodes: int) -> None:
        for node in nodes:
            shutil.rmtree(self.get_disk_directory(node))
