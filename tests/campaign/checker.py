"""Holds a history against every promise that a client or the operator can observe."""

import numpy as np

from campaign.generations import GenerationChecker
from campaign.history import (
    SECOND,
    History,
    Kind,
    Status,
    Violation,
    find_indexes,
    is_observation,
    is_successful,
    is_write,
    report_operations,
)

# A command may report 0.5 s after its deadline. The other 0.5 s covers the start and the exit of its process.
DEADLINE_TOLERANCE = SECOND
# No bound is documented for a call's timeout, so only a call that has clearly ignored it is reported.
TIMEOUT_TOLERANCE = 2 * SECOND


def check_statuses(history: History) -> list[Violation]:
    operations, statuses = history.operations, history.operations["status"]
    is_unexpected = np.isin(statuses, (Status.INVALID_ARGUMENT, Status.NOT_FOUND, Status.NO_SPACE))
    return [
        *report_operations("unexpected-status", operations[is_unexpected]),
        *report_operations("torn-page", operations[statuses == Status.TORN_BLOCK]),
        *(Violation("torn-page", f"{event}: pages {event.torn_pages}") for event in history.events if event.torn_pages),
    ]


def check_provenance(history: History) -> list[Violation]:
    """Every nonzero tag that a read saw is from a write to that register that was not refused."""
    writes = history.operations.compress(is_write(history.operations))
    writes = writes.take(np.argsort(writes["written"]))
    reads = history.operations.compress(is_observation(history.operations) & (history.operations["observed"] != 0))
    indexes = find_indexes(np.ascontiguousarray(writes["written"]), reads["observed"])
    violations = report_operations("unwritten-value", reads[indexes < 0])
    reads, indexes = reads.compress(indexes >= 0), indexes[indexes >= 0]
    is_refused = writes["status"][indexes] == Status.UNAVAILABLE
    return [
        *violations,
        *report_operations("unwritten-value", reads[writes["key"][indexes] != reads["key"]], "from another register"),
        *report_operations("refused-write-visible", reads[is_refused], "from a write that returned FLOE_UNAVAILABLE"),
    ]


def check_freezes(history: History) -> list[Violation]:
    writes = history.operations.compress(is_write(history.operations) & is_successful(history.operations))
    violations = []
    for freeze in history.list_events("freeze"):
        if freeze.result == "completed":
            thaw_time = history.find_next_start(freeze.start, "thaw", "restore")
            frozen_writes = writes[(writes["start"] > freeze.end) & (writes["end"] < thaw_time)]
            violations += report_operations("write-while-frozen", frozen_writes, f"after {freeze}")
    return violations


def check_detaches(history: History) -> list[Violation]:
    """A detached node serves no client until it joins again."""
    violations = []
    for detach in history.list_events("detach"):
        operations = history.operations[np.isin(history.operations["node"], detach.nodes)]
        operations = operations.compress(is_successful(operations) & (operations["start"] > detach.end))
        for node in detach.nodes:
            joins = [join for join in history.list_events("join") if node in join.nodes]
            join_time = History(operations, joins).find_next_start(detach.end, "join")
            served = operations[(operations["node"] == node) & (operations["end"] < join_time)]
            violations += report_operations("detached-node-serves", served, f"after {detach}")
    return violations


def check_deadlines(history: History) -> list[Violation]:
    return [
        Violation("missed-deadline", f"{event} had a deadline of {event.deadline / SECOND:g} s")
        for event in history.events
        if event.deadline is not None and event.end - event.start > event.deadline + DEADLINE_TOLERANCE
    ]


def check_timeouts(history: History) -> list[Violation]:
    """floe_read and floe_write return after their timeout, unless their node or their own process was paused."""
    operations = history.operations
    limits = operations["timeout_ms"].astype(np.int64) * (SECOND // 1000) + TIMEOUT_TOLERANCE
    has_returned = np.isin(operations["kind"], (Kind.READ, Kind.WRITE)) & (operations["status"] != Status.PENDING)
    late = operations[has_returned & (operations["end"] - operations["start"] > limits)]
    for pause in history.list_events("pause"):
        late = late[~(np.isin(late["node"], pause.nodes) & (late["start"] < pause.end) & (late["end"] > pause.start))]
    return report_operations("ignored-timeout", late)


def check_history(history: History) -> list[Violation]:
    """Returns the violations of `history`: for each rule, at least the first."""
    checks = (check_statuses, check_provenance, check_freezes, check_detaches, check_deadlines, check_timeouts)
    violations = [violation for check in checks for violation in check(history)]
    return violations + GenerationChecker(history).find_violations()
