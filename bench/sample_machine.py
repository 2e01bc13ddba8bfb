"""Prints one CSV row of this machine's counters in each interval, until it is killed. phase_report.py reads them.

Run it on every machine of a cluster, whose clocks must agree. All columns but the task counts and the memory sizes are
cumulative.
"""
import argparse
import csv
import os
import sys
import time
from collections import Counter
from pathlib import Path

# The kernel function in which a task's main thread sleeps tells what it waits for.
WAIT_CAUSES = {"userfault": "page", "poll": "message", "futex": "barrier"}
TASK_STATES = ("running", *WAIT_CAUSES.values(), "other")
SECTOR_SIZE = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_row(path: str, key: str, key_index: int = 0) -> list[int]:
    """Returns the numbers after `key` in the line of a table in /proc that has it in column `key_index`."""
    for line in Path(path).read_text().splitlines():
        fields = line.replace(":", " ").split()
        if fields[key_index] == key:
            return [int(field) for field in fields[key_index + 1:] if field.isdigit()]
    raise LookupError(f"{path} has no line for {key!r}")


def read_machine_counters(interface: str, disk: str) -> dict[str, float]:
    ticks = read_row("/proc/stat", "cpu")[:8]
    network = read_row("/proc/net/dev", interface)
    device = read_row("/proc/diskstats", disk, key_index=2)
    return {
        "core_seconds": sum(ticks) / TICKS_PER_SECOND,
        "idle_seconds": (ticks[3] + ticks[4]) / TICKS_PER_SECOND,
        "stolen_seconds": ticks[7] / TICKS_PER_SECOND,
        "received_mb": network[0] // 10**6,
        "sent_mb": network[8] // 10**6,
        "read_mb": device[2] * SECTOR_SIZE // 10**6,
        "written_mb": device[6] * SECTOR_SIZE // 10**6,
        "disk_busy_seconds": device[9] / 1000,
        "frame_mb": read_row("/proc/meminfo", "Shmem")[0] * 1024 // 10**6,
        "available_mb": read_row("/proc/meminfo", "MemAvailable")[0] * 1024 // 10**6,
    }


class ProcessSampler:
    """Sums the processor time of the nodes and of the tasks, also of those that have exited."""

    def __init__(self, task_programs: list[str]) -> None:
        # The kernel keeps 15 bytes of a program's name.
        self._roles = {"floe": "node", **{program[:15]: "task" for program in task_programs}}
        self._ticks: dict[str, dict[str, int]] = {"node": {}, "task": {}}

    def read_counters(self) -> dict[str, float]:
        states: Counter[str] = Counter()
        for process_id in filter(str.isdigit, os.listdir("/proc")):
            try:
                self._read_process(process_id, states)
            except (FileNotFoundError, ProcessLookupError):
                continue
        return {
            **{f"{role}_seconds": sum(ticks.values()) / TICKS_PER_SECOND for role, ticks in self._ticks.items()},
            **{f"{state}_task_count": states[state] for state in TASK_STATES},
        }

    def _read_process(self, process_id: str, states: Counter[str]) -> None:
        with open(f"/proc/{process_id}/stat") as file:
            name, _, rest = file.read().partition("(")[2].rpartition(")")
        role = self._roles.get(name)
        if role is None:
            return
        fields = rest.split()
        self._ticks[role][process_id] = int(fields[11]) + int(fields[12])
        if role == "task":
            function = Path(f"/proc/{process_id}/wchan").read_text()
            causes = (cause for name_part, cause in WAIT_CAUSES.items() if name_part in function)
            states["running" if fields[0] == "R" else next(causes, "other")] += 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="the network interface of the links, such as eth0")
    parser.add_argument("--disk", required=True, help="the block device of the disk directory, such as nvme0n1")
    parser.add_argument("--programs", nargs="+", default=["floe-ocean"], help="the names of the tasks' programs")
    parser.add_argument("--interval", type=float, default=0.5, help="in seconds")
    arguments = parser.parse_args()
    processes = ProcessSampler(arguments.programs)
    writer = None
    while True:
        row = {
            "unix_seconds": round(time.time(), 2),
            **read_machine_counters(arguments.interface, arguments.disk),
            **processes.read_counters(),
        }
        if writer is None:
            writer = csv.DictWriter(sys.stdout, list(row))
            writer.writeheader()
        writer.writerow(row)
        sys.stdout.flush()
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
