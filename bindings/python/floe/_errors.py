"""One exception for each floe_status."""


class Error(Exception):
    """The base of Floe's exceptions."""


class InvalidArgumentError(Error, ValueError):
    """An argument is invalid, or the call is not allowed in this state."""


class NotFoundError(Error, LookupError):
    """The region or the cut does not exist."""


class NoSpaceError(Error):
    """The region does not fit."""


class UnavailableError(Error):
    """The call was refused or timed out. A call within one page had no effect."""


class RolledBackError(Error):
    """A restore has ended the client's generation. Close the client and connect again."""


class DisconnectedError(Error, ConnectionError):
    """The node is gone. The outcome of a call in progress is unknown."""


class OutcomeUnknownError(Error):
    """The node did not answer a write by its timeout. The write may still take effect."""


ERROR_BY_STATUS: dict[int, type[Error]] = {
    1: InvalidArgumentError,
    2: NotFoundError,
    3: NoSpaceError,
    4: UnavailableError,
    5: RolledBackError,
    6: DisconnectedError,
    8: OutcomeUnknownError,
}
STOPPED_STATUS = 7  # FLOE_STOPPED is no error.
