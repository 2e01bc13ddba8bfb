"""The client: regions as arrays, copies with a timeout, checkpoints and the steps of a job."""

import ctypes
import functools
import gc
import math
from collections.abc import Callable, Iterable
from typing import Literal, Optional

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from floe._arrays import (
    Array,
    Shape,
    check_dtype,
    check_shape,
    contains_dtype,
    count_bytes,
    get_address,
    has_gaps,
    pack_dtype,
    resolve_shape,
)
from floe._errors import STOPPED_STATUS, Error, InvalidArgumentError
from floe._layout import RegionInfo, decode_region, encode_layout
from floe._library import (
    CutCallback,
    LayoutStruct,
    RegionStruct,
    RegionVisitor,
    SocketPath,
    StepProcedure,
    check_unsigned,
    encode_socket_path,
    encode_text,
    library,
)
from floe._mapping import Mapping, RegionMemory, acquire_mapping
from floe._task import Step, StepRunner, Task

_MAX_TIMEOUT_SECONDS = (2**31 - 1) // 1000


def _convert_timeout(timeout: Optional[float]) -> int:
    return -1 if timeout is None or timeout > _MAX_TIMEOUT_SECONDS else max(math.ceil(timeout * 1000), 0)


def _check_contiguous(shared: Array) -> None:
    if not shared.flags.forc:
        raise InvalidArgumentError(f"the shared array, of shape {shared.shape}, is not contiguous")


def _check_writable(shared: Array) -> None:
    if not shared.flags.writeable:
        raise InvalidArgumentError("the shared array is read-only")
    if has_gaps(shared.dtype):  # They are padding only in the type with which the region was opened.
        owner: object = shared
        while isinstance(owner, (np.ndarray, np.void)):
            owner = owner.base
        if not isinstance(owner, RegionMemory) or not contains_dtype(owner.dtype, shared.dtype):
            raise InvalidArgumentError(
                f"the shared array is not contiguous: its dtype {shared.dtype} has gaps, and is not that of open_array"
            )


def _get_order(shared: Array) -> Literal["C", "F"]:
    _check_contiguous(shared)
    return "C" if shared.flags.c_contiguous else "F"


class Client:
    """The process's one client, usable from any thread. `connect` creates it; `close` or `with` ends it."""

    _mapping: Optional[Mapping] = None
    _cut_callback: Optional[Callable[[Task], object]] = None

    def __init__(self, socket_path: SocketPath = None) -> None:
        self._mapping = acquire_mapping(encode_socket_path(socket_path))

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __del__(self) -> None:
        self.close()

    def close(self) -> None:
        """Disconnects once no array of a region is left. Until then those arrays stay valid."""
        mapping, self._mapping = self._mapping, None
        if mapping is not None:
            mapping.has_client = False

    def _get_mapping(self) -> Mapping:
        if self._mapping is None:
            raise InvalidArgumentError("the client is closed")
        return self._mapping

    @property
    def generation(self) -> int:
        return int(library.floe_get_generation(self._get_mapping().handle))

    def list_regions(self) -> dict[str, RegionInfo]:
        """Returns the cluster's regions by name."""
        mapping = self._get_mapping()
        regions: list[RegionInfo] = []

        def add_region(name: bytes, size: int, layout_address: int, user_data: None) -> None:
            regions.append(decode_region(name, size, LayoutStruct.from_address(layout_address)))

        # A signal handler can raise at the entry of `add_region`. This wrapper counts the calls, and runs no bytecode.
        visit = functools.lru_cache(maxsize=0)(add_region)
        mapping.check_status(library.floe_list_regions(mapping.handle, RegionVisitor(visit), None))
        if len(regions) != visit.cache_info().misses:
            raise Error("list_regions was interrupted by an exception, which ctypes has printed to stderr")
        return {region.name: region for region in regions}

    def open_array(
        self,
        name: str,
        shape: Optional[Shape] = None,
        dtype: DTypeLike = None,
        order: Literal["C", "F"] = "C",
        read_only: bool = False,
    ) -> Array:
        """Returns region `name` as an array, with no copy.

        With a `shape`, creates the region, filled with zeros, if it is absent, and records `shape`, `dtype` (by
        default float64) and `order`. Arguments that conflict with the record raise InvalidArgumentError. With `name`
        alone, opens the region as recorded. With `dtype` alone, or with no record, opens it as one dimension.
        With `read_only`, which takes no `shape`, the array cannot be changed.
        """
        mapping = self._get_mapping()
        if read_only and shape is not None:
            raise InvalidArgumentError(f"read_only opens an existing region as recorded, so it takes no shape {shape}")
        if shape is None and dtype is None and (recorded := self.list_regions().get(name)):
            elements = self.open_array(name, dtype=np.dtype(recorded.dtype), read_only=read_only)
            return elements if recorded.shape is None else elements.reshape(recorded.shape, order=recorded.order)
        element_type = check_dtype(dtype)
        size = 0 if shape is None else check_unsigned(count_bytes(shape, element_type), "size")
        region = RegionStruct()
        layout = ctypes.byref(encode_layout(element_type, (0,) if shape is None else check_shape(shape), order))
        mapping.check_status(
            library.floe_open_read_only_region(mapping.handle, encode_text(name), layout, ctypes.byref(region))
            if read_only
            else library.floe_open_array_region(mapping.handle, encode_text(name), size, layout, ctypes.byref(region))
        )
        extents = resolve_shape(shape, element_type, region.size)
        memory = RegionMemory(mapping, name, region, read_only, element_type)
        return np.asarray(memory).view(element_type).reshape(extents, order=order)

    def delete_region(self, name: str) -> None:
        """Refuses while this process has an array of the region, since an access to it would raise SIGBUS."""
        mapping = self._get_mapping()
        if mapping.has_arrays(name):
            gc.collect()
            if mapping.has_arrays(name):
                raise InvalidArgumentError(f"this process still has an array of region {name!r}: delete it first")
        mapping.check_status(library.floe_delete_region(mapping.handle, encode_text(name)))

    def read(self, shared: Array, timeout: Optional[float] = None, out: Optional[Array] = None) -> Array:
        """Returns a copy of a contiguous part of a region. Raises where indexing would stall or get SIGBUS.

        The copy goes to `out` if that is given, which saves the page faults of a new array.
        """
        mapping = self._get_mapping()
        order = _get_order(shared)
        copy = np.empty(shared.shape, shared.dtype, order) if out is None else out
        if copy.shape != shared.shape or copy.dtype != shared.dtype or not (copy.flags[order] and copy.flags.writeable):
            raise InvalidArgumentError(f"out must be writable, of shape {shared.shape}, {shared.dtype}, order {order}")
        if out is not None and has_gaps(out.dtype):
            out[...] = self.read(shared, timeout).astype(pack_dtype(out.dtype))
            return out
        mapping.check_status(
            library.floe_read(
                mapping.handle, get_address(shared), get_address(copy), copy.nbytes, _convert_timeout(timeout)
            )
        )
        return copy

    def write(self, shared: Array, values: ArrayLike, timeout: Optional[float] = None) -> None:
        """Does `shared[...] = values` for a contiguous part of a region, atomically per page. Raises as `read` does."""
        mapping = self._get_mapping()
        order = _get_order(shared)
        _check_writable(shared)
        source = np.asarray(values, shared.dtype, order)
        if source.shape != shared.shape:
            source = np.array(np.broadcast_to(source, shared.shape), order=order)
        mapping.check_status(
            library.floe_write(
                mapping.handle, get_address(shared), get_address(source), source.nbytes, _convert_timeout(timeout)
            )
        )

    def discard(self, shared: Array) -> None:
        """Writes zeros to a contiguous part of a region, of whole 4 KiB pages, which then need no flush."""
        mapping = self._get_mapping()
        _check_contiguous(shared)
        _check_writable(shared)
        mapping.check_status(library.floe_discard(mapping.handle, get_address(shared), shared.nbytes))

    def checkpoint(self) -> int:
        """Returns the id of a durable cut that holds every earlier write. Not for the tasks of a job."""
        mapping = self._get_mapping()
        cut_id = ctypes.c_uint64()
        mapping.check_status(library.floe_checkpoint(mapping.handle, ctypes.byref(cut_id)))
        return cut_id.value

    def get_task_identity(self) -> tuple[int, int]:
        """Returns the index of this process's task, and the task count."""
        mapping = self._get_mapping()
        index, count = ctypes.c_uint32(), ctypes.c_uint32()
        mapping.check_status(library.floe_get_task_identity(mapping.handle, ctypes.byref(index), ctypes.byref(count)))
        return index.value, count.value

    def set_neighbors(self, task_indexes: Iterable[int]) -> None:
        """Before `run_task`: makes this task wait between steps only for these tasks, and for those that name it."""
        mapping = self._get_mapping()
        indexes = [check_unsigned(index, "task index", bit_count=32) for index in task_indexes]
        array = (ctypes.c_uint32 * len(indexes))(*indexes)
        mapping.check_status(library.floe_set_neighbors(mapping.handle, array, len(indexes)))

    def set_cut_callback(self, callback: Callable[[Task], object]) -> None:
        """Before `run_task`: `callback` runs when the job stops between steps for a cut or a move. It may only discard.

        An exception from it fails this process's next step, and `run_task` raises it again.
        """
        self.get_task_identity()  # Raises unless this process is a task.
        self._cut_callback = callback

    def run_task(self, step: Callable[[Task], Step]) -> bool:
        """In a program started by `floe run`, calls `step` for each step of this task.

        Returns True if the task is done, and False if it has moved or is paused. An exception from `step` fails the
        job and is raised again here.
        """
        mapping = self._get_mapping()
        runner = StepRunner(step)
        if self._cut_callback is not None:
            on_cut = CutCallback(functools.partial(runner.run_cut_callback, self._cut_callback))
            mapping.check_status(library.floe_set_cut_callback(mapping.handle, on_cut, None))
        status = library.floe_run_task(mapping.handle, library.floe_call_step_procedure, StepProcedure(runner.run_step))
        if runner.exception is not None:
            raise runner.exception
        if status == STOPPED_STATUS:
            return False
        mapping.check_status(status)
        return True


def connect(socket_path: SocketPath = None) -> Client:
    """Connects to the node at `socket_path`, by default $FLOE_SOCKET, and maps the space."""
    return Client(socket_path)
