"""Runs seeded fault scenarios on a local cluster under load, and checks the history against Floe's promises."""

import argparse
import collections
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path

from campaign import Recording, Violation, check_history, load_history
from campaign.alarm_scenarios import ALARM_SCENARIOS, AlarmRound
from campaign.control_scenarios import CONTROL_SCENARIOS
from campaign.history import Status, ViolationError
from campaign.network import Network
from campaign.scenarios import BASIC_SCENARIOS
from campaign.stencil_scenarios import StencilRound
from campaign.target import DISK_FAULT_LIBRARIES, Target
from campaign.ups import Ups
from harness import LocalCluster, get_build_directory

SCENARIOS: dict[str, Callable[[AlarmRound], None]] = {
    **CONTROL_SCENARIOS,
    **BASIC_SCENARIOS,
    **ALARM_SCENARIOS,
    "stencil": StencilRound.run_stencil_faults,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/fault-campaign", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=8, help="at least 3, so that any two disks may fail (default: 8)")
    parser.add_argument("--seconds", type=float, default=60, help="no round starts after this time (default: 60)")
    parser.add_argument("--rounds", type=int, help="the limit on the number of rounds")
    parser.add_argument("--node-timeout", type=float, default=4, metavar="SECONDS", help="default: 4")
    parser.add_argument("--pages", type=int, default=1024, help="the size of the region (default: 1024)")
    parser.add_argument("--memory", metavar="SIZE", help="for `floe up`: less than the region forces paging")
    parser.add_argument("--disk-rate", metavar="RATE", help="for `floe up`: slow disks make faults hit running cuts")
    parser.add_argument("--cores-per-node", metavar="COUNT", help="for `floe up`: jobs are balanced only with it")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), metavar="NAME",
                        help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's and the history's directories")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check the history of an earlier run")
    arguments = parser.parse_args()
    if arguments.nodes < 3:
        parser.error(f"--nodes must be at least 3, not {arguments.nodes}")
    return arguments


def draw_scenarios(names: list[str], seed: int) -> Iterator[str]:
    """Yields one permutation of `names` after another, so that even a short campaign covers all."""
    generator = random.Random(seed)
    while True:
        yield from generator.sample(names, len(names))


def run_rounds(target: Target, arguments: argparse.Namespace) -> None:
    target.start_recorders(target.nodes)
    target.require_progress()
    target.save_checkpoint()
    end_time = time.monotonic() + arguments.seconds
    names = itertools.islice(draw_scenarios(arguments.scenarios, arguments.seed), arguments.rounds)
    for index, name in enumerate(names):
        if time.monotonic() > end_time:
            break
        target.log_message(f"== round {index}: {name}")
        SCENARIOS[name](AlarmRound(target, random.Random(f"{arguments.seed}/{index}"), f"round-{index}"))
        target.wait_for_state(may_restore=False)
        target.require_progress()
        target.wait_for_redundancy()
    target.save_checkpoint()


def run_campaign(arguments: argparse.Namespace, network: Network, output_directory: Path) -> list[Violation]:
    """Writes the history and the nodes' logs to `output_directory`. Returns the failure that ended the run, if any."""
    if "alarm-disk" in arguments.scenarios:
        libraries = [f"{get_build_directory()}/lib/lib{name}.so" for name in DISK_FAULT_LIBRARIES.values()]
        os.environ["LD_PRELOAD"] = ":".join(libraries)
    ups = Ups()
    with ups, LocalCluster(arguments.directory) as cluster:
        timeout = f"{round(arguments.node_timeout * 1000)}ms"
        limit_names = ("memory", "disk_rate", "cores_per_node")
        limits = {name: value for name in limit_names if (value := getattr(arguments, name))}
        cluster.create(arguments.nodes, node_timeout=timeout, checkpoint_interval="off", ups=ups.url, **limits)
        with Recording(cluster, output_directory, arguments.pages, arguments.seed) as recording:
            target = Target(
                cluster, recording, network, ups, arguments.nodes, arguments.node_timeout, "cores_per_node" in limits
            )
            try:
                run_rounds(target, arguments)
                return []
            except (AssertionError, OSError, subprocess.SubprocessError) as error:
                traceback.print_exc(file=sys.stdout)
                target.log_message(f"status: {target.format_status()}")
                return [error.violation if isinstance(error, ViolationError) else Violation("no-progress", str(error))]
            finally:
                for path in cluster.directory.glob("node*/log"):
                    shutil.copy(path, output_directory / f"{path.parent.name}.log")


def check_directory(directory: Path) -> list[Violation]:
    start = time.monotonic()
    history = load_history(directory)
    violations = check_history(history)
    seconds = time.monotonic() - start
    statuses = collections.Counter(history.operations["status"].tolist())
    events = collections.Counter(f"{event.kind} {event.result or ''}".strip() for event in history.events)
    print(f"operations: { {Status(status).name: count for status, count in sorted(statuses.items())} }")
    print(f"events: {dict(sorted(events.items()))}")
    print(f"checked {len(history.operations)} operations in {seconds:.2f} s")
    return violations


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster, as SIGINT does.
    if arguments.check:
        directory, violations = arguments.check, check_directory(arguments.check)
    else:
        network = Network()
        directory = Path(tempfile.mkdtemp(prefix="floe-campaign-", dir=arguments.directory))
        violations = run_campaign(arguments, network, directory) + check_directory(directory)
        if not violations:
            shutil.rmtree(directory)
    for violation in violations:
        print(f"VIOLATION {violation}")
    print(f"FAILED: the history and the logs are in {directory}" if violations else "PASSED")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
