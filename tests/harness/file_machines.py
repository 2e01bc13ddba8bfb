"""Machines whose job writes to a file system that the test controls. They need root."""

import fcntl
import json
import os
import struct
import subprocess
import sys
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Optional

from harness.cluster import Json
from harness.installation import Installation
from harness.machines import Machines
from harness.processes import Argument, get_program, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
JOB_SOURCE = """
import json, subprocess, sys, time
from pathlib import Path
import floe

def run_step(task):
    commands = json.loads(Path(sys.argv[1]).read_text())
    index = int(progress[task.index, 0])
    if task.allreduce(float(index >= len(commands))) > 0:
        time.sleep(0.02)
        return floe.Step.NEXT
    if commands[index][0] == task.index:
        subprocess.run(commands[index][1], shell=True, check=True)
    progress[task.index, 0] = index + 1
    task.barrier()
    if task.index == 0:
        print(f"ran {index + 1} commands")
    return floe.Step.NEXT

with floe.connect() as client:
    progress = client.open_array("progress", (8, 8192))
    client.run_task(run_step)
"""


class FileMachines(Machines):
    """Each machine has its own mounts and host name. The job `job` runs one shell command in each step, in
    `working_directory`, which also has its undo logs. The test finds its files in `server_directory`."""

    def __init__(self, installation: Installation, node_count: int) -> None:
        super().__init__()
        self.working_directory = self.server_directory = self.directory / "work"
        self.working_directory.mkdir()
        self._installation = installation
        self._commands: list[tuple[int, str]] = []
        self._cut_command_count = 0
        self._helpers: list[subprocess.Popen[bytes]] = []
        for node in range(node_count):
            script = f"hostname machine{node} && echo && exec sleep infinity"
            holder = subprocess.Popen(["unshare", "--mount", "--uts", "sh", "-c", script], stdout=subprocess.PIPE)
            self._helpers.append(holder)
            assert holder.stdout and holder.stdout.readline()
        self.nodes = range(node_count)
        self.initialize(node_count, checkpoint_interval="off")

    def __exit__(self, *exception: object) -> None:
        self.cut_power()
        for helper in self._helpers:
            with helper:
                helper.kill()
        super().__exit__(*exception)

    def get_command_prefix(self, node: int) -> list[str]:
        return ["nsenter", f"--target={self._helpers[node].pid}", "--mount", "--uts"]

    def run_on_machine(self, node: int, *command: Argument) -> None:
        subprocess.run([*self.get_command_prefix(node), *map(str, command)], check=True)

    def get_machine_path(self, path: Path) -> Path:
        """Returns the path through which the test reaches `path` of machine 0."""
        return Path(f"/proc/{self._helpers[0].pid}/root{path}")

    def set_undo_directory(self, path: Path) -> None:
        for node in self.nodes:
            configuration = self.get_directory(node) / "node.toml"
            lines = [line for line in configuration.read_text().splitlines() if not line.startswith("undo_directory")]
            configuration.write_text("\n".join([f'undo_directory = "{path}"', *lines, ""]))

    def mount_disk(self, mount_point: Path, mebibytes: int = 32) -> None:
        """Mounts an ext4 file system on machine 0. It is created at the first call for `mount_point`."""
        image = self.directory / f"{mount_point.name}.image"
        if not image.exists():
            self.run_on_machine(0, "mkfs.ext4", "-q", "-m0", "-b4096", "-I256", image, f"{mebibytes}M")
        self.run_on_machine(0, "mkdir", "-p", mount_point)
        self.run_on_machine(0, "mount", "-o", "loop,noinit_itable", image, mount_point)
        if mount_point == self.working_directory:
            self.server_directory = self.get_machine_path(mount_point)

    def mount_nfs(self, server_node: Optional[int] = None) -> None:
        """Gives each machine its own client of `server_directory`, except that `server_node` has the directory."""
        self.server_directory = self.directory / "server"
        self.server_directory.mkdir(exist_ok=True)
        for node in self.nodes:
            if node == server_node:
                self.run_on_machine(node, "mount", "--bind", self.server_directory, self.working_directory)
                continue
            arguments = [Path(__file__).with_name("nfs_client.py"), self.server_directory, self.working_directory]
            client = subprocess.Popen([*self.get_command_prefix(node), sys.executable, *map(str, arguments)])
            self._helpers.append(client)
            mount_table = Path(f"/proc/{self._helpers[node].pid}/mounts")
            wait_until(lambda: "floe-test-nfs" in mount_table.read_text(), f"machine {node} has mounted the directory")

    def power_on(self) -> None:
        for node in self.nodes:
            self.start(node)
        self.wait_for_active_nodes(len(self.nodes))

    def lose_unsynced_writes(self, *mount_points: Path) -> None:
        """Cuts the power of machine 0 with these disks, and gives it a new boot id."""
        for mount_point in mount_points:
            descriptor = os.open(self.get_machine_path(mount_point), os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        self.cut_power()
        for mount_point in reversed(mount_points):
            self.unmount_disk(mount_point)
        for mount_point in mount_points:
            self.mount_disk(mount_point)
        boot_id_path = self.directory / str(uuid.uuid4())
        boot_id_path.write_text(boot_id_path.name)
        self.run_on_machine(0, "mount", "--bind", boot_id_path, "/proc/sys/kernel/random/boot_id")

    def unmount_disk(self, mount_point: Path) -> None:
        command = [*self.get_command_prefix(0), "umount", str(mount_point)]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, f"{mount_point} is unused")

    def start_job(self, task_count: int = 1, *options: str) -> None:
        self._write_commands()
        self.run_on_machine(
            *(0, "env", f"--chdir={self.working_directory}", f"PATH={self._installation.environment['PATH']}"),
            *("OPENBLAS_NUM_THREADS=1", get_program("floe"), "--cluster", self.get_directory(0), "run", "--name=job"),
            *(f"--tasks={task_count}", "--no-balance", "--background", *options, "--"),
            *(self._installation.python, "-Bc", JOB_SOURCE, self.directory / "commands"),
        )
        self.run_commands("true")

    def _write_commands(self) -> None:
        (self.directory / "commands.new").write_text(json.dumps(self._commands))
        (self.directory / "commands.new").rename(self.directory / "commands")

    def run_commands(self, *commands: str, task_index: int = 0) -> None:
        self._commands += [(task_index, command) for command in commands]
        self._write_commands()

        def have_commands_run() -> bool:
            job = self.get_job()
            assert job["state"] == "running", job["reason"]
            return f"ran {len(self._commands)} commands" in self.run("logs", "job").stdout

        wait_until(have_commands_run, f"the job has run {commands}")

    def save_checkpoint(self) -> int:
        self._cut_command_count = len(self._commands)
        return int(json.loads(self.run("--json", "checkpoint").stdout)["cut"])

    def forget_later_commands(self) -> None:
        """Keeps the job from repeating the commands since the checkpoint."""
        del self._commands[self._cut_command_count:]
        self._write_commands()

    def restore_checkpoint(self) -> Json:
        self.forget_later_commands()
        self.run("restore")
        return self.wait_for_rollback()

    def wait_for_rollback(self) -> Json:
        """Returns the job once it has paused or has run a step."""
        step_indexes = set()

        def get_settled_job() -> Optional[Json]:
            job = self.get_job()
            step_indexes.add(job["step_index"])
            return job if job["state"] != "running" or len(step_indexes) > 1 else None

        return wait_until(get_settled_job, "the job has paused or runs")

    def get_job(self) -> Json:
        jobs: list[Json] = wait_until(lambda: self.get_status().get("jobs"), "the status has the job")
        return jobs[0]

    def read_files(self, omitted_prefixes: Sequence[str] = (".", "lost+found")) -> dict[str, str]:
        paths = {str(path.relative_to(self.server_directory)): path for path in self.server_directory.rglob("*")}
        return {
            name: path.read_text(errors="replace")
            for name, path in paths.items()
            if path.is_file() and not name.startswith(tuple(omitted_prefixes))
        }
