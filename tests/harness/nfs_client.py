"""A FUSE file system that applies the default cache rules of nfs(5) to a backing directory. One process is one client.

Run as `python3 nfs_client.py BACKING_DIRECTORY MOUNT_POINT`.
- Attributes and lookups, also those of absent names, are cached for CACHE_SECONDS.
- Lookups are discarded once the client sees that their directory has changed.
- Close-to-open: each open of a file or a directory refreshes its attributes. A stat and an O_PATH open do not.
- The open of a file that another client has deleted fails with ESTALE.
Unlike in NFS, writes reach the backing file at once, and reads are never stale.
"""

import errno
import importlib
import os
import sys
import time
from collections.abc import Callable
from typing import Any, Optional

CACHE_SECONDS = 60
STATUS_KEYS = ("st_ino", "st_mode", "st_nlink", "st_size", "st_blocks", "st_uid", "st_gid")


class CachingOperations:
    use_ns = True

    def __init__(self, backing_directory: str) -> None:
        self._backing_directory = backing_directory
        self._entries: dict[str, tuple[Optional[os.stat_result], float]] = {}
        self._change_times: dict[str, int] = {}

    def __call__(self, operation: str, *arguments: Any) -> Any:
        return getattr(self, operation)(*arguments)

    def _refresh_entry(self, path: str, is_own_change: bool = False) -> Optional[os.stat_result]:
        try:
            status = os.lstat(self._backing_directory + path)
        except FileNotFoundError:
            status = None
        change_time = status.st_ctime_ns if status else 0
        if self._change_times.get(path) != change_time and not is_own_change:
            for child in [child for child in self._entries if os.path.dirname(child) == path]:
                del self._entries[child]
        self._change_times[path] = change_time
        self._entries[path] = (status, time.monotonic())
        return status

    def _change_entries(self, call: Callable[..., Any], *paths: str) -> Any:
        """The server's reply has each directory's attributes before and after, which show other clients' changes."""
        for path in paths:
            self._refresh_entry(os.path.dirname(path))
        try:
            return call(*(self._backing_directory + path for path in paths))
        finally:
            for path in paths:
                self._refresh_entry(os.path.dirname(path), is_own_change=True)
                self._refresh_entry(path)

    def _change_attributes(self, call: Callable[..., None], path: str, *arguments: Any) -> None:
        call(self._backing_directory + path, *arguments)
        self._refresh_entry(path)

    def _revalidate_entry(self, path: str) -> None:
        if self._refresh_entry(path) is None:
            raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))

    def getattr(self, path: str, descriptor: Optional[int] = None) -> dict[str, int]:
        status, refresh_time = self._entries.get(path, (None, -CACHE_SECONDS))
        if time.monotonic() >= refresh_time + CACHE_SECONDS:
            status = self._refresh_entry(path)
        if status is None:
            raise OSError(errno.ENOENT, os.strerror(errno.ENOENT))
        return {"st_mtime": status.st_mtime_ns, **{key: getattr(status, key) for key in STATUS_KEYS}}

    def opendir(self, path: str) -> int:
        self._revalidate_entry(path)
        return 0

    def readdir(self, path: str, descriptor: int) -> list[str]:
        return os.listdir(self._backing_directory + path)

    def open(self, path: str, flags: int) -> int:
        self._revalidate_entry(path)
        return os.open(self._backing_directory + path, flags)

    def create(self, path: str, mode: int) -> Any:
        return self._change_entries(lambda name: os.open(name, os.O_RDWR | os.O_CREAT, mode), path)

    def read(self, path: str, size: int, offset: int, descriptor: int) -> bytes:
        return os.pread(descriptor, size, offset)

    def write(self, path: str, data: bytes, offset: int, descriptor: int) -> int:
        count = os.pwrite(descriptor, data, offset)
        if path is not None:
            self._refresh_entry(path)
        return count

    def release(self, path: str, descriptor: int) -> None:
        os.close(descriptor)

    def mkdir(self, path: str, mode: int) -> None:
        self._change_entries(lambda name: os.mkdir(name, mode), path)

    def rmdir(self, path: str) -> None:
        self._change_entries(os.rmdir, path)

    def unlink(self, path: str) -> None:
        self._change_entries(os.unlink, path)

    def rename(self, path: str, new_path: str) -> None:
        self._change_entries(os.rename, path, new_path)

    def link(self, new_path: str, path: str) -> None:
        self._change_entries(os.link, path, new_path)

    def truncate(self, path: str, size: int, descriptor: Optional[int] = None) -> None:
        self._change_attributes(os.truncate, path, size)

    def chmod(self, path: str, mode: int) -> None:
        self._change_attributes(os.chmod, path, mode)

    def chown(self, path: str, user_id: int, group_id: int) -> None:
        self._change_attributes(os.chown, path, user_id, group_id)


if __name__ == "__main__":
    importlib.import_module("fusepy").FUSE(
        CachingOperations(sys.argv[1]), sys.argv[2], foreground=True, nothreads=True, fsname="floe-test-nfs",
        use_ino=True, hard_remove=True, attr_timeout=0, entry_timeout=0, negative_timeout=0,
    )
