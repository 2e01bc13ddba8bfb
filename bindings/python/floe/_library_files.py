"""Flushes the files for which a Python library may hold records, and tells libfloe which files are flushed."""

import ctypes
import functools
import gc
import io
import os
import struct
import sys
import sysconfig
import threading
import types
import zlib
from collections.abc import Callable
from typing import Any, Optional

from floe._file_buffers import FileBuffers
from floe._library import LibraryFlusher, library

_LIBRARY_DIRECTORIES = tuple(sysconfig.get_path(name) + os.sep for name in ("stdlib", "platstdlib"))
# Their objects refer to a file without buffering for it.
_UNBUFFERED_MODULES = frozenset(
    {"__main__", "abc", "builtins", "collections", "contextlib", "functools", "tempfile", "types", "typing", "weakref"}
    | {"pickle", "_pickle"}  # A Pickler has written its object when `dump` returns.
)
_STILL_BUFFERED = -1
_MAX_RAW_PATH_COUNT = 4096
# Without a name or a time.
_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"

# The names of the last files that the program itself has opened with `os.open`.
_raw_paths: set[str] = set()


def _is_buffering_module(name: str) -> bool:
    """The program's own modules do not count, since no flush can know what the program has yet to write."""
    path = getattr(sys.modules.get(name), "__file__", None) or _LIBRARY_DIRECTORIES[0]
    return name not in _UNBUFFERED_MODULES and (path.startswith(_LIBRARY_DIRECTORIES) or "-packages/" in path)


def _record_raw_path(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open" and arguments[1] is None and arguments[2] & os.O_ACCMODE != os.O_RDONLY:
        caller = sys._getframe().f_back
        module_name = caller.f_globals.get("__name__", "") if caller else ""
        if len(_raw_paths) >= _MAX_RAW_PATH_COUNT:
            _raw_paths.clear()
        if module_name == "_pyio" or not _is_buffering_module(module_name):
            _raw_paths.add(os.path.basename(os.fsdecode(arguments[0])))


if "FLOE_TASK_INDEX" in os.environ:
    sys.addaudithook(_record_raw_path)


def _is_library_object(item: object) -> bool:
    return any(_is_buffering_module(item_type.__module__) for item_type in type(item).__mro__)


def _list_holders(files: list[Any]) -> list[Any]:
    """Returns the objects of libraries that refer to one of `files`, also through a dictionary or a bound method."""
    referrers = gc.get_referrers(*files)
    for container_type in types.BuiltinMethodType, types.MethodType, dict:
        containers = [item for item in referrers if type(item) is container_type]
        referrers += gc.get_referrers(*containers) if containers else []
    holders = {id(item): item for item in referrers if _is_library_object(item)}
    return [holder for holder in holders.values() if all(holder is not file for file in files)]


class _GzipMember:
    """Replaces the compressor of a GzipFile. It writes the header only with the member's first data."""

    def __init__(self) -> None:
        self._compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS)
        self.header = _GZIP_HEADER

    def _take_header(self) -> bytes:
        header, self.header = self.header, b""
        return header

    def compress(self, data: bytes) -> bytes:
        return self._take_header() + self._compressor.compress(data)

    def flush(self, mode: int = zlib.Z_FINISH) -> bytes:
        return self._take_header() + self._compressor.flush(mode)


def _finish_gzip_member(file: Any) -> bool:
    if getattr(file, "_buffer", None) is not None:  # From Python 3.12 on.
        file._buffer.flush()
    if not getattr(file.compress, "header", b""):
        file.fileobj.write(file.compress.flush() + struct.pack("<II", file.crc, file.size & 0xFFFFFFFF))
        file.compress, file.crc, file.size = _GzipMember(), 0, 0
    return True


def _finish_stream(file: Any) -> bool:
    """For a BZ2File or an LZMAFile. Only the signature shows whether the latter's format allows several streams."""
    if type(file).__module__ == "lzma":
        file._fp.flush()
        with open(f"/proc/self/fd/{file.fileno()}", "rb") as reader:
            if reader.read(6) != b"\xfd7zXZ\0":
                return False
    file._fp.write(file._compressor.flush())
    file._compressor = type(file._compressor)()
    return True


def _write_zip_directory(archive: Any) -> bool:
    """The archive's next member overwrites it."""
    if archive._writing or not archive._seekable:
        return False
    if archive._didModify:
        archive.fp.seek(archive.start_dir)
        archive._write_end_record()
    return True


_FINISHERS: dict[tuple[str, str], Callable[[Any], bool]] = {
    ("gzip", "GzipFile"): _finish_gzip_member,
    ("bz2", "BZ2File"): _finish_stream,
    ("lzma", "LZMAFile"): _finish_stream,
    ("zipfile", "ZipFile"): _write_zip_directory,
}


def _flush_holders(files: list[Any], is_for_cut: bool) -> bool:
    """Flushes the objects above `files`, the outermost first. Returns False if one has an unknown class."""
    for holder in _list_holders(files):
        if type(holder).__name__ == "_WriteBufferStream" or getattr(holder, "closed", False):
            continue  # The first is a part of its GzipFile.
        if isinstance(holder, io.TextIOWrapper):
            holder.flush()
            continue
        finish = _FINISHERS.get((type(holder).__module__, type(holder).__name__))
        if not (finish and is_for_cut and threading.active_count() == 1 and _flush_holders([holder], True)):
            return False
        if not finish(holder):
            return False
    return True


def _flush_table_file(descriptor: int) -> bool:
    """PyTables buffers rows above HDF5, which libfloe flushes itself. Returns False if it may still hold some."""
    for file in list(sys.modules["tables"].file._open_files.handlers) if "tables" in sys.modules else []:
        if file.fileno() == descriptor:
            if threading.active_count() > 1 and "FLOE_RESTART_DIRECTORY" not in os.environ:
                return False
            file.flush()
    return True


def _is_raw_descriptor(descriptor: int) -> bool:
    """`_pyio` wraps the result of `os.open` in classes of its own."""
    if os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}")) not in _raw_paths:
        return False
    for item in gc.get_objects() if "_pyio" in sys.modules else []:
        if type(item).__module__ == "_pyio" and isinstance(item, sys.modules["_pyio"].IOBase):
            if not item.closed and item.fileno() == descriptor:
                item.flush()
    return True


class FileFlusher:
    def __init__(self) -> None:
        self._file_buffers = FileBuffers()
        self._text_descriptors: set[int] = set()
        self._callback = LibraryFlusher(self._flush_descriptor)
        self._is_callback_set = False
        # One that could not pass through libfloe, such as a KeyboardInterrupt.
        self._exception: Optional[BaseException] = None

    def flush_plain_files(self) -> None:
        """Call it before libfloe may flush the process's files."""
        if self._exception is not None:
            exception, self._exception = self._exception, None
            raise exception
        descriptors = self._file_buffers.flush_files()
        if descriptors != self._text_descriptors:
            self._text_descriptors = descriptors
            library.floe_set_flushed_descriptors((ctypes.c_int * len(descriptors))(*descriptors), len(descriptors))
        if self._file_buffers.has_other_files(descriptors) != self._is_callback_set:
            self._is_callback_set = not self._is_callback_set
            library.floe_set_library_flusher(self._callback if self._is_callback_set else None)

    def _flush_descriptor(self, descriptor: int, is_for_cut: int) -> int:
        try:
            if not _flush_table_file(descriptor):
                return _STILL_BUFFERED
            layers = self._file_buffers.list_layers(descriptor)
            if not layers:
                return _is_raw_descriptor(descriptor)
            is_flushed = _flush_holders(layers, bool(is_for_cut))
            layers[0].flush()
            return is_flushed
        except (OSError, ValueError, AttributeError):  # The disk is full, or this release of a library differs.
            return _STILL_BUFFERED
        except BaseException as exception:
            self._exception = exception
            return _STILL_BUFFERED


@functools.cache
def get_file_flusher() -> FileFlusher:
    """libfloe keeps its callback, so it is never destroyed."""
    return FileFlusher()
