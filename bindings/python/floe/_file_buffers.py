"""Flushes the program's plain files after a step.

Otherwise a full buffer would split a record, and another task could append its own between the two parts.
"""

import contextlib
import fcntl
import gc
import io
import os
import stat
import sys
import weakref
from collections.abc import Iterable
from typing import Any, Optional, cast

_FILE_TYPES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_STANDARD_DESCRIPTORS = frozenset({1, 2})

# The device and inode of each descriptor.
_OpenFiles = dict[int, tuple[int, int]]


def _list_layers(file: Any) -> list[Any]:
    """Returns `file` and the objects that it wraps, the outermost first."""
    inner = getattr(file, "buffer", getattr(file, "raw", file))
    return [file] if inner is file else [file, *_list_layers(inner)]


def _read_statuses(descriptors: Iterable[int]) -> dict[int, os.stat_result]:
    """Omits the descriptors that are not open."""
    statuses = {}
    for descriptor in descriptors:
        try:
            statuses[descriptor] = os.fstat(descriptor)
        except OSError:
            pass
    return statuses


def _select_flushed_files(statuses: dict[int, os.stat_result]) -> _OpenFiles:
    """Returns the regular files, and those of stdout and stderr, which /dev/stdout and `os.dup` also reach."""
    outputs = [statuses[descriptor] for descriptor in _STANDARD_DESCRIPTORS if descriptor in statuses]
    output_inodes = {(status.st_dev, status.st_ino) for status in outputs}
    return {
        descriptor: (status.st_dev, status.st_ino)
        for descriptor, status in statuses.items()
        if stat.S_ISREG(status.st_mode) or (status.st_dev, status.st_ino) in output_inodes
    }


def _is_writable(descriptor: int) -> bool:
    try:
        return fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
    except OSError:  # It has been closed since.
        return False


def _list_open_layers(file: Optional[io.IOBase], flushed_files: Optional[_OpenFiles] = None) -> list[Any]:
    """Empty unless `file` writes to a regular file or to the output, and all its layers are open. `flushed_files` is
    a recent result of `_select_flushed_files`, which saves the system calls."""
    try:
        if file is None or file.closed:
            return []
        layers = _list_layers(file)
        raw = layers[-1]
        if not isinstance(raw, io.FileIO) or not raw.writable():
            return []
        if flushed_files is None:
            flushed_files = _select_flushed_files(_read_statuses([raw.fileno(), *_STANDARD_DESCRIPTORS]))
        return layers if raw.fileno() in flushed_files else []
    except (ValueError, AttributeError, OSError):  # One of them is closed, detached or not initialized.
        return []


class FileBuffers:
    """Python has no list of open files, so this searches all objects, but only when the open files have changed."""

    def __init__(self) -> None:
        self._descriptors: list[int] = []
        self._writable_files: _OpenFiles = {}
        self._files: list[weakref.ref[io.IOBase]] = []
        self._reference_counts: list[int] = []
        self._must_search = False
        sys.addaudithook(self._handle_audit_event)

    def _handle_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Notices a new object for a file that was already open, which may leave the descriptors as they were."""
        if event == "open" and self._writable_files and arguments[2] & os.O_ACCMODE != os.O_RDONLY:
            with contextlib.suppress(OSError, TypeError, ValueError):
                status = os.stat(arguments[0])
                self._must_search |= (status.st_dev, status.st_ino) in self._writable_files.values()

    def _search_objects(self) -> set[int]:
        """Updates `_files`, and returns their descriptors."""
        candidates = [*gc.get_objects(), *(reference() for reference in self._files)]
        file_by_id = {id(item): cast(io.IOBase, item) for item in candidates if issubclass(type(item), _FILE_TYPES)}
        excluded_ids: set[int] = set()
        for stream in sys.__stdout__, sys.__stderr__:  # The caller flushes these.
            with contextlib.suppress(ValueError, AttributeError):  # The program may have replaced them by any object.
                excluded_ids.update(map(id, _list_layers(stream) if stream and not stream.closed else []))
        files = [file for file in file_by_id.values() if id(file) not in excluded_ids and _list_open_layers(file)]
        self._files = [weakref.ref(file) for file in files]
        descriptors = set()
        for file in files:
            with contextlib.suppress(ValueError, AttributeError):  # Another thread has closed it.
                descriptors.add(file.fileno())
        return descriptors

    def _count_references(self) -> list[int]:
        """A new wrapper around a known binary file raises no audit event, but holds a reference to that file."""
        files = [reference() for reference in self._files]
        return [sys.getrefcount(file) for file in files if not isinstance(file, io.TextIOWrapper)]

    def _list_writable_files(self) -> _OpenFiles:
        """From Linux 6.2 on, the size of /proc/self/fd is the number of descriptors, and before it is 0. If that many
        known ones are open, the directory need not be listed, which waits for the node."""
        statuses = _read_statuses(self._descriptors)
        if not 0 < len(statuses) == os.stat("/proc/self/fd").st_size:
            statuses = _read_statuses(map(int, os.listdir("/proc/self/fd")))
        self._descriptors = list(statuses)
        files = _select_flushed_files(statuses)
        return {descriptor: inode for descriptor, inode in files.items() if _is_writable(descriptor)}

    def _update_files(self) -> None:
        self._must_search |= self._count_references() != self._reference_counts
        writable_files = self._list_writable_files()
        new_descriptors = {descriptor for descriptor, _ in writable_files.items() - self._writable_files.items()}
        self._writable_files = writable_files
        are_all_open = all(_list_open_layers(reference(), writable_files) for reference in self._files)
        if not new_descriptors and not self._must_search and are_all_open:
            return
        self._must_search = False
        if new_descriptors - self._search_objects() - _STANDARD_DESCRIPTORS and gc.get_freeze_count() > 0:
            # gc.get_objects omits frozen objects. The collection keeps garbage from being frozen with them.
            gc.collect()
            gc.unfreeze()
            self._search_objects()
            gc.freeze()
        self._reference_counts = self._count_references()

    def _list_files(self, flushed_files: Optional[_OpenFiles] = None) -> list[Any]:
        """Returns each wrapper before the objects that it wraps."""
        stacks = [_list_open_layers(reference(), flushed_files) for reference in self._files]
        return [layers[0] for layers in sorted(stacks, key=len, reverse=True) if layers]

    def list_layers(self, descriptor: int) -> list[Any]:
        """Returns the open objects that write to `descriptor`, the outermost first."""
        return next((_list_layers(file) for file in self._list_files() if file.fileno() == descriptor), [])

    def has_other_files(self, descriptors: set[int]) -> bool:
        """Whether the last `flush_files` found a file besides `descriptors`, stdout and stderr."""
        return not self._writable_files.keys() <= descriptors | _STANDARD_DESCRIPTORS

    def flush_files(self) -> set[int]:
        """Returns the descriptors of the text files. Another library may hold data for a binary file."""
        self._update_files()
        descriptors = set()
        for file in self._list_files(self._writable_files):
            try:
                file.flush()
                if isinstance(file, io.TextIOWrapper):
                    descriptors.add(file.fileno())
            except BrokenPipeError:
                pass  # A filter of the output has exited.
            except ValueError:
                if _list_open_layers(file):  # Otherwise another thread has closed it.
                    raise
        return descriptors
