"""The record of a run: the operations of the recorders and the events of the operator, on one monotonic clock."""

import dataclasses
import enum
import json
from pathlib import Path
from typing import Any, Optional

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

SLOT_COUNT = 4
WORDS_PER_PAGE = 512
EVENT_FILE_NAME = "events.jsonl"
SECOND = 10**9
# The times of a loaded history are nanoseconds between 0 and INFINITY, both exclusive.
INFINITY = 2**47 - 1

# The layout of Operation in operation_log.h. For large selections, `compress` and `take` are much faster than indexing.
FIELDS = [
    ("start", "<i8"),
    ("end", "<i8"),
    ("written", "<i8"),
    ("observed", "<i8"),
    ("generation", "<i8"),
    ("key", "<u4"),
    ("timeout_ms", "<i4"),
    ("node", "<u2"),
    ("kind", "u1"),
    ("status", "u1"),
]
OPERATION = np.dtype([*FIELDS, ("padding", "V12")])


class Kind(enum.IntEnum):
    READ = 0
    WRITE = 1
    LOAD = 2
    STORE = 3
    EXCHANGE = 4
    CHECKPOINT = 5


class Status(enum.IntEnum):
    OK = 0
    INVALID_ARGUMENT = 1
    NOT_FOUND = 2
    NO_SPACE = 3
    UNAVAILABLE = 4
    ROLLED_BACK = 5
    DISCONNECTED = 6
    OUTCOME_UNKNOWN = 8
    PENDING = 100
    BUS_ERROR = 101
    TORN_BLOCK = 102


@dataclasses.dataclass(frozen=True)
class Violation:
    rule: str
    evidence: str

    def __str__(self) -> str:
        return f"{self.rule}: {self.evidence}"


class ViolationError(AssertionError):
    """A violation that a scenario observes directly. It ends the campaign."""

    def __init__(self, rule: str, evidence: str) -> None:
        self.violation = Violation(rule, evidence)
        super().__init__(str(self.violation))


@dataclasses.dataclass
class Event:
    """An action of the operator. `kind` is begin, checkpoint, freeze, thaw, restore, export, detach, join or pause."""

    kind: str
    start: int
    end: int
    result: Optional[str] = None  # Of a cut: completed, failed or unknown.
    cut: Optional[int] = None  # None for an export of the live region.
    is_cut_requested: bool = False  # Of a restore with --cut, which may use an older cut than the last.
    generation: Optional[int] = None  # Of begin, and of a restore that succeeded.
    deadline: Optional[int] = None  # Nanoseconds from `start`.
    nodes: list[int] = dataclasses.field(default_factory=list)  # Detached, joined or paused.
    tags: list[int] = dataclasses.field(default_factory=list)  # Of an export, by key.
    torn_pages: list[int] = dataclasses.field(default_factory=list)  # Of an export.
    key_count: int = 0  # Of begin.

    def __str__(self) -> str:
        details = "".join(
            f" {name}={value}"
            for name in ("result", "cut", "generation", "nodes")
            if (value := getattr(self, name)) not in (None, [])
        )
        return f"[{self.kind}{details} at {format_time(self.start)}..{format_time(self.end)}]"


@dataclasses.dataclass
class History:
    """`events` begins with a begin event, at which every register is zero."""

    operations: Array
    events: list[Event]

    def list_events(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]

    def find_next_start(self, time: int, *kinds: str) -> int:
        """Returns the earliest start of the events of `kinds` that end after `time`, or INFINITY."""
        return min((event.start for event in self.list_events(*kinds) if event.end > time), default=INFINITY)


def is_write(operations: Array) -> Array:
    return np.isin(operations["kind"], (Kind.WRITE, Kind.STORE, Kind.EXCHANGE))


def is_successful(operations: Array) -> Array:
    return np.asarray(operations["status"] == Status.OK)


def is_observation(operations: Array) -> Array:
    return np.isin(operations["kind"], (Kind.READ, Kind.LOAD, Kind.EXCHANGE)) & is_successful(operations)


def find_indexes(sorted_values: Array, values: Array) -> Array:
    """Returns the index in `sorted_values` of each of `values`, or -1 where it is absent."""
    if len(sorted_values) == 0:
        return np.full(len(values), -1)
    indexes = np.minimum(np.searchsorted(sorted_values, values), len(sorted_values) - 1)
    return np.where(sorted_values[indexes] == values, indexes, -1)


def format_time(time: int) -> str:
    return "infinity" if time >= INFINITY - 1 else f"{time / SECOND:.6f}"


def format_key(key: int) -> str:
    return f"page {key // SLOT_COUNT} slot {key % SLOT_COUNT}"


def format_operation(operation: Any) -> str:
    kind = Kind(operation["kind"])
    written = f" wrote {operation['written']:#x}" if operation["written"] else ""
    observed = f" saw {operation['observed']:#x}" if kind not in (Kind.WRITE, Kind.STORE) else ""
    return (
        f"[{kind.name} {format_key(operation['key'])}{written}{observed} {Status(operation['status']).name}"
        f" on node {operation['node']} in generation {operation['generation']}"
        f" at {format_time(operation['start'])}..{format_time(operation['end'])}]"
    )


def report_operations(rule: str, operations: Array, context: str = "") -> list[Violation]:
    """Returns one violation that shows the earliest of `operations`, or none if there are none."""
    if len(operations) == 0:
        return []
    earliest = format_operation(operations[operations["start"].argmin()])
    return [Violation(rule, f"{earliest} {context} ({len(operations)} in all)")]


def load_history(directory: Path) -> History:
    """Loads what a Recording wrote to `directory`. Times become relative to the begin event."""
    events = [Event(**json.loads(line)) for line in (directory / EVENT_FILE_NAME).read_text().splitlines()]
    logs = [np.fromfile(path, OPERATION) for path in sorted(directory.glob("*.operations"))]
    operations = np.concatenate([np.empty(0, OPERATION), *logs])
    origin = events[0].start - 1
    operations["start"] -= origin
    operations["end"] = np.where(operations["status"] == Status.PENDING, INFINITY, operations["end"] - origin)
    for event in events:
        event.start -= origin
        event.end -= origin
    return History(operations, events)
