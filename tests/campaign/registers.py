"""Linearizability of the registers within one generation, in O(n log n) time.

Tags are unique, so each read names the write that it saw. A *version* is one write with its reads, and in a valid
order its operations are consecutive. An exchange also fixes its version directly after the one that it saw, which
joins versions into a *chain*, again consecutive. Chain A must precede chain B if an operation of A ended before one of
B started. The history is linearizable exactly if each chain can run in its own order and no two chains must each
precede the other.

A write with an unknown outcome ends at INFINITY: it need not precede anything, unless a read saw it.
"""

from typing import Optional

import numpy as np
from numpy.typing import ArrayLike

from campaign.history import (
    INFINITY,
    Array,
    Kind,
    Status,
    Violation,
    find_indexes,
    format_key,
    format_operation,
    format_time,
    is_observation,
    is_successful,
    is_write,
)

UNKNOWN_TAG = -1


def merge_states(target: Array, keys: Array, tags: Array) -> Optional[str]:
    """Fills the unknown elements of `target`, a tag by key. Describes a key that has two different tags, if any."""
    is_unknown = target[keys] == UNKNOWN_TAG
    target[keys[is_unknown]] = tags[is_unknown]
    for index in np.flatnonzero(target[keys] != tags)[:1]:
        return f"{format_key(keys[index])} holds both {target[keys[index]]:#x} and {tags[index]:#x}"
    return None


class Registers:
    """The versions of one generation. Version `key` is that key's initial value, and the writes follow in tag order."""

    def __init__(self, operations: Array, key_count: int) -> None:
        writes = operations.compress(is_write(operations) & (operations["status"] != Status.UNAVAILABLE))
        self._writes = writes = writes.take(np.argsort(writes["written"]))
        self._tags = np.ascontiguousarray(writes["written"])
        self._reads = reads = operations.compress(is_observation(operations))
        self._key_count = key_count
        self._read_versions = self._find_versions(reads["key"], reads["observed"])

        zeros = np.zeros(key_count, np.int64)
        self._keys = np.concatenate([np.arange(key_count), writes["key"]])
        self._write_starts = np.concatenate([zeros, writes["start"]])
        self._last_starts = self._write_starts.copy()
        self._first_ends = np.concatenate([zeros, np.where(is_successful(writes), writes["end"], INFINITY)])
        np.maximum.at(self._last_starts, self._read_versions, reads["start"])
        np.minimum.at(self._first_ends, self._read_versions, reads["end"])
        self._link_chains()

        # The tag of each key when the generation began, as far as it was observed.
        self.initial_state = np.full(key_count, UNKNOWN_TAG)
        initial_reads = reads.compress(self._read_versions < key_count)
        self._initial_conflict = merge_states(self.initial_state, initial_reads["key"], initial_reads["observed"])

    def _find_versions(self, keys: Array, tags: Array) -> Array:
        indexes = find_indexes(self._tags, tags)
        return np.where(indexes >= 0, indexes + self._key_count, keys)

    def _link_chains(self) -> None:
        """Computes each version's chain, its depth in it, and the last start among the versions before it there."""
        versions = np.arange(len(self._keys))
        is_exchange = self._reads["kind"] == Kind.EXCHANGE
        exchanges = self._reads.compress(is_exchange)
        self._exchanged_versions = self._read_versions[is_exchange]
        ancestors = versions.copy()
        ancestors[self._find_versions(exchanges["key"], exchanges["written"])] = self._exchanged_versions
        self._depths = (ancestors != versions).astype(np.int64)
        self._earliest_times = np.maximum(self._write_starts, self._last_starts[ancestors] * self._depths)
        for _ in range(len(versions).bit_length()):  # Pointer jumping. The bound ends it even on a cycle.
            if np.array_equal(ancestors[ancestors], ancestors):
                break
            self._earliest_times = np.maximum(self._earliest_times, self._earliest_times[ancestors])
            self._depths = self._depths + self._depths[ancestors]
            ancestors = ancestors[ancestors]
        self._chains = ancestors  # A chain is named by its first version.
        self._chain_last_starts = self._last_starts.copy()
        self._chain_first_ends = self._first_ends.copy()
        np.maximum.at(self._chain_last_starts, self._chains, self._last_starts)
        np.minimum.at(self._chain_first_ends, self._chains, self._first_ends)

    def check_linearizability(self) -> list[Violation]:
        violations = []
        if self._initial_conflict:
            violations.append(Violation("mixed-state", f"at the start of a generation, {self._initial_conflict}"))
        for version in np.flatnonzero(np.bincount(self._exchanged_versions) > 1)[:1]:
            violations.append(Violation("lost-update", f"two exchanges replaced {self._format_versions(version)}"))
        is_cyclic = self._depths[self._chains] > 0
        for version in np.flatnonzero((self._first_ends < self._earliest_times) | is_cyclic)[:1]:
            evidence = (
                f"{self._format_versions(version)} is visible before {format_time(self._earliest_times[version])},"
                " when its write or an operation on a value that it replaced started"
            )
            violations.append(Violation("linearizability", evidence))
        return violations + self._check_chain_order()

    def _check_chain_order(self) -> list[Violation]:
        chains = np.flatnonzero(self._depths == 0)
        offsets = self._keys[chains] * (INFINITY + 1)  # Gives each key its own time range, so one pass covers all.
        order = np.argsort(self._chain_first_ends[chains] + offsets)
        chains, offsets = chains[order], offsets[order]
        ends, starts = self._chain_first_ends[chains] + offsets, self._chain_last_starts[chains] + offsets
        predecessor_counts = np.minimum(np.arange(len(chains)), np.searchsorted(ends, starts))
        last_starts = np.concatenate([[0], np.maximum.accumulate(starts)])
        conflicts = np.flatnonzero(last_starts[predecessor_counts] > ends)
        if len(conflicts) == 0:
            return []
        later = conflicts[(ends - offsets)[conflicts].argmin()]
        earlier = starts[: predecessor_counts[later]].argmax()
        first, second = (self._format_versions(np.flatnonzero(self._chains == chains[i])) for i in (earlier, later))
        return [Violation("stale-read", f"{first} and {second} each precede the other ({len(conflicts)} in all)")]

    def adopt_state(self, state: Array, earliest: int, latest: int) -> Optional[str]:
        """Tests whether the registers held `state` at one instant from `earliest` to `latest`.

        If so, adds what that implies to `initial_state` and returns None. Otherwise returns the reason.
        """
        keys = np.flatnonzero(state != UNKNOWN_TAG)
        versions = self._find_versions(keys, state[keys])
        initial_keys = keys[versions < self._key_count]
        initial_state = self.initial_state.copy()
        if conflict := merge_states(initial_state, initial_keys, state[initial_keys]):
            return f"{conflict} as its value at the start of the generation"
        if reason := self._find_instant(versions, earliest, latest):
            return reason
        self.initial_state = initial_state
        return None

    def _find_instant(self, versions: Array, earliest: int, latest: int) -> Optional[str]:
        """Returns None if reads of all `versions` at one instant keep the history linearizable, or else the reason."""
        version_by_key = np.full(self._key_count, -1)
        version_by_key[self._keys[versions]] = versions
        others = np.flatnonzero(version_by_key[self._keys] >= 0)
        current = version_by_key[self._keys[others]]
        other_chains, current_chains = self._chains[others], self._chains[current]
        starts, ends, is_same_chain = self._chain_last_starts, self._chain_first_ends, other_chains == current_chains
        distances = self._depths[others] - self._depths[current]
        is_older = np.where(is_same_chain, distances < 0, ends[other_chains] < starts[current_chains])
        is_newer = np.where(is_same_chain, distances > 0, ends[current_chains] < starts[other_chains])

        lower_reason = upper_reason = "the bound of the interval"
        lower_bounds = np.where(is_older, self._last_starts[others], self._write_starts[current])
        upper_bounds = np.where(is_newer, self._first_ends[others], INFINITY)
        if lower_bounds.max(initial=0) > earliest:
            index = lower_bounds.argmax()
            earliest, lower_reason = lower_bounds[index], f"it holds {self._format_versions(current[index])}"
        if upper_bounds.min(initial=INFINITY) < latest:
            index = upper_bounds.argmin()
            latest, upper_reason = upper_bounds[index], f"it lacks {self._format_versions(others[index])}"

        # A chain certainly occupies its register from its first end to its last start.
        excluded = others[~is_same_chain & (others == other_chains)]
        excluded = excluded[(ends[excluded] < latest) & (starts[excluded] > earliest)]
        for chain in excluded[np.argsort(ends[excluded])]:
            if ends[chain] < earliest < starts[chain]:
                earliest, lower_reason = starts[chain], f"it differs from {self._format_versions(chain)}"
        if earliest <= latest:
            return None
        return (
            f"its instant is after {format_time(earliest)} ({lower_reason})"
            f" and before {format_time(latest)} ({upper_reason})"
        )

    def _format_versions(self, versions: ArrayLike) -> str:
        """Shows the operation of `versions` that ended first and the one that started last."""
        versions = np.atleast_1d(versions)
        writes = self._writes[versions[versions >= self._key_count] - self._key_count]
        operations = np.concatenate([writes, self._reads[np.isin(self._read_versions, versions)]])
        parts = [f"the initial value of {format_key(key)}" for key in versions[versions < self._key_count]]
        if len(operations) > 0:
            indexes = dict.fromkeys([operations["end"].argmin(), operations["start"].argmax()])
            parts += [format_operation(operations[index]) for index in indexes]
        return "{" + " ".join(parts) + "}"
