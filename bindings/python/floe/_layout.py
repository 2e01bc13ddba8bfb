"""The element type, shape and order that a region records."""

import ast
import ctypes
import hashlib
import os
from dataclasses import dataclass
from typing import Any, Literal, Optional

import numpy as np

from floe._errors import InvalidArgumentError
from floe._library import LayoutStruct

_MAX_ELEMENT_TYPE_SIZE = 255


@dataclass(frozen=True)
class RegionInfo:
    """A region of `size` bytes. `dtype` and `shape` are None unless it was created as an array."""

    name: str
    size: int
    dtype: Optional["np.dtype[Any]"] = None
    shape: Optional[tuple[int, ...]] = None
    order: Literal["C", "F"] = "C"


def encode_layout(dtype: "np.dtype[Any]", shape: tuple[int, ...], order: Literal["C", "F"]) -> LayoutStruct:
    """A structured `dtype` whose description exceeds the limit is recorded as a digest of that description."""
    if order not in ("C", "F", "c", "f"):  # NumPy accepts either case.
        raise InvalidArgumentError(f"order is {order!r}, expected 'C' or 'F'")
    element_type = str(np.dtype((np.void, dtype)) if dtype.names else dtype).encode()
    if len(element_type) > _MAX_ELEMENT_TYPE_SIZE:
        element_type = f"structured type {hashlib.sha256(element_type).hexdigest()[:32]}".encode()
    return LayoutStruct(element_type, (ctypes.c_uint64 * len(shape))(*shape), len(shape), order.upper() == "F")


def decode_region(name: bytes, size: int, layout: LayoutStruct) -> RegionInfo:
    try:
        text = layout.element_type.decode()
        dtype = np.dtype(ast.literal_eval(text) if text.startswith(("[", "{", "(")) else text)
    except (SyntaxError, TypeError, ValueError):  # Empty, a digest, or a C program's name of a type that NumPy lacks.
        return RegionInfo(os.fsdecode(name), size)
    shape = tuple(layout.shape[index] for index in range(layout.rank))
    return RegionInfo(os.fsdecode(name), size, dtype, shape, "F" if layout.is_column_major else "C")
