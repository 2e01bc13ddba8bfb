"""Checks how each generation began: from the right cut, at one instant of it, and with its predecessors fenced."""

import dataclasses
from typing import Optional

import numpy as np

from campaign.history import (
    INFINITY,
    Array,
    Event,
    History,
    Kind,
    Violation,
    is_successful,
    is_write,
    report_operations,
)
from campaign.registers import UNKNOWN_TAG, Registers, merge_states


@dataclasses.dataclass
class Generation:
    number: int
    operations: Array  # Only the successful ones.
    registers: Registers
    restore: Optional[Event]  # The operator's action that began it. None if it began automatically.
    earliest_begin: int
    latest_begin: int


def find_restore(history: History, number: int, previous_begin: int, first_start: int) -> Optional[Event]:
    """Returns the operator's action that can have begun generation `number`, which was first seen at `first_start`."""
    restores = history.list_events("begin", "restore")
    for event in restores:
        if event.generation == number:
            return event
    for event in reversed(restores):  # A restore that failed, or that reported a later generation.
        if previous_begin < event.start < first_start and (event.generation is None or event.generation > number):
            return dataclasses.replace(event, cut=None, generation=None)
    return None


def list_generations(history: History) -> list[Generation]:
    reported = {event.generation for event in history.events if event.generation is not None}
    generations: list[Generation] = []
    previous_begin = last_write_start = 0
    for number in sorted(reported.union(np.unique(history.operations["generation"]).tolist())):
        operations = history.operations.compress(history.operations["generation"] == number)
        registers = Registers(operations, history.events[0].key_count)
        latest_begin = int(operations["start"].min(initial=INFINITY))
        restore = find_restore(history, number, previous_begin, latest_begin)
        if restore and restore.generation:
            latest_begin = min(latest_begin, restore.end)
        earliest_begin = restore.start if restore else max(previous_begin, last_write_start)
        operations = operations.compress(is_successful(operations))
        generations.append(Generation(number, operations, registers, restore, earliest_begin, latest_begin))
        previous_begin, last_write_start = latest_begin, int(operations["start"][is_write(operations)].max(initial=0))
    return generations


def list_cut_reports(history: History) -> list[Event]:
    """Returns the results of the freeze and checkpoint commands, and of the floe_checkpoint calls that succeeded."""
    calls = history.operations[(history.operations["kind"] == Kind.CHECKPOINT) & is_successful(history.operations)]
    return history.list_events("checkpoint", "freeze") + [
        Event("checkpoint", int(call["start"]), int(call["end"]), "completed", int(call["observed"])) for call in calls
    ]


class GenerationChecker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._generations = list_generations(history)
        self._reports = list_cut_reports(history)
        self._completed = [report for report in self._reports if report.result == "completed"]
        self._cut_states: dict[int, Array] = {}
        self._violations: list[Violation] = []

    def find_violations(self) -> list[Violation]:
        self._check_numbering()
        for export in self._history.list_events("export"):
            self._check_cut_state(export, np.array(export.tags), self._generations)
        # Newest first: a generation's initial state can reveal a part of the initial state of an older one.
        for index in reversed(range(len(self._generations))):
            self._violations += self._generations[index].registers.check_linearizability()
            self._check_origin(self._generations[index], self._generations[:index])
            self._check_fencing(self._generations[index], self._generations[:index])
        return self._violations

    def _add_violation(self, rule: str, evidence: str) -> None:
        self._violations.append(Violation(rule, evidence))

    def _check_numbering(self) -> None:
        for report in self._completed:
            for other in self._reports:
                if other.cut == report.cut and other.result == "failed":
                    self._add_violation("cut-outcome", f"{report} contradicts {other}")
                if other.cut and other.end < report.start and other.cut > (report.cut or 0):
                    self._add_violation("cut-order", f"{report} follows {other}")
        for restore in self._history.list_events("restore"):
            seen = max((g.number for g in self._generations if g.latest_begin < restore.start), default=0)
            if restore.generation is not None and restore.generation <= seen:
                self._add_violation("generation-order", f"{restore} follows generation {seen}")

    def _check_origin(self, generation: Generation, older: list[Generation]) -> None:
        state, restore = generation.registers.initial_state, generation.restore
        if not older:
            keys = np.arange(len(state))
            if conflict := merge_states(state, keys, np.zeros_like(keys)):
                self._add_violation("mixed-state", f"in the new region, {conflict}")
        elif restore is None:
            if reason := older[-1].registers.adopt_state(state, INFINITY - 1, INFINITY - 1):
                self._add_violation("silent-loss", f"generation {generation.number} began automatically: {reason}")
        else:
            self._check_cut_choice(restore)
            self._check_cut_state(restore, state, older)

    def _check_cut_choice(self, restore: Event) -> None:
        restores = self._history.list_events("restore")
        requests = [other for other in restores if other.is_cut_requested and other.generation]
        earlier = max((other for other in requests if other.end < restore.start), key=lambda e: e.end, default=None)
        if earlier and earlier.cut and restore.cut and restore.cut < earlier.cut and not restore.is_cut_requested:
            if not any(other.is_cut_requested and earlier.start < other.start < restore.end for other in restores):
                self._add_violation("old-cut-restored", f"{restore} is older than {earlier}")
        for report in self._reports:
            if restore.cut is None or report.cut is None:
                continue
            if report.result == "failed" and report.cut == restore.cut:
                self._add_violation("failed-cut-restored", f"{restore} uses {report}")
            if restore.is_cut_requested or report.result != "completed":
                continue
            if earlier and report.end < earlier.start and report.cut != earlier.cut:
                if report.cut == restore.cut:
                    self._add_violation("abandoned-cut-restored", f"{restore} undoes {earlier}")
            elif report.cut > restore.cut and report.end < restore.start:
                self._add_violation("old-cut-restored", f"{restore} ignores {report}")

    def _list_cut_intervals(self, use: Event) -> list[tuple[int, int]]:
        """Returns intervals that each contain an instant with the state of the cut that `use` restored or exported."""
        if use.kind == "export" and use.cut is None:
            return [(use.start, use.end)]
        intervals = []
        for report in self._completed:
            if report.cut == use.cut:
                is_frozen = self._history.find_next_start(report.start, "thaw", "restore") > report.end
                intervals.append((report.end if report.kind == "freeze" and is_frozen else report.start, report.end))
        # If no caller learned the cut's outcome, it is still at least as new as the completed cuts before it.
        earlier = [r for r in self._completed if r.end < use.start and (use.cut is None or (r.cut or 0) < use.cut)]
        return intervals or [(max((report.start for report in earlier), default=0), use.end)]

    def _check_cut_state(self, use: Event, state: Array, sources: list[Generation]) -> None:
        if use.cut is not None:
            keys = np.flatnonzero(state != UNKNOWN_TAG)
            if conflict := merge_states(self._cut_states.setdefault(use.cut, state.copy()), keys, state[keys]):
                self._add_violation("mixed-state", f"{use} differs from another use of that cut: {conflict}")
        for earliest, latest in self._list_cut_intervals(use):
            if reason := self._adopt_state(state, sources, earliest, latest):
                self._add_violation("inexact-cut", f"the state of {use}: {reason}")

    def _adopt_state(self, state: Array, sources: list[Generation], earliest: int, latest: int) -> Optional[str]:
        """Applies Registers.adopt_state to each of `sources` that may have been current in the interval."""
        reasons = []
        latest_end = INFINITY
        for source in reversed(sources):
            lower, upper = max(earliest, source.earliest_begin), min(latest, latest_end)
            latest_end = source.latest_begin
            if lower <= upper:
                if (reason := source.registers.adopt_state(state, lower, upper)) is None:
                    return None
                reasons.append(f"in generation {source.number}, {reason}")
        return "; ".join(reasons) or "no generation was current during the cut"

    def _check_fencing(self, generation: Generation, older: list[Generation]) -> None:
        """No older client succeeds after `generation` has acknowledged a write, or its restore has returned."""
        time = int(generation.operations["end"][is_write(generation.operations)].min(initial=INFINITY))
        if generation.restore and generation.restore.generation:
            time = min(time, generation.restore.end)
        for old in older:
            late_operations = old.operations[old.operations["start"] > time]
            context = f"after generation {generation.number} took over at {time / 1e9:.6f}"
            self._violations += report_operations("unfenced-client", late_operations, context)
