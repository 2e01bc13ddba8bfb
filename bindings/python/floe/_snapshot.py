"""Reading a region as of a cut, while its writers run on."""

import contextlib
import ctypes
from collections.abc import Iterable, Iterator
from typing import Literal, Optional

import numpy as np
from numpy.typing import DTypeLike

from floe._arrays import Array, Shape, check_dtype, count_bytes, get_address, resolve_shape
from floe._errors import InvalidArgumentError, NotFoundError
from floe._layout import encode_layout
from floe._library import SocketPath, check_status, check_unsigned, encode_socket_path, encode_text, library
from floe._mapping import Handle

# Values of `cut`: an instant during the call, which may be inside a step, and the last completed cut.
NOW = 0
LAST_CUT = 2**64 - 1


class Snapshot:
    """A read-only image of one region: `size` bytes as of cut `cut`. `close` or `with` releases its disk space."""

    def __init__(self, name: str, cut: int = LAST_CUT, socket_path: SocketPath = None) -> None:
        pointer = ctypes.c_void_p()
        check_status(
            library.floe_open_snapshot(
                encode_socket_path(socket_path), encode_text(name), check_unsigned(cut, "cut"), ctypes.byref(pointer)
            )
        )
        self._handle: Optional[Handle] = Handle(pointer, "floe_close_snapshot")
        self.cut: int = library.floe_get_snapshot_cut(pointer)
        self.size: int = library.floe_get_snapshot_size(pointer)

    def __enter__(self) -> "Snapshot":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._handle = None

    def read(
        self,
        shape: Optional[Shape] = None,
        dtype: DTypeLike = np.float64,
        order: Literal["C", "F"] = "C",
        offset: int = 0,
    ) -> Array:
        """Returns a new array of the bytes from `offset`: as many as `shape` needs, or else all, as one dimension.

        Arguments that conflict with the layout that the region has recorded raise InvalidArgumentError.
        """
        if self._handle is None:
            raise InvalidArgumentError("the snapshot is closed")
        element_type = check_dtype(dtype)
        remaining_size = max(self.size - check_unsigned(offset, "offset"), 0)
        extents = resolve_shape(shape, element_type, remaining_size)
        layout = encode_layout(element_type.base, extents + element_type.shape, order)
        array = np.empty(extents, element_type, order)
        check_status(library.floe_check_snapshot_part(self._handle, offset, array.nbytes, ctypes.byref(layout)))
        check_status(library.floe_read_snapshot(self._handle, offset, get_address(array), array.nbytes))
        return array


def open_snapshot(name: str, cut: int = LAST_CUT, socket_path: SocketPath = None) -> Snapshot:
    """Opens region `name` as of `cut`: the id of a retained cut, LAST_CUT or NOW. Needs no client."""
    return Snapshot(name, cut, socket_path)


@contextlib.contextmanager
def open_snapshots(
    names: Iterable[str], cut: int = LAST_CUT, socket_path: SocketPath = None
) -> Iterator[dict[str, Snapshot]]:
    """Opens the regions `names` as of one cut. LAST_CUT is the last cut of the first region's group."""
    if cut == NOW or isinstance(names, str):
        raise InvalidArgumentError("names must be a list of regions, and cut must be LAST_CUT or the id of a cut")
    names = list(names)
    failed_cut = None
    while True:
        with contextlib.ExitStack() as stack:
            snapshots: dict[str, Snapshot] = {}
            common_cut = cut
            try:
                for name in names:
                    snapshots[name] = stack.enter_context(Snapshot(name, common_cut, socket_path))
                    common_cut = snapshots[name].cut
            except NotFoundError:
                if common_cut in (cut, failed_cut):
                    raise
                failed_cut = common_cut  # It may have expired since the first region was opened.
                continue
            yield snapshots
            return


def pin_cut(cut: int = LAST_CUT, socket_path: SocketPath = None) -> int:
    """Retains `cut` until `unpin_cut` or `floe unpin`, and returns its id. Needs no client."""
    cut_id = ctypes.c_uint64(check_unsigned(cut, "cut"))
    check_status(library.floe_pin_cut(encode_socket_path(socket_path), ctypes.byref(cut_id)))
    return cut_id.value


def unpin_cut(cut: int, socket_path: SocketPath = None) -> None:
    check_status(library.floe_unpin_cut(encode_socket_path(socket_path), check_unsigned(cut, "cut")))


def read_array(
    name: str,
    shape: Optional[Shape] = None,
    dtype: DTypeLike = np.float64,
    order: Literal["C", "F"] = "C",
    cut: int = LAST_CUT,
    socket_path: SocketPath = None,
) -> Array:
    """Returns a copy of the whole of region `name` as of `cut`."""
    with Snapshot(name, cut, socket_path) as snapshot:
        if shape is not None and count_bytes(shape, check_dtype(dtype)) != snapshot.size:
            raise InvalidArgumentError(f"shape {shape} of {np.dtype(dtype)} does not fit {snapshot.size} bytes")
        return snapshot.read(shape, dtype, order)
