"""Times each binding beside C: one task on one node, where a binding's share of a call is largest.

Usage: PYTHONPATH=tests /usr/bin/python3 bench/bindings/run.py
"""

import os
import statistics
import tempfile
from pathlib import Path

from harness import LocalCluster
from harness.installation import Installation

DIRECTORY = Path(__file__).resolve().parent
RUN_COUNT = 5
# The description, then the arguments of time_calls.
CASES = [
    ("Empty step", "step", 1, 3000),
    ("`should_yield`", "yield", 1, 500000),
    ("`allreduce`, 1 value", "allreduce", 1, 3000),
    ("`allreduce`, 8 MiB", "allreduce", 2**20, 10),
    ("`exchange`, 4 periodic faces of 20 x 20 x 30", "exchange", 22 * 22 * 30, 3000),
    ("The same with kept transfers", "exchange-kept", 22 * 22 * 30, 3000),
    ("`read`, 8 bytes", "read", 1, 3000),
    ("`read`, 64 MiB", "read", 2**23, 3),
    ("Add 1 to 64 MiB in place", "update", 2**23, 10),
]


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, LocalCluster() as cluster:
        installation = Installation(Path(directory))
        commands = {
            "C": [installation.compile_program(DIRECTORY / "time_calls.c", "-O3")],
            "C++": [installation.compile_program(DIRECTORY / "time_calls.cc", "-O3")],
            "Fortran": [installation.compile_program(DIRECTORY / "time_calls.f90", "-O3")],
            "Python": [installation.python, DIRECTORY / "time_calls.py"],
        }
        cluster.create(1, checkpoint_interval="off")
        print(f"Microseconds, median (worst) of {RUN_COUNT} alternating runs\n\n| | {' | '.join(commands)} |")
        for description, *arguments in CASES:
            times: dict[str, list[float]] = {language: [] for language in commands}
            for language, command in list(commands.items()) * RUN_COUNT:
                result = installation.run_job(
                    cluster.directory, "--name=timing", "--tasks=1", "--", *command, *map(str, arguments)
                )
                times[language].append(1e6 * float(result.stdout))
            cells = [f"{round_time(statistics.median(runs))} ({round_time(max(runs))})" for runs in times.values()]
            print(f"| {description} | {' | '.join(cells)} |", flush=True)
    print(f"\nLoad average: {os.getloadavg()[0]:.0f}")


def round_time(microseconds: float) -> str:
    return f"{float(f'{microseconds:.3g}'):,g}"


if __name__ == "__main__":
    main()
