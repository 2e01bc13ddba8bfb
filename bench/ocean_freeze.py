#!/usr/bin/python3
"""Times the main job: floe-ocean runs at full speed, an alarm freezes it, the power and two disks are lost, and the
restored model must end with the digest of an uninterrupted process."""

import argparse
import re
import subprocess
import time
from pathlib import Path
from typing import Optional

from cluster_options import MEBIBYTE, add_cluster_options, create_cluster, get_roofline_seconds, time_call
from harness.cluster import Json, LocalCluster
from harness.processes import get_program, wait_until

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
WARM_UP_STEP_COUNT = 20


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


def measure_freeze(cluster: LocalCluster, arguments: argparse.Namespace) -> int:
    """Returns the step index of the cut."""
    status = wait_for_step(cluster, WARM_UP_STEP_COUNT)
    report, seconds = time_call(lambda: cluster.run_json("freeze", "--alarm"))
    job = wait_for_step(cluster, 0)["jobs"][0]
    assert job["state"] != "done", "the model ended before the freeze: raise --steps"
    dirty_sizes = [node["dirty_bytes"] for node in status["nodes"]]
    print(
        f"freeze at step {job['step_index']}: {seconds:.3f} s for {sum(dirty_sizes) / MEBIBYTE:.0f} MiB dirty "
        f"({report['flushed_bytes'] / MEBIBYTE:.0f} flushed); predicted {status['predicted_freeze_seconds']:.2f} s; "
        f"roofline {get_roofline_seconds(arguments, dirty_sizes):.3f} s"
    )
    return int(job["step_index"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_cluster_options(parser, node_count=256, deadline=240)
    parser.add_argument("--relief", default="etopo5.cdf", help="a file of ferret-datasets")
    parser.add_argument("--steps", type=int, default=150)
    arguments = parser.parse_args()
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        command = make_ocean_command(arguments, cluster.directory / "ocean.nc")
        cluster.run("run", "--name=ocean", "--tasks", arguments.nodes, "--background", "--", *command)
        step_index = measure_freeze(cluster, arguments)
        cluster.cut_power()
        cluster.wipe_disks(arguments.nodes - 2, arguments.nodes - 1)

        start_time = time.monotonic()
        cluster.power_on()
        wait_for_step(cluster, step_index + 1)
        print(f"the first step ended {time.monotonic() - start_time:.1f} s after the start of `floe up`")
        reference_command = [*make_ocean_command(arguments, cluster.directory / "reference.nc"), "--reference"]
        reference = subprocess.run(reference_command, capture_output=True, text=True, check=True)
        cluster.run("wait", "ocean")
        outputs = reference.stdout + cluster.run("logs", "ocean").stdout
        expected_digest, digest = re.findall(r"sha256=(\w+)", outputs)
        assert digest == expected_digest, f"the digest is {digest}, not {expected_digest}"
        print(f"bit-identical to one process; {outputs.split()[-1]}")


if __name__ == "__main__":
    main()
