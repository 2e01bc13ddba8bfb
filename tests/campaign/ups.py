"""The UPS of the cluster under test."""

import contextlib

from harness.ups import MockUpsd

MAINS_VARIABLES = {"ups.status": "OL", "battery.charge": "100", "battery.runtime": "600"}


class Ups(MockUpsd):
    def __init__(self) -> None:
        super().__init__(dict(MAINS_VARIABLES))

    def finish_request(self, request: object, client_address: object) -> None:
        with contextlib.suppress(ConnectionError):  # The campaign kills the nodes that poll.
            super().finish_request(request, client_address)

    def begin_outage(self, runtime_seconds: float) -> None:
        self.variables.update({"ups.status": "OB DISCHRG", "battery.runtime": str(round(runtime_seconds))})

    def end_outage(self) -> None:
        self.variables.update(MAINS_VARIABLES)
