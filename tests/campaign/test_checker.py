"""Plants each kind of violation in a small history, and compares the register check with an exhaustive search."""

import itertools
import random

import numpy as np
import pytest

from campaign import check_history
from campaign.history import INFINITY, OPERATION, SECOND, Event, History, Kind, Status
from campaign.registers import Registers

KEY_COUNT = 2


def make_operation(kind, start, end, written=0, observed=0, key=0, generation=1, node=0, status=Status.OK):
    return (start, end, written, observed, generation, key, 0, node, kind, status, b"")


def make_write(tag, start, end, **fields):
    return make_operation(Kind.WRITE, start, end, written=tag, **fields)


def make_read(tag, start, end, **fields):
    return make_operation(Kind.READ, start, end, observed=tag, **fields)


def make_exchange(old_tag, new_tag, start, end):
    return make_operation(Kind.EXCHANGE, start, end, written=new_tag, observed=old_tag)


def make_restored_reads(*tags, generation=2):
    start = 100 * generation
    return [make_read(tag, start, start + 1, key=key, generation=generation) for key, tag in enumerate(tags)]


def list_broken_rules(items):
    events = [Event("begin", 1, 2, generation=1, key_count=KEY_COUNT)] + [i for i in items if isinstance(i, Event)]
    operations = np.array([item for item in items if not isinstance(item, Event)], OPERATION)
    return {violation.rule for violation in check_history(History(operations, events))}


# Tags 1 and 2 precede the cut, 3 and then 4 are inside its interval, and 5 follows it. Odd tags are on key 0.
CUT = [
    make_write(1, 10, 11),
    make_write(2, 12, 13, key=1),
    Event("checkpoint", 20, 30, "completed", cut=7),
    make_write(3, 22, 23),
    make_write(4, 25, 26, key=1, node=1),
    make_write(5, 40, 41),
]
RESTORE = Event("restore", 110, 120, cut=7, generation=2)
SECOND_RESTORE = Event("restore", 210, 220, cut=7, generation=3)
FREEZE = Event("freeze", 20, 30, "completed", cut=1)
DETACH = Event("detach", 20, 30, nodes=[0])

VALID_HISTORIES = {
    "concurrent writes": [make_write(1, 10, 20), make_write(2, 11, 19), make_read(2, 12, 13), make_read(1, 30, 31)],
    "late effect of an unknown write": [
        make_write(1, 10, 11, status=Status.DISCONNECTED),
        make_read(0, 20, 21),
        make_read(1, 30, 31),
    ],
    "cut at its start": [*CUT, RESTORE, *make_restored_reads(1, 2)],
    "cut between two writes": [*CUT, RESTORE, *make_restored_reads(3, 2)],
    "cut at its end": [*CUT, RESTORE, *make_restored_reads(3, 4)],
    "automatic rollback without loss": [*CUT, *make_restored_reads(5, 4)],
    "restore of a requested older cut": [
        *CUT,
        Event("freeze", 50, 60, "completed", cut=8),
        Event("restore", 110, 120, cut=7, is_cut_requested=True, generation=2),
        *make_restored_reads(1, 2),
    ],
    "export of the live region": [*CUT, Event("export", 24, 27, tags=[3, 2])],
    "write after a thaw": [FREEZE, Event("thaw", 40, 50), make_write(1, 31, 45)],
    "node joins again": [DETACH, Event("join", 40, 50, nodes=[0]), make_read(0, 45, 46)],
    "timeout on a paused node": [make_read(0, 10, 9 * SECOND), Event("pause", 20, 8 * SECOND, nodes=[0])],
}

PLANTED_VIOLATIONS = [
    ("stale-read", [make_write(1, 10, 11), make_write(2, 12, 13), make_read(1, 14, 15)]),
    ("stale-read", [make_write(1, 10, 11), make_read(0, 14, 15)]),
    ("stale-read", [make_write(1, 10, 50), make_read(1, 11, 12), make_read(0, 13, 14)]),
    ("stale-read", [make_write(1, 10, 11), make_write(2, 12, 13), make_exchange(1, 3, 14, 15)]),
    ("linearizability", [make_read(1, 10, 11), make_write(1, 12, 13)]),
    ("linearizability", [make_exchange(0, 1, 10, 11), make_read(0, 12, 13)]),
    ("linearizability", [make_exchange(2, 1, 10, 20), make_exchange(1, 2, 10, 20)]),
    ("lost-update", [make_exchange(0, 1, 10, 20), make_exchange(0, 2, 10, 20)]),
    ("torn-page", [make_read(0, 10, 11, status=Status.TORN_BLOCK)]),
    ("torn-page", [Event("export", 10, 11, cut=1, tags=[0, 0], torn_pages=[0])]),
    ("unexpected-status", [make_read(0, 10, 11, status=Status.INVALID_ARGUMENT)]),
    ("unwritten-value", [make_read(9, 10, 11)]),
    ("unwritten-value", [make_write(1, 10, 11), make_read(1, 12, 13, key=1)]),
    ("refused-write-visible", [make_write(1, 10, 11, status=Status.UNAVAILABLE), make_read(1, 12, 13)]),
    ("inexact-cut", [*CUT, RESTORE, *make_restored_reads(0, 2)]),  # Lacks an earlier write.
    ("inexact-cut", [*CUT, RESTORE, *make_restored_reads(5, 4)]),  # Holds a later write.
    ("inexact-cut", [*CUT, RESTORE, *make_restored_reads(1, 4)]),  # Causally consistent, but not one instant.
    ("inexact-cut", [*CUT, Event("export", 50, 60, cut=7, tags=[1, 4])]),
    ("inexact-cut", [FREEZE, make_write(1, 28, 29), Event("export", 50, 60, cut=1, tags=[0, 0])]),
    ("inexact-cut", [*CUT, Event("export", 50, 60, tags=[3, 4])]),  # The live region has tag 5.
    (
        "inexact-cut",  # The last cut instead of the requested one.
        [
            *CUT,
            Event("checkpoint", 50, 60, "completed", cut=8),
            Event("restore", 110, 120, cut=7, is_cut_requested=True, generation=2),
            *make_restored_reads(5, 4),
        ],
    ),
    ("mixed-state", [*CUT, RESTORE, *make_restored_reads(1, 2), *make_restored_reads(3, 2)]),
    (
        "mixed-state",
        [*CUT, RESTORE, *make_restored_reads(1, 2), SECOND_RESTORE, *make_restored_reads(3, 2, generation=3)],
    ),
    ("silent-loss", [*CUT, *make_restored_reads(3, 4)]),
    ("old-cut-restored", [*CUT, Event("freeze", 50, 60, "completed", cut=8), RESTORE]),
    ("old-cut-restored", [*CUT, make_operation(Kind.CHECKPOINT, 50, 60, observed=8), RESTORE]),
    (
        "abandoned-cut-restored",
        [
            *CUT,
            Event("freeze", 50, 60, "completed", cut=8),
            Event("restore", 110, 120, cut=7, is_cut_requested=True, generation=2),
            Event("restore", 210, 220, cut=8, generation=3),
        ],
    ),
    (
        "old-cut-restored",
        [
            Event("restore", 110, 120, cut=7, is_cut_requested=True, generation=2),
            Event("restore", 210, 220, cut=6, generation=3),
        ],
    ),
    ("failed-cut-restored", [Event("freeze", 50, 60, "failed", cut=7), RESTORE]),
    ("cut-outcome", [FREEZE, Event("freeze", 21, 29, "failed", cut=1)]),
    ("cut-order", [*CUT, Event("checkpoint", 50, 60, "completed", cut=6)]),
    ("generation-order", [Event("restore", 10, 20, cut=1, generation=1)]),
    ("unfenced-client", [make_write(1, 10, 11, generation=2), make_read(0, 12, 13)]),
    ("unfenced-client", [*CUT, RESTORE, make_write(6, 130, 131)]),
    ("write-while-frozen", [FREEZE, make_write(1, 31, 32), Event("thaw", 40, 50)]),
    ("detached-node-serves", [DETACH, make_read(0, 31, 32)]),
    ("missed-deadline", [Event("freeze", 10, 3 * SECOND, "failed", deadline=SECOND)]),
    ("missed-deadline", [Event("detach", 10, 3 * SECOND, deadline=SECOND)]),
    ("ignored-timeout", [make_read(0, 10, 9 * SECOND)]),
]


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_accepts_valid_history(name):
    assert list_broken_rules(VALID_HISTORIES[name]) == set()


@pytest.mark.parametrize("rule, items", PLANTED_VIOLATIONS)
def test_reports_planted_violation(rule, items):
    assert rule in list_broken_rules(items)


def search_linearization(operations, tag=0):
    """Tries every order of the operations on one register. A write with an unknown outcome can always come last."""
    return not operations or any(
        search_linearization(operations[:index] + operations[index + 1:], written or tag)
        for index, (start, _, written, observed, *_, kind, _, _) in enumerate(operations)
        if all(other[1] >= start for other in operations) and (kind == Kind.WRITE or observed == tag)
    )


def draw_operations(generator, key):
    """Returns random operations on one register, and the tags that it can hold."""
    kinds = generator.choices((Kind.READ, Kind.WRITE, Kind.EXCHANGE), k=generator.randint(1, 5))
    written_tags = [0 if kind == Kind.READ else 10 * key + index + 1 for index, kind in enumerate(kinds)]
    operations = []
    for index, (kind, written) in enumerate(zip(kinds, written_tags)):
        start = 2 * generator.randint(1 + index, 6 + index)
        end, status = start + 2 * generator.randint(1, 4), Status.OK
        if kind == Kind.WRITE and generator.random() < 0.2:
            end, status = INFINITY, Status.PENDING
        observed = generator.choice([0] + [tag for tag in written_tags if tag not in (0, written)])
        operations.append(make_operation(kind, start, end, written, observed, key, status=status))
    return operations, [0] + [tag for tag in written_tags if tag]


def test_agrees_with_exhaustive_search():
    generator, outcomes = random.Random(1), set()
    for _ in range(5000):
        operations_by_key, tags_by_key = zip(*(draw_operations(generator, key) for key in range(KEY_COUNT)))
        registers = Registers(np.array(list(itertools.chain(*operations_by_key)), OPERATION), KEY_COUNT)
        is_linearizable = all(search_linearization(operations) for operations in operations_by_key)
        assert (registers.check_linearizability() == []) == is_linearizable, operations_by_key
        for _ in range(5 if is_linearizable else 0):
            state, earliest = [generator.choice(tags) for tags in tags_by_key], generator.randint(1, 25)
            latest = earliest + generator.randint(0, 10)
            has_instant = any(
                all(
                    search_linearization([*operations, make_read(tag, time, time)])
                    for operations, tag in zip(operations_by_key, state)
                )
                for time in range(earliest, latest + 1)
            )
            reason = registers.adopt_state(np.array(state), earliest, latest)
            assert (reason is None) == has_instant, (operations_by_key, state, earliest, latest)
            outcomes.add(has_instant)
    assert outcomes == {False, True}
