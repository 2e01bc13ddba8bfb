"""The restart files of a rank of `floe mpirun`."""

import os
from pathlib import Path
from typing import Optional

from floe._library import check_status, check_unsigned, library
from floe._library_files import get_file_flusher
from floe._task import flush_streams


def get_restart_directory() -> Optional[Path]:
    """Returns this rank's directory, or None outside `floe mpirun`."""
    path = os.environ.get("FLOE_RESTART_DIRECTORY")
    return Path(path) if path else None


def should_save(step_index: int) -> bool:
    """Returns the same answer on every rank. True empties the rank's directory, and `complete_save` must follow."""
    flush_streams()
    return bool(library.floe_should_save(check_unsigned(step_index, "step_index")))


def complete_save(is_valid: bool = True) -> None:
    """Gives the files of the rank's directory to Floe. The process may end in this call.

    Raises InvalidArgumentError or NoSpaceError on every rank if the save does not count. The program may then run on.
    """
    is_flushed = False
    try:
        flush_streams()
        get_file_flusher().flush_plain_files()
        is_flushed = True
    finally:
        status = library.floe_complete_save(bool(is_valid) and is_flushed)  # The other ranks wait for this one.
    check_status(status)
