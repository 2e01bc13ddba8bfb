"""UPS servers that a test controls: Debian's real NUT server on its dummy-ups driver, and a mock of apcupsd."""

import contextlib
import getpass
import os
import random
import shutil
import signal
import socket
import socketserver
import subprocess
import tempfile
import threading
from collections.abc import Sequence
from pathlib import Path

from harness.processes import wait_until

NUT_PROGRAM_DIRECTORY = Path("/lib/nut")
# upsmon exits if /run/nut/upsmon.pid names any live process, and no variable overrides that path. An empty /run also
# hides the terminals from its broadcasts.
PRIVATE_RUN_PREFIX = ("unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs run /run && exec "$@"', "-")


class NutServer:
    """Starts on mains, with a runtime of 600 s. `command_prefix` runs its programs in another network namespace."""

    def __init__(self, host: str = "", command_prefix: Sequence[str] = ()) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="floe-nut-"))
        # With its own address and no ephemeral port, upsd can always bind again after a restart.
        generator = random.SystemRandom()
        host = host or "127." + ".".join(str(generator.randrange(1, 255)) for _ in range(3))
        port = generator.randrange(12000, 16000)
        self.name = f"ups@{host}:{port}"
        self.url = f"nut://{host}:{port}/ups"
        self._address = (host, port)
        self._command_prefix = command_prefix
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        for name, text in {
            "ups.conf": "[ups]\ndriver = dummy-ups\nport = ups.dev\nmode = dummy-once\npollinterval = 1\n",
            "ups.dev": "ups.status: OL\nbattery.runtime: 600\nbattery.charge: 100\n",
            "upsd.conf": f"LISTEN {host} {port}\n",
            "upsd.users": "[upsmon]\npassword = secret\nupsmon primary\n[admin]\npassword = secret\nactions = SET\n",
        }.items():
            (self.directory / name).write_text(text)

    def __enter__(self) -> "NutServer":
        self.start_on_mains()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()
        if "PYTEST_CURRENT_TEST" in os.environ:  # pytest shows this only for a failed test.
            print((self.directory / "log").read_text(errors="replace"))
        shutil.rmtree(self.directory)

    def _start_program(self, program: str, *arguments: str, prefix: Sequence[str] = ()) -> None:
        paths = {name: str(self.directory) for name in ("NUT_CONFPATH", "NUT_STATEPATH", "NUT_ALTPIDPATH")}
        command = [*self._command_prefix, *prefix, str(NUT_PROGRAM_DIRECTORY / program), "-F", *arguments]
        with open(self.directory / "log", "ab") as log:
            self._processes[program] = subprocess.Popen(
                command, env={**os.environ, **paths}, stdout=log, stderr=log, start_new_session=True
            )

    def start_upsmon(self, configuration: str) -> None:
        (self.directory / "upsmon.conf").write_text(configuration)
        self._start_program("upsmon", "-p", prefix=PRIVATE_RUN_PREFIX)

    def start_on_mains(self) -> None:
        driver_socket = self.directory / "dummy-ups-ups"
        for path in (driver_socket, *self.directory.glob("*.pid")):  # A killed program's id may have been reused.
            path.unlink(missing_ok=True)
        self._start_program("dummy-ups", "-u", getpass.getuser(), "-a", "ups")
        wait_until(driver_socket.exists, "the driver listens")
        self._start_program("upsd", "-u", getpass.getuser())
        wait_until(lambda: self.get_variable("battery.charge"), "upsd has the driver's data")

    def stop(self) -> None:
        for program in list(self._processes):
            self.kill(program)

    def kill(self, program: str) -> None:
        process = self._processes.pop(program)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def send_signal(self, program: str, signal_number: int) -> None:
        self._processes[program].send_signal(signal_number)

    def get_variable(self, name: str) -> str:
        command = [*self._command_prefix, "upsc", self.name, name]
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()

    def set_variable(self, name: str, value: str) -> None:
        """Returns once the server shows `value`, to which upsmon may at once add a forced shutdown."""
        command = [*self._command_prefix, "upsrw", "-s", f"{name}={value}", "-u", "admin", "-p", "secret", self.name]
        subprocess.run(command, check=True, capture_output=True)
        wait_until(lambda: self.get_variable(name).removeprefix("FSD ") == value, f"upsd shows {name}={value}")

    def set_status(self, status: str) -> None:
        self.set_variable("ups.status", status)

    def force_shutdown(self) -> None:
        """Sets the flag FSD, as a primary upsmon does."""
        with socket.create_connection(self._address) as connection:
            connection.sendall(b"USERNAME upsmon\nPASSWORD secret\nFSD ups\n")
            wait_until(lambda: self.get_variable("ups.status").startswith("FSD"), "upsd shows the forced shutdown")


class MockServer(socketserver.ThreadingTCPServer):
    """Serves on its own threads until the end of its `with` block."""

    daemon_threads = True

    def __init__(self, host: str, variables: dict[str, str]) -> None:
        super().__init__((host, 0), socketserver.BaseRequestHandler)
        self.variables = variables
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception: object) -> None:
        self.shutdown()
        self.server_close()


class MockUpsd(MockServer):
    """Serves `variables` in NUT's protocol, including those of a driver, which dummy-ups cannot change."""

    def __init__(self, variables: dict[str, str]) -> None:
        super().__init__("127.0.0.1", variables)
        self.url = f"nut://127.0.0.1:{self.server_address[1]}/ups"

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        for line in request.makefile():
            name = line.split()[-1]
            reply = f'VAR ups {name} "{self.variables[name]}"' if name in self.variables else "ERR VAR-NOT-SUPPORTED"
            request.sendall(f"{reply}\n".encode())


class MockApcupsd(MockServer):
    """Serves `variables` in the format of apcupsd 3.14, whose Debian package cannot be installed beside NUT's."""

    def __init__(self, host: str = "127.0.0.1") -> None:
        super().__init__(host, {"STATUS": "ONLINE ", "BCHARGE": "100.0 Percent", "TIMELEFT": "3.0 Minutes"})
        self.url = f"apcupsd://{host}:{self.server_address[1]}"

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        if request.recv(8, socket.MSG_WAITALL) == b"\0\6status":
            records = [f"{name:<9}: {value}\n".encode() for name, value in self.variables.items()]
            request.sendall(b"".join(len(record).to_bytes(2, "big") + record for record in [*records, b""]))
