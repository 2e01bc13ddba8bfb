"""Flushes the program's files after a step, since a cut can sync only what the kernel has."""

import gc
import io
import os
import weakref
from typing import Optional

_FILE_TYPES = frozenset({io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO})


def _is_open(file: Optional[io.IOBase]) -> bool:
    try:
        return file is not None and not file.closed
    except ValueError:  # Its buffer is detached.
        return False


def _is_regular_file(file: object) -> bool:
    """False for text that is being compressed, whose flush would change the compressed bytes."""
    buffer = getattr(file, "buffer", file)
    raw = getattr(buffer, "raw", buffer)
    return isinstance(raw, io.FileIO) and os.path.isfile(raw.fileno())


class FileBuffers:
    """Python has no list of open files, so this searches all objects, but only when the open files have changed."""

    def __init__(self) -> None:
        self._descriptors: list[str] = []
        self._files: list[weakref.ref[io.IOBase]] = []

    def flush_files(self) -> None:
        descriptors = os.listdir("/proc/self/fd")
        if descriptors != self._descriptors or not all(_is_open(reference()) for reference in self._files):
            files = [item for item in gc.get_objects() if type(item) in _FILE_TYPES]
            self._files = [weakref.ref(file) for file in files if _is_open(file) and _is_regular_file(file)]
            self._descriptors = descriptors
        for reference in self._files:
            file = reference()
            if file is not None and _is_open(file):
                file.flush()
