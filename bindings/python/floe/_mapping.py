"""The lifetime of the process's one floe_client.

A Client and each of its arrays refer to a Mapping, and the space stays mapped until the last of them is gone. A call in
progress refers to the Handle, so no thread can disconnect it during the call.
"""

import contextlib
import ctypes
import gc
import os
import threading
import weakref
from typing import Any, Optional

import numpy as np

from floe._errors import DisconnectedError, Error, InvalidArgumentError, RolledBackError
from floe._library import RegionStruct, check_status, library, make_error


class Handle:
    """Owns a pointer of libfloe, and passes as that pointer to a ctypes function."""

    def __init__(self, pointer: ctypes.c_void_p, release_function_name: str) -> None:
        self._as_parameter_ = pointer
        # Not at exit, when daemon threads may still use the pointer.
        weakref.finalize(self, getattr(library, release_function_name), pointer).atexit = False


class RegionMemory:
    """The base object of a region's arrays."""

    def __init__(
        self, mapping: "Mapping", name: str, region: RegionStruct, is_read_only: bool, dtype: "np.dtype[Any]"
    ) -> None:
        self.name = name
        self.dtype = dtype
        self.address = region.address
        self.__array_interface__ = {
            "version": 3,
            "typestr": "|u1",
            "shape": (region.size,),
            "data": (region.address, is_read_only),
        }
        self._mapping = mapping
        mapping.regions.add(self)


class Mapping:
    def __init__(self, socket_path: Optional[bytes]) -> None:
        self.socket_path = socket_path
        self.handle: Optional[Handle] = None
        self.has_client = False
        # A call has reported that the generation or the node is gone.
        self.has_ended = True
        self.regions: weakref.WeakSet[RegionMemory] = weakref.WeakSet()

    def connect(self) -> None:
        """Replaces an ended connection. Its arrays are already inaccessible, and then refer to the new generation."""
        self.handle = None
        pointer = ctypes.c_void_p()
        check_status(library.floe_connect(self.socket_path, ctypes.byref(pointer)))
        self.handle = Handle(pointer, "floe_disconnect")
        self.has_ended = False

    def check_status(self, status: int) -> None:
        if status:
            error = make_error(status)
            self.has_ended = self.has_ended or isinstance(error, (RolledBackError, DisconnectedError))
            try:
                raise error
            finally:
                del error  # Otherwise the traceback and this frame form a cycle that keeps the space mapped.

    def probe_connection(self) -> None:
        """Updates `has_ended` by a read of one byte, since no call may have been made since the end."""
        region = next(iter(self.regions), None)
        if region is not None and not self.has_ended:
            with contextlib.suppress(Error):
                self.check_status(library.floe_read(self.handle, region.address, ctypes.byref(ctypes.c_char()), 1, 0))

    def has_arrays(self, name: str) -> bool:
        return any(region.name == name for region in self.regions)


_lock = threading.Lock()
_mappings: weakref.WeakSet[Mapping] = weakref.WeakSet()  # At most one.


def _forget_parent_mapping() -> None:
    global _lock
    _lock = threading.Lock()
    _mappings.clear()


os.register_at_fork(after_in_child=_forget_parent_mapping)


def acquire_mapping(socket_path: Optional[bytes]) -> Mapping:
    """Returns a connected Mapping with no client: the one that arrays of a closed client keep, or else a new one."""
    with _lock:
        if any(not kept.has_client and not kept.regions for kept in _mappings):
            for kept in list(_mappings):
                kept.handle = None  # Only a traceback or a cycle refers to it.
            _mappings.clear()
        elif any(kept.has_client or kept.socket_path != socket_path for kept in _mappings):
            gc.collect()
        mapping = next(iter(_mappings), None) or Mapping(socket_path)
        if mapping.has_client:
            raise InvalidArgumentError("this process already has a client: close it first")
        if mapping.socket_path != socket_path:
            raise InvalidArgumentError(
                f"arrays of a closed client still map the node at {mapping.socket_path!r}: delete them first"
            )
        mapping.probe_connection()
        if mapping.has_ended:
            mapping.connect()
        mapping.has_client = True
        _mappings.add(mapping)
        return mapping
