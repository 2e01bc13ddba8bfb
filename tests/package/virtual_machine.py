"""Emulated Debian machines, from the image of scripts/test-package, on a bridge in the caller's network namespace."""

import json
import os
import shlex
import subprocess
from pathlib import Path
from typing import Optional

from harness.cluster import Json
from harness.processes import CommandError, wait_until

BRIDGE_HOST = "192.0.2.254"
# An emulated machine is about 20 times slower than a real one.
TIMEOUT_SECONDS = 1200


def run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def create_bridge() -> None:
    run_ip_commands("link set lo up", "link add switch up type bridge", f"address add {BRIDGE_HOST}/24 dev switch")


class VirtualMachine:
    """The machine nodeN, at 192.0.2.N. Its disk and its console's log are in `directory`."""

    def __init__(self, number: int, directory: Path) -> None:
        self.name = f"node{number}"
        self.host = f"192.0.2.{number}"
        self._number = number
        self._image_directory = Path(os.environ["FLOE_IMAGE_DIRECTORY"])
        self._disk = directory / f"{self.name}.disk"
        self._console = directory / f"{self.name}.console"
        self._process: Optional[subprocess.Popen[str]] = None
        subprocess.run(["cp", "--sparse=always", self._image_directory / "disk", self._disk], check=True)
        run_ip_commands(f"tuntap add {self.name} mode tap", f"link set {self.name} master switch up")

    def close(self) -> None:
        self.cut_power()
        self._disk.unlink()

    def power_on(self) -> None:
        self.cut_power()  # Reaps a machine that has halted.
        # One CPU: with several, the emulator can panic a kernel that patches its own code.
        command = f"""qemu-system-x86_64 -accel tcg -cpu Nehalem,+aes,+pclmulqdq -m 2G -nodefaults -display none
            -monitor stdio -serial file:{self._console} -device virtio-rng
            -drive file={self._disk},format=raw,if=virtio,cache=unsafe
            -nic tap,ifname={self.name},script=no,downscript=no,model=virtio,mac=52:54:00:00:00:0{self._number}
            -kernel {self._image_directory}/kernel -initrd {self._image_directory}/initrd
            -append 'root=/dev/vda rw quiet mitigations=off console=ttyS0 systemd.hostname={self.name}'"""
        self._process = subprocess.Popen(
            shlex.split(command), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True
        )

    def wait_for_login(self) -> None:
        wait_until(lambda: self.run("true", exit_code=None).returncode == 0, f"{self.name} boots", TIMEOUT_SECONDS)

    def wait_for_halt(self) -> None:
        assert self._process
        self._process.wait(TIMEOUT_SECONDS)

    def cut_power(self) -> None:
        """Loses every write that the machine's kernel has not sent to its disk."""
        if self._process:
            self._process.kill()
            self._process.communicate()
            self._process = None

    def wake_up(self) -> None:
        assert self._process
        print("system_wakeup", file=self._process.stdin, flush=True)

    def run(self, script: str, exit_code: Optional[int] = 0, stdin: bytes = b"") -> "subprocess.CompletedProcess[str]":
        """Runs `script` as root. Raises CommandError unless it exits with `exit_code`; None accepts any."""
        options = ["StrictHostKeyChecking=no", "UserKnownHostsFile=/dev/null", "LogLevel=ERROR", "ConnectTimeout=60"]
        command = ["ssh", "-F", "none", "-i", f"{self._image_directory}/key", *(f"-o{option}" for option in options)]
        result = subprocess.run(
            [*command, f"root@{self.host}", f"set -eo pipefail; export DEBIAN_FRONTEND=noninteractive; {script}"],
            input=stdin.decode("latin-1"),
            capture_output=True,
            encoding="latin-1",
            timeout=TIMEOUT_SECONDS,
        )
        if exit_code is not None and result.returncode != exit_code:
            raise CommandError(result)
        return result

    def write_file(self, path: str, contents: bytes) -> None:
        self.run(f"cat > {path}", stdin=contents)

    def install(self, packages: str) -> None:
        self.run(f"apt-get install --yes --no-install-recommends --reinstall {packages}; sync")

    def run_floe(self, arguments: str, exit_code: Optional[int] = 0) -> str:
        """Runs `floe` as the cluster's account, and returns its output."""
        return self.run(f"cd /var/lib/floe; runuser -u floe -- floe {arguments}", exit_code).stdout

    def get_status(self) -> Json:
        """Returns an object without "state" while the node does not answer."""
        status: Json = json.loads(self.run_floe("status --json", exit_code=None) or "{}")
        return status
