"""A FUSE file server that tests can stall, in a private mount namespace.

Run as `python3 file_server.py BACKING_DIRECTORY MOUNT_POINT CONTROL_DIRECTORY`. fsync blocks while CONTROL_DIRECTORY
has the file "stall", fails while it has "fail", and otherwise appends its path to the file "synced" there.
"""

import contextlib
import errno
import importlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Optional


class PassthroughOperations:
    def __init__(self, backing_directory: str, control_directory: Path) -> None:
        self._backing_directory = backing_directory
        self._control_directory = control_directory

    use_ns = True

    def __call__(self, operation: str, *arguments: Any) -> Any:
        return getattr(self, operation)(*arguments)

    def getattr(self, path: str, descriptor: Optional[int] = None) -> dict[str, int]:
        status = os.lstat(self._backing_directory + path)
        return {key: getattr(status, key) for key in ("st_mode", "st_nlink", "st_size", "st_uid", "st_gid")}

    def create(self, path: str, mode: int) -> int:
        return os.open(self._backing_directory + path, os.O_RDWR | os.O_CREAT, mode)

    def open(self, path: str, flags: int) -> int:
        return os.open(self._backing_directory + path, flags)

    def read(self, path: str, size: int, offset: int, descriptor: int) -> bytes:
        return os.pread(descriptor, size, offset)

    def write(self, path: str, data: bytes, offset: int, descriptor: int) -> int:
        return os.pwrite(descriptor, data, offset)

    def release(self, path: str, descriptor: int) -> None:
        os.close(descriptor)

    def fsync(self, path: str, is_data_only: int, descriptor: int) -> None:
        while (self._control_directory / "stall").exists():
            time.sleep(0.02)
        if (self._control_directory / "fail").exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        with (self._control_directory / "synced").open("a") as log:
            print(path, file=log)


class FileServer:
    """The file system is at `mount_point` for commands that start with `command_prefix`."""

    def __init__(self, directory: Path, process_id: int) -> None:
        self.mount_point = directory / "mount point"
        self.stall_file = directory / "stall"
        self.fail_file = directory / "fail"
        self.sync_log = directory / "synced"
        self.process_id = process_id
        self.command_prefix = ["nsenter", f"--target={process_id}", "--user", "--mount", "--preserve-credentials"]


@contextlib.contextmanager
def run_file_server(directory: Path, has_user_namespace: bool = True) -> Iterator[FileServer]:
    """Without a user namespace it needs root, and other processes reach the files through /proc/PROCESS_ID/root."""
    paths = [directory / "backing", directory / "mount point"]
    for path in paths:
        path.mkdir()
    options = ["--map-root-user"] if has_user_namespace else []
    command = ["unshare", *options, "--mount", sys.executable, __file__, *map(str, paths), str(directory)]
    with subprocess.Popen(command) as process:
        try:
            while "floe-test-server" not in Path(f"/proc/{process.pid}/mounts").read_text():
                assert process.poll() is None, f"the file server exited with status {process.returncode}"
                time.sleep(0.02)
            yield FileServer(directory, process.pid)
        finally:
            process.kill()


if __name__ == "__main__":
    operations = PassthroughOperations(sys.argv[1], Path(sys.argv[3]))
    importlib.import_module("fusepy").FUSE(operations, sys.argv[2], foreground=True, fsname="floe-test-server")
