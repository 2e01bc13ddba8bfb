"""A cluster from `floe init`, each of whose nodes runs from its own copy of its directory, as on a real machine."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Optional

from harness.cluster import Json, format_options
from harness.processes import Argument, get_program, list_live_groups, make_environment, run_floe, wait_until


class Machines:
    """Owns the directories and the processes. The machines have loopback addresses, unless a subclass differs."""

    def __init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="floe-")).resolve()
        self.authority_directory = self.directory / "init"
        generator = random.SystemRandom()
        self.port = generator.randrange(16384, 20000)
        self._subnet = f"127.{generator.randrange(1, 255)}.{generator.randrange(256)}"
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Machines":
        return self

    def __exit__(self, *exception: object) -> None:
        self.cut_power()
        for log in sorted(self.directory.glob("machine*/log")):  # pytest shows this only for a failed test.
            print(log.parent.name, *log.read_text(errors="replace").splitlines()[-30:], sep="\n")
        shutil.rmtree(self.directory)

    def get_host(self, node: int) -> str:
        return f"{self._subnet}.{node + 1}"

    def get_directory(self, node: int) -> Path:
        return self.directory / f"machine{node}"

    def get_command_prefix(self, node: int) -> list[str]:
        """Returns the command that runs a program on the machine of `node`."""
        return []

    def initialize(self, node_count: int, **options: Argument) -> None:
        hosts = self.directory / "hosts"
        hosts.write_text("".join(f"{self.get_host(node)}\n" for node in range(node_count)))
        output = self.authority_directory
        run_floe("init", "--hosts", hosts, "--out", output, "--port", self.port, *format_options(options))
        for node in range(node_count):
            shutil.copytree(output / "hosts" / self.get_host(node), self.get_directory(node))

    def start(self, node: int, **environment: str) -> None:
        directory = self.get_directory(node)
        command = [*self.get_command_prefix(node), str(get_program("floe")), "node", f"--config={directory}/node.toml"]
        with open(directory / "log", "ab") as log:
            self._processes[node] = subprocess.Popen(
                command, stdout=log, stderr=log, env=make_environment(environment), cwd="/", start_new_session=True
            )

    def send_signal(self, node: int, signal_number: int) -> None:
        self._processes[node].send_signal(signal_number)

    def cut_power(self, *nodes: int) -> None:
        """Kills every process of `nodes`, by default of all nodes."""
        processes = [self._processes.pop(node) for node in nodes or list(self._processes)]
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        for process in processes:
            process.wait()
        wait_until(lambda: list_live_groups().isdisjoint(process.pid for process in processes), "the nodes exit")

    def run(
        self, *arguments: Argument, node: int = 0, exit_code: Optional[int] = 0
    ) -> "subprocess.CompletedProcess[str]":
        """Runs `floe` on the machine of `node`, in `directory`, which thus gets the undo logs of a job."""
        command: list[Argument] = ["--cluster", self.get_directory(node), *arguments]
        return run_floe(*command, exit_code=exit_code, working_directory=self.directory)

    def run_authority(self, *arguments: Argument) -> "subprocess.CompletedProcess[str]":
        return run_floe("--cluster", self.authority_directory, *arguments)

    def get_status(self) -> Json:
        """Returns an object with the key "error" while node 0 does not answer."""
        status: Json = json.loads(self.run("--json", "status", exit_code=None).stdout)
        return status

    def wait_for_active_nodes(self, node_count: int) -> None:
        def is_serving() -> bool:
            status = self.get_status()
            states = [node["state"] for node in status.get("nodes", [])]
            return status.get("state") == "running" and states.count("active") == node_count

        wait_until(is_serving, f"{node_count} nodes are active")

    def read_log(self, node: int) -> str:
        return (self.get_directory(node) / "log").read_text(errors="replace")
