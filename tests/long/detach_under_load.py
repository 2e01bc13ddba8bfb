#!/usr/bin/python3
"""Detaches nodes while floe-ocean and recorded Zipf clients run. Each is killed and wiped the moment it is reported.

waves: the controllers and the nodes with most of the dirty pages leave in overlapping requests.
waves --disk-size S: the same on disks that are too small for all to leave.
replace: every node is replaced by a new one, one after another.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from campaign import Recording, check_history, load_history  # noqa: E402
from harness import LocalCluster, get_program  # noqa: E402
from harness.cluster import Json  # noqa: E402
from harness.processes import Argument  # noqa: E402
from harness.step_gate import StepGate  # noqa: E402
from harness.workload import run_workload, start_workload  # noqa: E402

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
PAGES_PER_MEBIBYTE = 256
DEADLINE_SECONDS = 100


def log_message(message: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {message}", flush=True)


def make_ocean_command(cluster: LocalCluster, arguments: argparse.Namespace, output_name: str) -> list[Argument]:
    return [
        get_program("floe-ocean"),
        f"--relief={DATA_DIRECTORY / 'etopo120.cdf'}",
        f"--winds={DATA_DIRECTORY / 'coads_climatology.cdf'}",
        f"--steps={arguments.steps}",
        f"--output={cluster.directory / output_name}",
    ]


def parse_digest(output: str) -> str:
    return next(word for word in output.split() if word.startswith("sha256="))


def start_ocean(cluster: LocalCluster, arguments: argparse.Namespace, *options: Argument) -> StepGate:
    gate = StepGate(cluster.directory, arguments.steps // 2)
    command = [*gate.command_prefix, *make_ocean_command(cluster, arguments, "ocean.nc")]
    cluster.run("run", "--name=ocean", "--tasks", arguments.tasks, "--background", *options, "--", *command)
    cluster.wait_for_step("ocean", 2)
    return gate


def check_ocean(cluster: LocalCluster, arguments: argparse.Namespace, gate: StepGate) -> None:
    log_message(f"floe-ocean is at step {cluster.get_job('ocean')['step_index']} of {arguments.steps}")
    gate.open()
    command = [*make_ocean_command(cluster, arguments, "reference.nc"), "--reference"]
    reference = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=True)
    cluster.run("wait", "ocean")
    assert parse_digest(cluster.run("logs", "ocean").stdout) == parse_digest(reference.stdout)
    assert cluster.get_status()["generation"] == 1, "the space was rolled back"
    log_message("floe-ocean is bit-identical, with no rollback")


def detach_and_destroy(cluster: LocalCluster, recording: Recording, nodes: list[int]) -> list[Json]:
    results: list[Json] = recording.detach_nodes(nodes, DEADLINE_SECONDS)["nodes"]
    detached = [result["id"] for result in results if result["result"] == "detached"]
    cluster.kill_nodes(*detached)
    cluster.wipe_disks(*detached)
    seconds = max(result["seconds"] for result in results)
    reasons = [result["reason"] for result in results if result["reason"]]
    log_message(f"detached {detached} of {nodes} in {seconds:.2f} s {reasons[:1] or ''}")
    return results


def run_waves(cluster: LocalCluster, recording: Recording, arguments: argparse.Namespace) -> None:
    nodes = cluster.get_status()["nodes"]
    controllers = [node["id"] for node in nodes if node["controller"]]
    leaving = controllers + list(range(arguments.nodes - arguments.leaving + len(controllers), arguments.nodes))
    staying = [node["id"] for node in nodes if node["id"] not in leaving]
    page_count = round(arguments.mebibytes * PAGES_PER_MEBIBYTE)
    ranges: list[dict[str, Argument]] = [
        {"first_page": index * page_count, "page_count": page_count} for index in range(len(leaving))
    ]

    def write_ranges(mode: str, **options: Argument) -> None:
        for writer in [start_workload(cluster, node, mode, **part, **options) for node, part in zip(leaving, ranges)]:
            writer.wait()

    run_workload(cluster, staying[0], "open", size=len(leaving) * page_count * 4096)
    write_ranges("fill")
    hosts = leaving[::max(1, 2 * len(leaving) // arguments.tasks)] + staying[: arguments.tasks // 2]
    gate = start_ocean(cluster, arguments, "--on", ",".join(map(str, sorted(hosts))))
    recording.start_recorders(leaving[::3] + staying[:6], operation_rate=200)
    recording.wait_for_progress(leaving + staying)
    cut = recording.save_cut("checkpoint")["cut"]
    cluster.run("pin", cut)
    write_ranges("dirty", count=page_count)
    status = cluster.get_status()
    share = sum(status["nodes"][node]["dirty_bytes"] for node in leaving) / status["dirty_bytes"]
    log_message(f"the leaving nodes have {share:.0%} of the {status['dirty_bytes'] >> 20} MiB of dirty pages")

    with ThreadPoolExecutor(arguments.waves) as executor:
        waves = []
        for index in range(arguments.waves):
            wave = [node for rank, node in enumerate(leaving) if rank % arguments.waves == index]
            waves.append(executor.submit(detach_and_destroy, cluster, recording, wave))
            time.sleep(0.3)
        results = [result for future in waves for result in future.result()]
    refused = [result for result in results if result["result"] == "failed"]
    recording.kill_recorders(set(leaving) - {result["id"] for result in refused})
    if arguments.disk_size:
        assert 0 < len(refused) < len(leaving) and all("short" in result["reason"] for result in refused), results
    else:
        assert not refused, refused
    recording.wait_for_progress(staying + leaving)
    assert recording.scan_registers(staying[0])
    recording.kill_recorders(staying + leaving)
    check_ocean(cluster, arguments, gate)

    assert recording.save_cut("freeze")["result"] == "completed"
    for part in ranges:
        assert run_workload(cluster, staying[0], "verify", **part)["versions"] == [page_count]
    assert "error" not in recording.export_region(cut)
    assert not (violations := check_history(load_history(cluster.directory / "history"))), violations
    cluster.run("restore", "--cut", cut, "--paused")
    assert run_workload(cluster, staying[0], "verify")["filled_page_count"] == len(leaving) * page_count
    log_message("the history is linearizable, a freeze completed, and the earlier cut restored")


def run_replacement(cluster: LocalCluster, recording: Recording, arguments: argparse.Namespace) -> None:
    gate = start_ocean(cluster, arguments)
    recording.start_recorders([0], operation_rate=200)
    for node in range(arguments.nodes):
        assert "error" not in recording.join_nodes([arguments.nodes + node])
        assert detach_and_destroy(cluster, recording, [node])[0]["result"] == "detached"
        recording.kill_recorders([node])
        if node < 2:
            recording.start_recorders([arguments.nodes + node], operation_rate=200)
    recording.wait_for_progress([arguments.nodes])
    assert recording.scan_registers(arguments.nodes)
    recording.kill_recorders(range(2 * arguments.nodes))
    check_ocean(cluster, arguments, gate)
    assert not (violations := check_history(load_history(cluster.directory / "history"))), violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=["waves", "replace"])
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--leaving", type=int, default=8, help="waves: at least the 5 controllers")
    parser.add_argument("--waves", type=int, default=3)
    parser.add_argument("--mebibytes", type=float, default=4, help="waves: the dirty pages of each leaving node")
    parser.add_argument("--disk-size", help="waves: a size at which some nodes must be refused")
    parser.add_argument("--tasks", type=int, default=8)
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's directory")
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        try:
            cluster.create(arguments.nodes, **({"disk_size": arguments.disk_size} if arguments.disk_size else {}))
            log_message(f"started {arguments.nodes} nodes; load average {os.getloadavg()[0]:.0f}")
            with Recording(cluster, cluster.directory / "history") as recording:
                (run_waves if arguments.scenario == "waves" else run_replacement)(cluster, recording, arguments)
        except BaseException:
            print(cluster.format_logs(), file=sys.stderr)
            raise


if __name__ == "__main__":
    main()
