#!/usr/bin/python3
"""Runs the cases of "Freezes on 256 and 1,000 nodes" in docs/performance.md, and prints its tables and
that of "Reading back after a restore".

Each run is appended to the results file at once, and a case runs only until that file has `--runs` runs of it. So an
interrupted table can be resumed, and `--runs 0` only prints. A failed run is recorded and counted, not repeated."""

import argparse
import dataclasses
import functools
import json
import re
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import freeze
import metadata
import ocean_freeze
import scale
from cluster_options import MEBIBYTE
from harness.cluster import Json
from plot_freeze import draw_plot

Runs = dict[str, list[Json]]
READ_TARGET_FACTOR = 1.25


@dataclasses.dataclass(frozen=True)
class Case:
    program: str
    options: str
    # The target is `factor` times the roofline plus `slack_seconds`. A factor of 0 is none.
    factor: float = 0
    slack_seconds: float = 0
    is_plotted: bool = False

    @property
    def command(self) -> str:
        return f"{self.program}.py {self.options}"


def make_lab_case(options: str, factor: float = 0, slack_seconds: float = 0, is_plotted: bool = False) -> Case:
    return Case("freeze", f"--nodes 256 --dirty 1144 {options}", factor, slack_seconds, is_plotted)


EVEN_CASE = make_lab_case("--skew even", 1.25, 0.3, True)
ZIPF_CASE = make_lab_case("--skew zipf", 1.15)
FAULTLESS_CASES = {Case("freeze", f"{case.options} --slow-disk"): case for case in (EVEN_CASE, ZIPF_CASE)}
UNLIMITED_CASE = Case("freeze", "--nodes 256 --dirty 4096 --hot-nodes 1 --disk-rate 0 --network-rate 0")
CASES = [
    *(make_lab_case(f"--hot-nodes {count}", 1.15, 0, True) for count in (1, 4, 16)),
    make_lab_case("--hot-nodes 64", 1.25, 0.3, True),
    ZIPF_CASE,
    EVEN_CASE,
    make_lab_case("--skew scattered", 1.25, 0.3),
    make_lab_case("--skew even --clean 11440", 1.25, 0.3),
    Case("freeze", "--nodes 256 --dirty 11440 --skew even", 1.25, 0.3),
    *FAULTLESS_CASES,
    UNLIMITED_CASE,
    Case("freeze", "--nodes 1000 --dirty 1144 --hot-nodes 4", 1.25),
    Case("freeze", "--nodes 64 --dirty 286 --skew zipf"),
    Case("freeze", "--nodes 16 --dirty 143 --skew zipf"),
    Case("freeze", "--nodes 64 --dirty 143 --skew zipf --disk-rate 6 --network-rate 5"),
    Case("freeze", "--nodes 64 --dirty 572 --skew even --disk-rate 6 --network-rate 5"),
    Case("ocean_freeze", "--nodes 256", 1.25),
    Case("ocean_freeze", "--nodes 1000 --tasks 1000 --relief etopo20.cdf"),
    *(Case("scale", f"--nodes {count}") for count in (256, 1000)),
    *(Case("metadata", f"--layout {layout}") for layout in ("dense", "scattered", "interleaved --size 2048")),
]
MEASUREMENTS: dict[str, Callable[[list[str]], Any]] = {
    "freeze": lambda words: freeze.measure_with_local_flush(freeze.parse_arguments(words)),
    "ocean_freeze": lambda words: ocean_freeze.measure_job(ocean_freeze.parse_arguments(words)),
    "scale": lambda words: scale.measure_cluster(scale.parse_arguments(words)),
    "metadata": lambda words: metadata.measure_metadata(metadata.parse_arguments(words)),
}


def read_runs(path: Path) -> Runs:
    runs: Runs = {case.command: [] for case in CASES}
    for line in path.read_text().splitlines() if path.exists() else []:
        run = json.loads(line)
        runs.setdefault(run.pop("command"), []).append(run)
    return runs


def run_case(case: Case, directory: Path, results_path: Path) -> None:
    try:
        run = dataclasses.asdict(MEASUREMENTS[case.program]([*case.options.split(), f"--directory={directory}"]))
    except Exception as error:
        traceback.print_exc()
        run = {"error": repr(error)}
    line = json.dumps({"command": case.command, **run})
    print(line, file=sys.stderr, flush=True)
    with results_path.open("a") as results:
        print(line, file=results)


def select_completed(runs: list[Json]) -> list[Json]:
    return [run for run in runs if "error" not in run]


def format_run_count(runs: list[Json]) -> str:
    failure_count = len(runs) - len(select_completed(runs))
    return f"{len(runs)}, **{failure_count} failed**" if failure_count else str(len(runs))


def get_target_seconds(case: Case, run: Json, runs: Runs) -> float:
    """Returns 0 if the case has no target."""
    if case == UNLIMITED_CASE:
        return float(run["dirty_bytes"] / 1.25e9)
    if case in FAULTLESS_CASES:
        faultless_runs = select_completed(runs[FAULTLESS_CASES[case].command])
        return 1.25 * max((float(run["seconds"]) for run in faultless_runs), default=0)
    if not case.factor:
        return 0
    return float(case.factor * run["roofline_seconds"] + case.slack_seconds + run.get("step_seconds", 0))


def format_freeze_row(case: Case, runs: Runs) -> list[str]:
    completed_runs = select_completed(runs[case.command])
    if not completed_runs:
        return [f"`{case.command}`", format_run_count(runs[case.command]), *[""] * 6]
    get_target = functools.partial(get_target_seconds, case, runs=runs)
    run = max(completed_runs, key=lambda run: float(run["seconds"] / (get_target(run) or 1)))
    target_seconds = get_target(run)
    return [
        f"`{case.command}`",
        format_run_count(runs[case.command]),
        f"{run['dirty_bytes'] / MEBIBYTE:,.0f} MiB",
        f"{run['seconds']:.2f} s",
        f"{run['seconds'] / run['roofline_seconds']:.2f}" if run["roofline_seconds"] else "",
        f"{target_seconds:.2f} s{' (missed)' if run['seconds'] > target_seconds else ''}" if target_seconds else "",
        f"{run['local_seconds']:.1f} s" if run.get("local_seconds") else "",
        f"{max(run['power_on_seconds'] for run in completed_runs):.1f} s",
    ]


def format_read_rows(runs: Runs) -> list[list[str]]:
    """Returns the worst read-back of each case that has a roofline for it."""
    rows = []
    for case in CASES:
        timed_runs = [run for run in runs[case.command] if run.get("read_roofline_seconds")]
        if timed_runs:
            ratio, seconds = max(
                (run["read_seconds"] / run["read_roofline_seconds"], run["read_seconds"]) for run in timed_runs
            )
            verdict = " (missed)" if ratio > READ_TARGET_FACTOR else ""
            rows.append([f"`{case.command}`", str(len(timed_runs)), f"{seconds:.2f} s", f"{ratio:.2f}{verdict}"])
    return rows


def print_table(header: list[str], rows: list[list[str]]) -> None:
    lines = [f"| {' | '.join(cells)} |" for cells in (header, *rows)]
    print(lines[0], "|---" * len(header) + "|", *lines[1:], "", sep="\n")


def print_worst_values(program: str, labels: dict[str, str], runs: Runs) -> None:
    """Prints a column for each case of `program`, with the highest value of each field of `labels`."""
    cases = [case for case in CASES if case.program == program and runs[case.command]]
    rows = [["Runs", *(format_run_count(runs[case.command]) for case in cases)]]
    for field, label in labels.items():
        columns = [[run[field] for run in select_completed(runs[case.command])] for case in cases]
        rows.append([label, *(f"{max(values):.3g}" if values else "" for values in columns)])
    print_table([f"`{program}.py`", *(f"`{case.options}`" for case in cases)], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("results", type=Path, help="the results file, with a line of JSON for each run")
    parser.add_argument("--runs", type=int, default=5, help="the number of runs of each case")
    parser.add_argument("--cases", default="", help="a regular expression: run only the cases whose commands match")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="the parent of the clusters")
    parser.add_argument("--plot", type=Path, help="writes the SVG of freeze time against skew to this file")
    arguments = parser.parse_args()

    for run_index in range(arguments.runs):
        runs = read_runs(arguments.results)
        for case in CASES:
            if re.search(arguments.cases, case.command) and len(runs[case.command]) <= run_index:
                run_case(case, arguments.directory, arguments.results)

    runs = read_runs(arguments.results)
    print_table(
        ["Command", "Runs", "Dirty", "Worst", "Over the roofline", "Target", "Own disks only", "Restart"],
        [format_freeze_row(case, runs) for case in CASES if case.program.endswith("freeze") and runs[case.command]],
    )
    print_table(["Command", "Runs", "Worst read-back", "Over the roofline"], format_read_rows(runs))
    print_worst_values("scale", scale.LABELS, runs)
    print_worst_values("metadata", metadata.LABELS, runs)
    if arguments.plot:
        plotted_runs = [run for case in CASES if case.is_plotted for run in select_completed(runs[case.command])]
        arguments.plot.write_text(draw_plot(plotted_runs))
    sys.exit(any("error" in run for case_runs in runs.values() for run in case_runs))


if __name__ == "__main__":
    main()
