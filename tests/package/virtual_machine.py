"""Emulated Debian machines, from the image of scripts/test-package, on a bridge in the caller's network namespace."""

import contextlib
import json
import os
import shlex
import subprocess
import time
from pathlib import Path
from typing import Optional

from harness.cluster import Json
from harness.processes import CommandError, wait_until

BRIDGE_HOST = "192.0.2.254"
# An emulated machine is about 20 times slower than a real one.
TIMEOUT_SECONDS = 1200
DIAGNOSTICS_TIMEOUT_SECONDS = 120


def run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def create_bridge() -> None:
    run_ip_commands("link set lo up", "link add switch up type bridge", f"address add {BRIDGE_HOST}/24 dev switch")


class VirtualMachine:
    """The machine nodeN, at 192.0.2.N. `directory` gets its disk, and the logs of its console, monitor and journal."""

    def __init__(self, number: int, directory: Path) -> None:
        self.name = f"node{number}"
        self.host = f"192.0.2.{number}"
        self._number = number
        self._image_directory = Path(os.environ["FLOE_IMAGE_DIRECTORY"])
        self._disk = directory / f"{self.name}.disk"
        self._console = directory / f"{self.name}.console"
        self._monitor_log = directory / f"{self.name}.monitor"
        self._journal = directory / f"{self.name}.journal"
        self._process: Optional[subprocess.Popen[str]] = None
        subprocess.run(["cp", "--sparse=always", self._image_directory / "disk", self._disk], check=True)
        run_ip_commands(f"tuntap add {self.name} mode tap", f"link set {self.name} master switch up")

    def close(self) -> None:
        try:
            self.save_diagnostics()
        finally:
            self.cut_power()
            self._disk.unlink()

    def save_diagnostics(self) -> None:
        """Logs the state of the emulator, the kernel and the services. Each needs only those before it to respond."""
        if not self._process or self._process.poll() is not None:
            return
        # SysRq prints the stacks of the running (l) and blocked (w) tasks on the console, and the memory use (m).
        for command in ["sendkey alt-sysrq-8", "sendkey alt-sysrq-l", "sendkey alt-sysrq-w", "sendkey alt-sysrq-m"]:
            self._send_monitor_commands("info status", "info registers -a", command)
            time.sleep(1)  # Samples that never differ show a CPU that is stuck.
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = self.run("journalctl --no-pager; ps axfl", exit_code=None, timeout=DIAGNOSTICS_TIMEOUT_SECONDS)
            self._journal.write_text(result.stdout + result.stderr, "latin-1")

    def power_on(self) -> None:
        self.cut_power()  # Reaps a machine that has halted.
        # One CPU: with several, QEMU 7.2 can run stale code that the kernel has patched, which panics it.
        command = f"""qemu-system-x86_64 -accel tcg -cpu Nehalem,+aes,+pclmulqdq -m 2G -nodefaults -display none
            -monitor stdio -chardev file,id=console,path={self._console},append=on -serial chardev:console
            -device virtio-rng -drive file={self._disk},format=raw,if=virtio,cache=unsafe
            -nic tap,ifname={self.name},script=no,downscript=no,model=virtio,mac=52:54:00:00:00:0{self._number}
            -kernel {self._image_directory}/kernel -initrd {self._image_directory}/initrd
            -append 'root=/dev/vda rw quiet mitigations=off console=ttyS0 sysrq_always_enabled
            systemd.hostname={self.name}'"""
        with self._monitor_log.open("a") as log:
            self._process = subprocess.Popen(
                shlex.split(command.replace("\n", " ")), stdin=subprocess.PIPE, stdout=log, stderr=log, text=True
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
        self._send_monitor_commands("system_wakeup")

    def _send_monitor_commands(self, *commands: str) -> None:
        assert self._process
        print(*commands, sep="\n", file=self._process.stdin, flush=True)

    def run(
        self, script: str, exit_code: Optional[int] = 0, stdin: bytes = b"", timeout: float = TIMEOUT_SECONDS
    ) -> "subprocess.CompletedProcess[str]":
        """Runs `script` as root. Raises CommandError unless it exits with `exit_code`; None accepts any."""
        options = ["StrictHostKeyChecking=no", "UserKnownHostsFile=/dev/null", "LogLevel=ERROR", "ConnectTimeout=60"]
        command = ["ssh", "-F", "none", "-i", f"{self._image_directory}/key", *(f"-o{option}" for option in options)]
        result = subprocess.run(
            [*command, f"root@{self.host}", f"set -eo pipefail; export DEBIAN_FRONTEND=noninteractive; {script}"],
            input=stdin.decode("latin-1"),
            capture_output=True,
            encoding="latin-1",
            timeout=timeout,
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
