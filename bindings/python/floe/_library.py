"""Loads libfloe and declares its functions. ctypes releases the GIL during every call of `library`."""

import ctypes
import os
import shutil
import sys
from collections.abc import Iterator
from ctypes import c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import Any, Optional, Union

from floe._errors import ERROR_BY_STATUS, Error, InvalidArgumentError

LIBRARY_NAME = "libfloe.so.0"

SocketPath = Union[str, "os.PathLike[str]", None]


class RegionStruct(ctypes.Structure):
    _fields_ = [("address", c_void_p), ("size", c_size_t)]


class LayoutStruct(ctypes.Structure):
    _fields_ = [
        ("element_type", c_char_p),
        ("shape", ctypes.POINTER(c_uint64)),
        ("rank", c_size_t),
        ("is_column_major", c_int),
    ]


class TaskStruct(ctypes.Structure):
    _fields_ = [("client", c_void_p), ("task_index", c_uint32), ("task_count", c_uint32), ("step_index", c_uint64)]


RegionVisitor = ctypes.CFUNCTYPE(None, c_char_p, c_size_t, c_void_p, c_void_p)
StepProcedure = ctypes.CFUNCTYPE(None, c_void_p, c_void_p)
LibraryFlusher = ctypes.CFUNCTYPE(c_int, c_int, c_int)
CutCallback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p)

# The result type, then the parameter types.
_SIGNATURES: dict[str, list[Any]] = {
    "floe_connect": [c_int, c_char_p, c_void_p],
    "floe_disconnect": [None, c_void_p],
    "floe_get_generation": [c_uint64, c_void_p],
    "floe_get_last_error": [c_char_p],
    "floe_open_array_region": [c_int, c_void_p, c_char_p, c_size_t, c_void_p, c_void_p],
    "floe_open_read_only_region": [c_int, c_void_p, c_char_p, c_void_p, c_void_p],
    "floe_list_regions": [c_int, c_void_p, RegionVisitor, c_void_p],
    "floe_delete_region": [c_int, c_void_p, c_char_p],
    "floe_read": [c_int, c_void_p, c_void_p, c_void_p, c_size_t, c_int],
    "floe_write": [c_int, c_void_p, c_void_p, c_void_p, c_size_t, c_int],
    "floe_discard": [c_int, c_void_p, c_void_p, c_size_t],
    "floe_checkpoint": [c_int, c_void_p, c_void_p],
    "floe_pin_cut": [c_int, c_char_p, c_void_p],
    "floe_unpin_cut": [c_int, c_char_p, c_uint64],
    "floe_open_snapshot": [c_int, c_char_p, c_char_p, c_uint64, c_void_p],
    "floe_close_snapshot": [None, c_void_p],
    "floe_get_snapshot_size": [c_size_t, c_void_p],
    "floe_get_snapshot_cut": [c_uint64, c_void_p],
    "floe_read_snapshot": [c_int, c_void_p, c_size_t, c_void_p, c_size_t],
    "floe_check_snapshot_part": [c_int, c_void_p, c_size_t, c_size_t, c_void_p],
    "floe_get_task_identity": [c_int, c_void_p, c_void_p, c_void_p],
    "floe_set_neighbors": [c_int, c_void_p, c_void_p, c_size_t],
    "floe_set_cut_callback": [c_int, c_void_p, CutCallback, c_void_p],
    "floe_run_task": [c_int, c_void_p, c_void_p, StepProcedure],
    "floe_call_step_procedure": [c_int, c_void_p, StepProcedure],
    "floe_set_library_flusher": [None, c_void_p],
    "floe_set_flushed_descriptors": [None, c_void_p, c_size_t],
    "floe_fail_cut_callback": [None, c_void_p],
    "floe_should_yield": [c_int, c_void_p],
    "floe_should_save": [c_int, c_uint64],
    "floe_complete_save": [c_int, c_int],
    "floe_barrier": [c_int, c_void_p],
    "floe_neighbor_barrier": [c_int, c_void_p],
    "floe_exchange": [c_int, c_void_p, c_char_p, c_size_t, c_char_p, c_size_t],
    "floe_allreduce": [c_int, c_void_p, c_void_p, c_size_t, c_int],
}


def _list_candidates() -> Iterator[str]:
    if path := os.environ.get("FLOE_LIBRARY"):
        yield path
        return
    yield LIBRARY_NAME
    if program := shutil.which("floe"):
        yield str(Path(program).resolve().parents[1] / "lib" / LIBRARY_NAME)
    yield str(Path(sys.prefix, "lib", LIBRARY_NAME))


def _load_library() -> ctypes.CDLL:
    failures = []
    for candidate in _list_candidates():
        try:
            loaded = ctypes.CDLL(candidate)
            for name, (result_type, *parameter_types) in _SIGNATURES.items():
                function = getattr(loaded, name)
                function.restype, function.argtypes = result_type, parameter_types
            return loaded
        except (OSError, AttributeError) as error:
            failures.append(f"\n  {error}")
    raise ImportError(
        f"cannot load {LIBRARY_NAME}: put the `floe` program on PATH, or set FLOE_LIBRARY to the library's path"
        + "".join(failures)
    )


library = _load_library()


def make_error(status: int) -> Error:
    """Returns the exception for a failed call of this thread."""
    return ERROR_BY_STATUS.get(status, Error)(library.floe_get_last_error().decode(errors="replace"))


def check_status(status: int) -> None:
    if status:
        raise make_error(status)


def encode_text(text: str) -> bytes:
    if "\0" in text:
        raise InvalidArgumentError(f"{text!r} contains a NUL character")
    return os.fsencode(text)


def encode_socket_path(socket_path: SocketPath) -> Optional[bytes]:
    """Returns the absolute path, by default that of $FLOE_SOCKET, or None if that is not set."""
    path = os.environ.get("FLOE_SOCKET") if socket_path is None else socket_path
    return None if path is None else encode_text(os.path.abspath(path))


def check_unsigned(value: int, parameter_name: str, bit_count: int = 64) -> int:
    """ctypes would truncate a value that does not fit."""
    if not 0 <= value < 2**bit_count:
        raise InvalidArgumentError(f"{parameter_name} {value} is not between 0 and 2**{bit_count} - 1")
    return value
