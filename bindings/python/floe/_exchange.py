"""The transfers of floe_exchange, from NumPy views."""

import functools
import itertools
import operator
import struct
from collections.abc import Iterable, Mapping
from typing import Union

import numpy as np

from floe._arrays import Array, pack_dtype
from floe._errors import InvalidArgumentError

Transfers = Union[Mapping[int, Array], Iterable[tuple[int, Array]]]
_Integers = tuple[int, ...]

_TRANSFER = struct.Struct("@IPNNn")  # floe_transfer. A negative stride wraps around.
_MAX_CACHED_ROW_COUNT = 4096  # A row may need a transfer, so this bounds the cache to 40 MiB.


def _encode_view(task_index: int, view: Array) -> bytes:
    address = view.__array_interface__["data"][0]
    if view.flags.c_contiguous:
        return _TRANSFER.pack(task_index, address, view.nbytes, 1, 0)
    arguments = (operator.index(task_index), address, view.shape, view.strides, view.itemsize)
    is_small = view.size <= _MAX_CACHED_ROW_COUNT * view.shape[-1]
    return _encode_cached_strides(*arguments) if is_small else _encode_strides(*arguments)


def _encode_strides(task_index: int, address: int, shape: _Integers, strides: _Integers, size: int) -> bytes:
    """One transfer covers the last axes that are contiguous, and then those that have one stride."""
    axes = [axis for axis in zip(shape, strides) if axis[0] != 1]
    while axes[-1][1] == size:
        size *= axes.pop()[0]
    count, stride = axes.pop()
    while axes and axes[-1][1] == count * stride:
        count *= axes.pop()[0]
    offsets = itertools.product(*([index * step for index in range(extent)] for extent, step in axes))
    return b"".join([_TRANSFER.pack(task_index, address + sum(offset), size, count, stride) for offset in offsets])


_encode_cached_strides = functools.lru_cache(maxsize=256)(_encode_strides)


def _encode_transfers(transfers: list[tuple[int, Array]], name: str, staged: list[tuple[Array, Array]]) -> bytes:
    """Appends to `staged` each view whose fields are not packed, with the packed array that is transferred for it."""
    parts = []
    for task_index, view in transfers:
        if not isinstance(view, np.ndarray) or view.dtype.hasobject:
            raise InvalidArgumentError(f"{name} needs NumPy arrays that hold no Python objects, not {view!r:.60}")
        if name == "receives" and not view.flags.writeable:
            raise InvalidArgumentError(f"receives has a read-only array for task {task_index}")
        if not 0 <= operator.index(task_index) < 2**32:
            raise InvalidArgumentError(f"{name} names task {task_index}")
        if view.dtype.names is not None and pack_dtype(view.dtype) != view.dtype:
            staged.append((view, np.empty(view.shape, pack_dtype(view.dtype))))
            view = staged[-1][1]
        parts.append(_encode_view(task_index, view))
    return b"".join(parts)


def _list_transfers(transfers: Transfers) -> list[tuple[int, Array]]:
    return list(transfers.items() if isinstance(transfers, Mapping) else transfers)


class Exchange:
    """The arguments of `Task.exchange`, converted once for any number of calls. It keeps its arrays alive."""

    __slots__ = ("_arguments", "_staged_receives", "_staged_sends", "_views")

    def __init__(self, sends: Transfers = (), receives: Transfers = ()) -> None:
        self._views = (_list_transfers(sends), _list_transfers(receives))
        self._staged_sends: list[tuple[Array, Array]] = []
        self._staged_receives: list[tuple[Array, Array]] = []
        sent = _encode_transfers(self._views[0], "sends", self._staged_sends)
        received = _encode_transfers(self._views[1], "receives", self._staged_receives)
        self._arguments = (sent, len(sent) // _TRANSFER.size, received, len(received) // _TRANSFER.size)
