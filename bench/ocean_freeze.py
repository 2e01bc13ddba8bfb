#!/usr/bin/python3
"""Times the main job: floe-ocean runs at full speed, an alarm freezes it, the power and two disks are lost, and the
restored model must end with the digest of an uninterrupted process."""

import argparse
import dataclasses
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
TIMED_STEP_COUNT = 25
TASK_BYTES_PER_RELIEF_BYTE = 4


@dataclasses.dataclass
class Measurement:
    step_index: int
    dirty_bytes: int
    seconds: float
    predicted_seconds: float
    roofline_seconds: float
    step_seconds: float
    power_on_seconds: float = 0


LABELS = {
    "step_index": "The step of the cut",
    "dirty_bytes": "Dirty bytes",
    "seconds": "Freeze, s",
    "predicted_seconds": "Its prediction, s",
    "roofline_seconds": "Its roofline, s",
    "step_seconds": "One step, s",
    "power_on_seconds": "From the start of `floe up` to the end of the first step, s",
}


def make_ocean_command(arguments: argparse.Namespace, output: Path) -> list[str]:
    return [
        str(get_program("floe-ocean")),
        f"--relief={DATA_DIRECTORY / arguments.relief}",
        f"--winds={DATA_DIRECTORY / 'coads_climatology.cdf'}",
        f"--steps={arguments.steps}",
        f"--output={output}",
    ]


def wait_for_step(cluster: LocalCluster, step_index: int) -> Json:
    """Returns the next status that shows `step_index`. On an overloaded machine a status may lack the job."""

    def find_status() -> Optional[Json]:
        status = cluster.get_status()
        assert all(job["state"] != "failed" for job in status["jobs"]), status["jobs"]
        return status if any(job["step_index"] >= step_index for job in status["jobs"]) else None

    return wait_until(find_status, f"the model reaches step {step_index}")


def measure_freeze(cluster: LocalCluster, arguments: argparse.Namespace) -> Measurement:
    first_step_index = wait_for_step(cluster, WARM_UP_STEP_COUNT)["jobs"][0]["step_index"]
    status, run_seconds = time_call(lambda: wait_for_step(cluster, first_step_index + TIMED_STEP_COUNT))
    _, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
    job = wait_for_step(cluster, 0)["jobs"][0]
    assert job["state"] != "done", "the model ended before the freeze: raise --steps"
    dirty_sizes = [node["dirty_bytes"] for node in status["nodes"]]
    return Measurement(
        step_index=job["step_index"],
        dirty_bytes=sum(dirty_sizes),
        seconds=seconds,
        predicted_seconds=status["predicted_freeze_seconds"],
        roofline_seconds=get_roofline_seconds(arguments, dirty_sizes),
        step_seconds=run_seconds / (status["jobs"][0]["step_index"] - first_step_index),
    )


def measure_job(arguments: argparse.Namespace) -> Measurement:
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        command = make_ocean_command(arguments, cluster.directory / "ocean.nc")
        cluster.run("run", "--name=ocean", "--tasks", arguments.tasks, "--background", "--", *command)
        measurement = measure_freeze(cluster, arguments)
        cluster.cut_power()
        print(f"frozen in {measurement.seconds:.3f} s; restoring", file=sys.stderr)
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
    parser.add_argument("--steps", type=int, default=150)
    arguments = parser.parse_args(words)
    task_bytes = arguments.tasks * TASK_BYTES_PER_RELIEF_BYTE * (DATA_DIRECTORY / arguments.relief).stat().st_size
    if task_bytes > os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2:
        parser.error(f"the tasks need {task_bytes >> 30} GiB, over half of the memory: lower --tasks or --relief")
    return arguments


if __name__ == "__main__":
    print_fields(measure_job(parse_arguments()), LABELS)
    print("bit-identical to one process")
