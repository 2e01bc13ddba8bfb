#!/usr/bin/python3
"""Times the main job: floe-ocean runs at full speed, an alarm freezes it, the power and two disks are lost, and the
restored model must end with the digest of an uninterrupted process.

The roofline is that of the raw bytes written since the last cut, before compression, discards and cold writeback. For a
model in its steady state: --nodes 8 --tasks 8 --relief etopo20.cdf --refine 3 --checkpoint --alarm-step 1000
"""

import argparse
import dataclasses
import math
import os
import re
import subprocess
import sys
import time
from pathlib import Path
from typing import Optional

from cluster_options import add_cluster_options, create_cluster, get_roofline_seconds, print_fields, time_call
from harness.cluster import Json, LocalCluster
from harness.processes import get_program, wait_until

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
WARM_UP_STEP_COUNT = 10
PAGE_SIZE = 4096
STATE_BYTES_PER_CELL = 3 * 8
TASK_BYTES_PER_RELIEF_BYTE = 4


@dataclasses.dataclass
class Measurement:
    step_index: int
    written_bytes: int
    dirty_bytes: int
    flushed_bytes: int
    seconds: float
    predicted_seconds: float
    roofline_seconds: float
    roofline_ratio: float
    step_seconds: float
    power_on_seconds: float = 0


LABELS = {
    "step_index": "The step of the cut",
    "written_bytes": "Raw bytes written since the last cut",
    "dirty_bytes": "Dirty bytes",
    "flushed_bytes": "Flushed bytes, before compression",
    "seconds": "Freeze, s",
    "predicted_seconds": "Its prediction, s",
    "roofline_seconds": "Its roofline, s",
    "roofline_ratio": "Freeze over roofline",
    "step_seconds": "One step, s",
    "power_on_seconds": "From the start of `floe up` to the end of the first step, s",
}


def make_ocean_command(arguments: argparse.Namespace, output: Path) -> list[str]:
    return [
        str(get_program("floe-ocean")),
        f"--relief={DATA_DIRECTORY / arguments.relief}",
        f"--winds={DATA_DIRECTORY / 'coads_climatology.cdf'}",
        f"--steps={arguments.alarm_step + arguments.later_steps}",
        f"--refine={arguments.refine}",
        f"--output={output}",
    ]


def wait_for_step(cluster: LocalCluster, step_index: int) -> Json:
    """Returns the next status that shows `step_index`. On an overloaded machine a status may lack the job."""

    def find_status() -> Optional[Json]:
        status = cluster.get_status()
        assert all(job["state"] != "failed" for job in status["jobs"]), status["jobs"]
        return status if any(job["step_index"] >= step_index for job in status["jobs"]) else None

    return wait_until(find_status, f"the model reaches step {step_index}")


def count_written_bytes(cluster: LocalCluster, arguments: argparse.Namespace, status: Json) -> int:
    """Both time levels; with no checkpoint, also the coefficients."""
    if not arguments.checkpoint:
        return PAGE_SIZE * sum(int(node["owned_pages"]) for node in status["nodes"])
    output = cluster.run("logs", "ocean")
    ((column_count, row_count),) = re.findall(r"(\d+) x (\d+) cells", output.stdout + output.stderr)
    return 2 * int(row_count) * PAGE_SIZE * math.ceil(STATE_BYTES_PER_CELL * (int(column_count) + 2) / PAGE_SIZE)


def measure_freeze(cluster: LocalCluster, arguments: argparse.Namespace) -> Measurement:
    wait_for_step(cluster, WARM_UP_STEP_COUNT)
    if arguments.checkpoint:
        cluster.run("pause", "ocean")  # Otherwise the model could pass --alarm-step during the checkpoint.
        cluster.run("checkpoint")
        cluster.run("resume", "ocean")
    first_step_index = wait_for_step(cluster, cluster.get_job("ocean")["step_index"] + 2)["jobs"][0]["step_index"]
    status, run_seconds = time_call(lambda: wait_for_step(cluster, max(arguments.alarm_step, first_step_index + 1)))
    freeze, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
    job = wait_for_step(cluster, 0)["jobs"][0]
    assert job["state"] != "done", "the model ended before the freeze: raise --later-steps"
    written_bytes = count_written_bytes(cluster, arguments, status)
    written_sizes = [written_bytes * node["task_count"] // arguments.tasks for node in status["nodes"]]
    roofline_seconds = get_roofline_seconds(arguments, written_sizes)
    return Measurement(
        step_index=job["step_index"],
        written_bytes=written_bytes,
        dirty_bytes=sum(node["dirty_bytes"] for node in status["nodes"]),
        flushed_bytes=freeze["flushed_bytes"],
        seconds=seconds,
        predicted_seconds=status["predicted_freeze_seconds"],
        roofline_seconds=roofline_seconds,
        roofline_ratio=seconds / roofline_seconds if roofline_seconds else math.nan,
        step_seconds=run_seconds / (status["jobs"][0]["step_index"] - first_step_index),
    )


def measure_job(arguments: argparse.Namespace) -> Measurement:
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        command = make_ocean_command(arguments, cluster.directory / "ocean.nc")
        cluster.run("run", "--name=ocean", "--tasks", arguments.tasks, "--background", "--", *command)
        measurement = measure_freeze(cluster, arguments)
        cluster.cut_power()
        print(f"frozen in {measurement.seconds:.3f} s, {measurement.roofline_ratio:.2f}x the roofline", file=sys.stderr)
        cluster.wipe_disks(arguments.nodes - 2, arguments.nodes - 1)

        start_time = time.monotonic()
        cluster.power_on()
        wait_for_step(cluster, measurement.step_index + 1)
        measurement.power_on_seconds = time.monotonic() - start_time
        reference_command = [*make_ocean_command(arguments, cluster.directory / "reference.nc"), "--reference"]
        reference = subprocess.run(reference_command, capture_output=True, text=True, check=True)
        cluster.run("wait", "ocean")
        expected_digest, digest = re.findall(r"sha256=(\w+)", reference.stdout + cluster.run("logs", "ocean").stdout)
        assert digest == expected_digest, f"the digest is {digest}, not {expected_digest}"
        return measurement


def parse_arguments(words: Optional[list[str]] = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=256, deadline=240)
    parser.add_argument("--relief", default="etopo5.cdf", help="a file of ferret-datasets")
    parser.add_argument("--tasks", type=int, default=256, help="each reads the whole relief when it starts")
    parser.add_argument("--refine", type=int, default=1)
    parser.add_argument("--checkpoint", action="store_true", help="save the initial state first, as in a long run")
    parser.add_argument("--alarm-step", type=int, default=35)
    parser.add_argument("--later-steps", type=int, default=200, help="the number of steps after --alarm-step")
    arguments = parser.parse_args(words)
    task_bytes = arguments.tasks * TASK_BYTES_PER_RELIEF_BYTE * (DATA_DIRECTORY / arguments.relief).stat().st_size
    if task_bytes > os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2:
        parser.error(f"the tasks need {task_bytes >> 30} GiB, over half of the memory: lower --tasks or --relief")
    return arguments


if __name__ == "__main__":
    print_fields(measure_job(parse_arguments()), LABELS)
    print("bit-identical to one process")
