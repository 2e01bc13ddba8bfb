"""Steps and collectives."""

import contextlib
import ctypes
import enum
import sys
from collections.abc import Callable
from typing import Optional, Union, overload

import numpy as np
from numpy.typing import NDArray

from floe._arrays import Array, get_address
from floe._errors import InvalidArgumentError
from floe._exchange import Exchange, Transfers
from floe._library import TaskStruct, check_status, library
from floe._library_files import get_file_flusher


class Step(enum.IntEnum):
    """What a step function returns. To fail the job, it raises an exception."""

    NEXT = 0
    DONE = 1
    YIELD = 2


class Reduction(enum.IntEnum):
    SUM = 0
    MIN = 1
    MAX = 2


def flush_streams() -> None:
    """The node collects a task's output when it reaches a barrier, and libfloe flushes only the buffers of C."""
    sys.stdout.flush()
    sys.stderr.flush()
    for original, current in [(sys.__stdout__, sys.stdout), (sys.__stderr__, sys.stderr)]:
        if original is not None and original is not current:
            with contextlib.suppress(ValueError, OSError, AttributeError):  # It is closed, detached or no file.
                original.flush()


class Task:
    """One step of one task. Its methods raise InvalidArgumentError once the step function has returned."""

    __slots__ = ("index", "count", "step_index", "_address")

    def __init__(self, address: int) -> None:
        task = TaskStruct.from_address(address)
        self.index: int = task.task_index
        self.count: int = task.task_count
        self.step_index: int = task.step_index
        self._address: Optional[ctypes.c_void_p] = ctypes.c_void_p(address)

    def _get_address(self) -> ctypes.c_void_p:
        if self._address is None:
            raise InvalidArgumentError(f"step {self.step_index} of task {self.index} has ended")
        return self._address

    def should_yield(self) -> bool:
        """Returns whether a cut or a detach waits for this task."""
        return bool(library.floe_should_yield(self._get_address()))

    def barrier(self) -> None:
        flush_streams()
        check_status(library.floe_barrier(self._get_address()))

    def neighbor_barrier(self) -> None:
        """Returns once each neighbour has made the same call."""
        flush_streams()
        check_status(library.floe_neighbor_barrier(self._get_address()))

    def exchange(self, sends: Union[Transfers, Exchange] = (), receives: Transfers = ()) -> None:
        """Copies between tasks, as floe_exchange does. Each argument has pairs of a task's index and an array of any
        strides, whose elements count in C order. An Exchange stands for both arguments, and is faster."""
        if not isinstance(sends, Exchange):
            sends = Exchange(sends, receives)
        elif receives:
            raise InvalidArgumentError("an Exchange has its own receives")
        for view, packed in sends._staged_sends:
            packed[...] = view
        check_status(library.floe_exchange(self._get_address(), *sends._arguments))
        for view, packed in sends._staged_receives:
            view[...] = packed

    @overload
    def allreduce(self, values: float, reduction: Reduction = Reduction.SUM) -> float:
        ...

    @overload
    def allreduce(self, values: Array, reduction: Reduction = Reduction.SUM) -> NDArray[np.float64]:
        ...

    def allreduce(
        self, values: Union[float, Array], reduction: Reduction = Reduction.SUM
    ) -> Union[float, NDArray[np.float64]]:
        """Returns the elementwise reduction of `values` over all tasks, in float64. `values` is not changed."""
        flush_streams()
        if isinstance(values, (float, int, np.integer, np.floating)):
            scalar = ctypes.c_double(values)
            check_status(library.floe_allreduce(self._get_address(), ctypes.byref(scalar), 1, reduction))
            return scalar.value
        result = np.asarray(values).astype(np.float64, order="C", casting="same_kind")
        check_status(library.floe_allreduce(self._get_address(), get_address(result), result.size, reduction))
        return result


class StepRunner:
    """Adapts a step function and a cut callback to C functions, across which no exception can pass."""

    def __init__(self, step: Callable[[Task], Step]) -> None:
        self._step = step
        # The node recognizes a repeated header only before the first step.
        flush_streams()
        get_file_flusher().flush_plain_files()
        self.result: Optional[Step] = None
        self.exception: Optional[BaseException] = None

    def run_cut_callback(self, callback: Callable[[Task], object], task_address: int, _user_data: None) -> None:
        task = Task(task_address)
        task._address = None  # The callback is outside every step.
        try:
            callback(task)
        except BaseException as exception:
            self.exception = exception
            library.floe_fail_cut_callback(ctypes.c_void_p(task_address))

    def run_step(self, task_address: int, result_address: int) -> None:
        """The step fails unless its result is stored: a signal handler can also raise outside the `try` block."""
        if self.exception is not None:
            return
        task = Task(task_address)
        try:
            self.result = self._step(task)
            if not isinstance(self.result, Step):
                raise TypeError(f"the step function returned {self.result!r}, not a floe.Step")
            flush_streams()
            get_file_flusher().flush_plain_files()
        except BaseException as exception:
            self.exception = exception
            return
        finally:
            task._address = None
        ctypes.c_int.from_address(result_address).value = self.result
