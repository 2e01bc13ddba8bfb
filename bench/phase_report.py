"""Prints where the time of each phase of a run went, from each machine's output of sample_machine.py.

A phase is NAME:START:END:COLUMN, in Unix seconds. A machine has finished it once that column has made 99% of its
change in the phase. The shares cover the time until 90% of the machines have finished.
"""
import argparse
import csv
import lzma
from dataclasses import dataclass
from pathlib import Path

import numpy
from numpy.typing import NDArray

from sample_machine import TASK_STATES

Values = NDArray[numpy.float64]


@dataclass(frozen=True)
class Phase:
    name: str
    start_time: float
    end_time: float
    column: str


class Machine:
    def __init__(self, path: Path) -> None:
        self.name = str(path)
        with lzma.open(path, "rt") as file:
            rows = list(csv.DictReader(file))
        self._samples = {column: numpy.array([float(row[column]) for row in rows]) for column in rows[0]}
        self._times: Values = self._samples["unix_seconds"]

    def has_samples(self, phase: Phase) -> bool:
        return bool(self._times[0] < phase.end_time <= self._times[-1] + 1)

    def get_change(self, column: str, start_time: float, end_time: float) -> float:
        first, last = numpy.interp([start_time, end_time], self._times, self._samples[column])
        return float(last - first)

    def get_sum(self, column: str, start_time: float, end_time: float) -> float:
        return float(self._samples[column][(self._times >= start_time) & (self._times <= end_time)].sum())

    def find_finish_time(self, phase: Phase) -> float:
        times = numpy.linspace(phase.start_time, phase.end_time, 1000)
        values = numpy.interp(times, self._times, self._samples[phase.column])
        return float(times[numpy.argmax(values - values[0] >= 0.99 * (values[-1] - values[0]))])


def parse_phase(text: str) -> Phase:
    name, start_time, end_time, column = text.split(":")
    return Phase(name, float(start_time), float(end_time), column)


def describe_usage(machines: list[Machine], start_time: float, end_time: float) -> str:
    def get_mean(column: str) -> float:
        return sum(machine.get_change(column, start_time, end_time) for machine in machines) / len(machines)

    shares = {name: get_mean(f"{name}_seconds") / get_mean("core_seconds") for name in ("task", "node", "idle")}
    shares["other"] = 1 - sum(shares.values())
    seconds = end_time - start_time
    rates = {name: get_mean(f"{name}_mb") / seconds for name in ("sent", "read", "written", "frame")}
    counts = {
        state: sum(machine.get_sum(f"{state}_task_count", start_time, end_time) for machine in machines)
        for state in TASK_STATES
    }
    return "; ".join([
        "cores " + ", ".join(f"{name} {share:.0%}" for name, share in shares.items()),
        "tasks " + ", ".join(f"{state} {count / sum(counts.values()):.0%}" for state, count in counts.items() if count),
        f"disk busy {get_mean('disk_busy_seconds') / seconds:.0%}",
        "MB/s " + ", ".join(f"{name} {rate:.0f}" for name, rate in rates.items()),
    ])


def print_phase(phase: Phase, machines: list[Machine]) -> None:
    finish_times = {machine: machine.find_finish_time(phase) for machine in machines if machine.has_samples(phase)}
    ordered = sorted(finish_times, key=finish_times.__getitem__)
    half, most, last = numpy.percentile(list(finish_times.values()), [50, 90, 100])
    changes = [machine.get_change(phase.column, phase.start_time, phase.end_time) for machine in ordered]
    print(f"{phase.name}: {phase.end_time - phase.start_time:.1f} s on {len(ordered)} machines; "
          f"50% at {half - phase.start_time:.1f} s, 90% at {most - phase.start_time:.1f} s, "
          f"the last at {last - phase.start_time:.1f} s")
    print(f"  {phase.column}: sum {sum(changes):.0f}, median {numpy.median(changes):.0f}, maximum {max(changes):.0f}")
    print(f"  all: {describe_usage(ordered, phase.start_time, most)}")
    for machine, change in zip(ordered[-3:], changes[-3:]):
        print(f"  {machine.name} ({change:.0f}): {describe_usage([machine], phase.start_time, finish_times[machine])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phase", type=parse_phase, action="append", required=True)
    parser.add_argument("samples", type=Path, nargs="+", help="a file for each machine, compressed with xz")
    arguments = parser.parse_args()
    machines = [Machine(path) for path in arguments.samples]
    for phase in arguments.phase:
        print_phase(phase, machines)


if __name__ == "__main__":
    main()
