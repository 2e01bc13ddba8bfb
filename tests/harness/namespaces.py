"""Mount namespaces, and machines in network namespaces on one bridge. Neither needs root."""

import contextlib
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.machines import Machines


@contextlib.contextmanager
def create_mount_namespace() -> Iterator[Callable[..., object]]:
    """Yields a function that runs a command in a new mount namespace, in this process's working directory."""
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", "echo; read _"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout and holder.stdout.readline(), "cannot create a mount namespace"
        prefix = ["nsenter", "--preserve-credentials", "--user", "--mount", f"--target={holder.pid}"]
        yield lambda *arguments: subprocess.run([*prefix, "env", f"--chdir={Path.cwd()}", *arguments], check=True)


class NamespacedMachines(Machines):
    """The bridge has its own namespace and the address `bridge_host`, where a UPS server can listen."""

    bridge_host = "192.0.2.254"

    def __init__(self, node_count: int) -> None:
        super().__init__()
        self._holders = contextlib.ExitStack()
        self.bridge_prefix = self._create_namespace(["unshare", "--map-root-user", "--net"])
        self._configure(self.bridge_prefix, "link add switch type bridge", "switch", self.bridge_host)
        self._prefixes = []
        for node in range(node_count):
            prefix = self._create_namespace([*self.bridge_prefix, "unshare", "--net"])
            link = f"link add port{node} master switch up type veth peer eth0 netns {prefix[-1]}"
            subprocess.run([*self.bridge_prefix, "ip", *link.split()], check=True)
            self._configure(prefix, "", "eth0", self.get_host(node))
            self._prefixes.append(prefix)

    def __exit__(self, *exception: object) -> None:
        with self._holders:
            super().__exit__(*exception)

    def get_host(self, node: int) -> str:
        return f"192.0.2.{node + 1}"

    def get_command_prefix(self, node: int) -> list[str]:
        return self._prefixes[node]

    def _create_namespace(self, command: list[str]) -> list[str]:
        """Returns the command that enters it. It lasts until its holder's stdin closes."""
        holder = subprocess.Popen([*command, "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holders.enter_context(holder)
        assert holder.stdout and holder.stdout.readline(), "cannot create a network namespace"
        return ["nsenter", "--preserve-credentials", "--user", "--net", "--target", str(holder.pid)]

    @staticmethod
    def _configure(prefix: list[str], first_command: str, device: str, host: str) -> None:
        script = f"{first_command}\naddress add {host}/24 dev {device}\nlink set {device} up\nlink set lo up\n"
        subprocess.run([*prefix, "ip", "-batch", "-"], input=script, text=True, check=True)
