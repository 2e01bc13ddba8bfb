"""Regions of a Floe cluster's shared memory as NumPy arrays, and jobs written in Python.

with floe.connect() as client:
    field = client.open_array("field", (1000, 1000))
    field[0] = 1.0
"""

from floe._client import Client, connect
from floe._errors import (
    DisconnectedError,
    Error,
    InvalidArgumentError,
    NoSpaceError,
    NotFoundError,
    OutcomeUnknownError,
    RolledBackError,
    UnavailableError,
)
from floe._exchange import Exchange
from floe._layout import RegionInfo
from floe._restart import complete_save, get_restart_directory, should_save
from floe._snapshot import LAST_CUT, NOW, Snapshot, open_snapshot, open_snapshots, pin_cut, read_array, unpin_cut
from floe._task import Reduction, Step, Task

__all__ = [
    "LAST_CUT",
    "NOW",
    "Client",
    "DisconnectedError",
    "Error",
    "Exchange",
    "InvalidArgumentError",
    "NoSpaceError",
    "NotFoundError",
    "OutcomeUnknownError",
    "Reduction",
    "RegionInfo",
    "RolledBackError",
    "Snapshot",
    "Step",
    "Task",
    "UnavailableError",
    "complete_save",
    "connect",
    "get_restart_directory",
    "open_snapshot",
    "open_snapshots",
    "pin_cut",
    "read_array",
    "should_save",
    "unpin_cut",
]
