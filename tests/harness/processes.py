"""Finds and runs the built programs, and observes processes."""

import contextlib
import os
import shlex
import subprocess
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path
from typing import Optional, TypeVar, Union

Argument = Union[str, int, Path]
Value = TypeVar("Value")

COMMAND_TIMEOUT_SECONDS = 300.0
EXCLUDED_VARIABLES = ("FLOE_CLUSTER", "FLOE_SOCKET", "SLURM_JOB_ID")


class CommandError(AssertionError):
    """A command ended with an unexpected exit code."""

    def __init__(self, result: "subprocess.CompletedProcess[str]") -> None:
        super().__init__(f"{shlex.join(result.args)} exited with {result.returncode}\n{result.stdout}{result.stderr}")
        self.result = result


def get_build_directory() -> Path:
    """Returns $FLOE_BUILD_DIRECTORY, by default build/ in the checkout."""
    return Path(os.environ.get("FLOE_BUILD_DIRECTORY", Path(__file__).parents[2] / "build")).resolve()


def get_program(name: str) -> Path:
    path = get_build_directory() / "bin" / name
    if not path.exists():
        raise FileNotFoundError(f"{path} is missing: run scripts/build")
    return path


def make_environment(overrides: Optional[Mapping[str, str]] = None) -> dict[str, str]:
    """Returns this process's environment with `overrides`, and without a reference to the user's own cluster."""
    inherited = {name: value for name, value in os.environ.items() if name not in EXCLUDED_VARIABLES}
    return {**inherited, **(overrides or {})}


def run_floe(
    *arguments: Argument,
    exit_code: Optional[int] = 0,
    timeout: float = COMMAND_TIMEOUT_SECONDS,
    environment: Optional[Mapping[str, str]] = None,
    working_directory: Optional[Path] = None,
) -> "subprocess.CompletedProcess[str]":
    """Runs `floe`. Raises CommandError unless it exits with `exit_code`; None accepts any."""
    result = subprocess.run(
        [str(argument) for argument in (get_program("floe"), *arguments)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        encoding="utf-8",
        errors="surrogateescape",
        timeout=timeout,
        env=make_environment(environment),
        cwd=working_directory,
    )
    if exit_code is not None and result.returncode != exit_code:
        raise CommandError(result)
    return result


def wait_until(get_value: Callable[[], Optional[Value]], description: str, timeout: float = 120.0) -> Value:
    """Polls `get_value` and returns its first true result. Raises TimeoutError, with `description`, after `timeout`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout:g} s waiting until {description}")
        time.sleep(0.05)
    return value


def read_process_files(name: str) -> Iterator[tuple[int, bytes]]:
    """Yields the id of each process and the contents of /proc/ID/`name`."""
    for entry in os.listdir("/proc"):
        if entry.isdigit():
            try:
                yield int(entry), Path("/proc", entry, name).read_bytes()
            except OSError:
                continue  # The process has exited, or belongs to another account.


def get_session_by_live_group() -> dict[int, int]:
    """Returns the process groups with a member that is not a zombie. A container's init may never reap zombies."""
    session_by_group = {}
    for _, stat in read_process_files("stat"):
        fields = stat.rpartition(b")")[2].split()
        if fields and (fields[0] not in (b"Z", b"X") or int(fields[17]) > 1):  # The state and the thread count.
            session_by_group[int(fields[2])] = int(fields[3])
    return session_by_group


def list_live_groups() -> set[int]:
    return set(get_session_by_live_group())


def signal_sessions(sessions: Collection[int], signal_number: int) -> None:
    """Sends the signal to every process group of `sessions`, and first to those of their leaders."""
    groups = set()
    for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(process_id) in sessions:
                groups.add(os.getpgid(process_id))
    for group in sorted(groups, key=lambda group: group not in sessions):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, signal_number)


def find_processes_using(directory: Path) -> list[int]:
    """Returns the processes whose arguments name a path under `directory`, as those of nodes and etcd members do."""
    prefix = os.fsencode(directory) + b"/"
    return [process_id for process_id, arguments in read_process_files("cmdline") if prefix in arguments]


def list_group_members(group: int) -> list[int]:
    stats = ((process_id, stat.rpartition(b")")[2].split()) for process_id, stat in read_process_files("stat"))
    return [process_id for process_id, fields in stats if fields and fields[0] != b"Z" and int(fields[2]) == group]


def is_stopped(process_id: int) -> bool:
    """Returns whether the main thread of the process is stopped by a signal."""
    return Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()[0] == b"T"


def read_memory_size(process_id: int, field: str) -> int:
    """Returns a field of /proc/ID/status, such as VmRSS, in bytes."""
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
    return int(fields[field].split()[0]) * 1024
