"""Runs every scenario on 3 and on 16 nodes, in concurrent campaigns, and prints the result of each."""

import argparse
import concurrent.futures
import dataclasses
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from campaign.control_scenarios import CONTROL_SCENARIOS
from campaign.scenarios import BASIC_SCENARIOS

SCRIPT = Path(__file__).parents[2] / "scripts" / "fault-campaign"


@dataclasses.dataclass
class Group:
    """The scenarios that share one cluster."""

    scenarios: list[str]
    repeat_count: int = 1
    node_timeout_seconds: int = 4
    has_dedicated_cores: bool = False


GROUPS = {
    "basic": Group(list(BASIC_SCENARIOS)),
    "control": Group(list(CONTROL_SCENARIOS)),
    # The node timeout exceeds the alarm's deadline, so a freeze that waits for it fails.
    "alarm": Group(["alarm", "alarm-staggered", "alarm-broken-link", "alarm-laptop", "alarm-writer-loss"], 2, 120),
    "alarm-membership": Group(["alarm-reboot", "alarm-detach"], 3, 120),
    "alarm-disk": Group(["alarm-disk"], 6, 120),
    "cold": Group(["cold-writer-loss", "cold-holder-loss"]),
    "stencil": Group(["stencil", "stencil", "alarm"], 2, has_dedicated_cores=True),
}


def build_command(group: Group, node_count: int, arguments: argparse.Namespace) -> list[str]:
    command = [str(SCRIPT), f"--nodes={node_count}", f"--seed={arguments.seed * 100 + node_count}", "--seconds=inf"]
    command += [f"--rounds={len(group.scenarios) * group.repeat_count}", f"--directory={arguments.directory}"]
    command += [f"--node-timeout={group.node_timeout_seconds}", "--scenarios", *group.scenarios]
    if not group.has_dedicated_cores:
        return command
    first_index = sum(count for count in arguments.nodes if count < node_count)
    cores = sorted(os.sched_getaffinity(0))[first_index:][:node_count]
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command, "--cores-per-node=1"]


def run_campaign(command: list[str], log_path: Path) -> bool:
    start = time.monotonic()
    with open(log_path, "w") as log:
        print(*command, file=log, flush=True)
        exit_code = subprocess.run(command, stdout=log, stderr=log).returncode
    lines = log_path.read_text(errors="replace").splitlines()
    summary = [line for line in lines[:-1] if line.startswith(("checked ", "VIOLATION "))] + lines[-1:]
    print(f"{log_path.stem} ({time.monotonic() - start:.0f} s):", "; ".join(summary), flush=True)
    return exit_code == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m campaign.matrix", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, nargs="+", default=[3, 16], help="the cluster sizes (default: 3 16)")
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--directory", type=Path, help="the parent of the directory for clusters, histories and logs")
    arguments = parser.parse_args()
    if "stencil" in arguments.groups and sum(arguments.nodes) > len(os.sched_getaffinity(0)):
        parser.error(f"the group stencil needs {sum(arguments.nodes)} cores for these --nodes")
    arguments.directory = Path(tempfile.mkdtemp(prefix="floe-matrix-", dir=arguments.directory))
    print(f"the logs are in {arguments.directory}", flush=True)
    commands = {
        arguments.directory / f"{name}-{node_count}.log": build_command(GROUPS[name], node_count, arguments)
        for name in arguments.groups
        for node_count in arguments.nodes
    }
    with concurrent.futures.ThreadPoolExecutor(len(commands)) as executor:
        failure_count = list(executor.map(run_campaign, commands.values(), commands.keys())).count(False)
    print(f"FAILED: {failure_count} of {len(commands)} campaigns" if failure_count else "PASSED")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
