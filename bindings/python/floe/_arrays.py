"""Conversions between NumPy arrays and ranges of bytes."""

import ctypes
import functools
import math
import operator
from collections.abc import Sequence
from typing import Any, Optional, Union

import numpy as np
from numpy.typing import DTypeLike, NDArray

from floe._errors import InvalidArgumentError

Array = NDArray[Any]
Shape = Union[int, Sequence[int]]


def get_address(array: Array) -> int:
    """Returns the address of a contiguous array."""
    try:
        return ctypes.addressof(ctypes.c_char.from_buffer(array.data))  # Cheaper than `array.ctypes`.
    except (TypeError, ValueError):  # Read-only, empty, in Fortran order, or of a type with no buffer format.
        return array.ctypes.data


@functools.lru_cache(maxsize=256)
def pack_dtype(dtype: "np.dtype[Any]") -> "np.dtype[Any]":
    """Returns `dtype` with its fields adjacent and in order. A view of some fields has gaps where the others are."""
    if dtype.subdtype is not None:
        return np.dtype((pack_dtype(dtype.base), dtype.shape))
    if dtype.names is None:
        return dtype
    return np.dtype([(name, pack_dtype(dtype[name])) for name in dtype.names])


def has_gaps(dtype: "np.dtype[Any]") -> bool:
    return dtype.names is not None and pack_dtype(dtype).itemsize != dtype.itemsize


def contains_dtype(outer: "np.dtype[Any]", inner: "np.dtype[Any]") -> bool:
    """Returns whether `inner` is the element type of `outer`, or of one of its fields at any depth."""
    return outer.base == inner or any(contains_dtype(outer.base[name], inner) for name in outer.base.names or ())


def check_dtype(dtype: DTypeLike) -> "np.dtype[Any]":
    element_type = np.dtype(dtype)
    if element_type.hasobject or element_type.itemsize == 0:
        raise InvalidArgumentError(f"dtype {element_type} cannot be shared: it holds Python objects or has no size")
    return element_type


def check_shape(shape: Shape) -> tuple[int, ...]:
    extents = tuple(map(operator.index, [shape] if isinstance(shape, (int, np.integer)) else shape))
    if any(extent < 1 for extent in extents):
        raise InvalidArgumentError(f"shape {extents} has an extent below 1")
    return extents


def count_bytes(shape: Shape, dtype: "np.dtype[Any]") -> int:
    return math.prod(check_shape(shape)) * dtype.itemsize


def resolve_shape(shape: Optional[Shape], dtype: "np.dtype[Any]", size: int) -> tuple[int, ...]:
    """Returns `shape`, or for None the one-dimensional shape of `size` bytes."""
    if shape is not None:
        return check_shape(shape)
    if size % dtype.itemsize != 0:
        raise InvalidArgumentError(f"{size} bytes are not a whole number of elements of dtype {dtype}")
    return (size // dtype.itemsize,)
