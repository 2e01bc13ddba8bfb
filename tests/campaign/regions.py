"""Creates and deletes small regions, and compares the cluster's regions with the acknowledged changes."""

import itertools
import os
import random
import subprocess
from typing import Optional

from campaign.history import ViolationError
from harness import LocalCluster, get_program

PAGE_COUNT = 2
REGION_SIZE = PAGE_COUNT * 4096
TIMEOUT_SECONDS = 120.0


class RegionSet:
    """For one thread at a time. A change that fails has an unknown outcome, so its region is no longer checked."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._path = cluster.directory / "region-contents"
        self.expected_contents: dict[str, Optional[bytes]] = {}  # None if the region must be absent.

    def create_region(self, name: str, node: int) -> None:
        """Calls floe_open_region on `node` and writes nothing, so only the control plane knows of the change."""
        options = [f"--log={os.devnull}", "--id=1", f"--region={name}", f"--pages={PAGE_COUNT}", "--scan-only"]
        process = self._cluster.start_client(node, get_program("campaign_recorder"), *options)
        process.communicate(timeout=TIMEOUT_SECONDS)
        self._record_change(name, bytes(REGION_SIZE), process.returncode)

    def import_region(self, name: str) -> None:
        contents = random.Random(name).randbytes(REGION_SIZE)
        self._path.write_bytes(contents)
        self._record_change(name, contents, self._run_command("import", name, str(self._path)).returncode)

    def delete_region(self, name: str) -> None:
        self._record_change(name, None, self._run_command("delete", name).returncode)

    def delete_regions(self) -> None:
        for name in [name for name, contents in self.expected_contents.items() if contents is not None]:
            self.delete_region(name)

    def check_regions(self) -> None:
        """Raises ViolationError unless the running cluster has `expected_contents`, at disjoint addresses."""
        regions = {region["name"]: region for region in self._cluster.get_status()["regions"]}
        ranges = sorted((int(str(region["address"]), 0), region["size"], name) for name, region in regions.items())
        for (address, size, name), (next_address, _, next_name) in itertools.pairwise(ranges):
            if address + size > next_address:
                raise ViolationError("wrong-region", f"{name} overlaps {next_name} at {next_address:#x}")
        for name, contents in self.expected_contents.items():
            if (name in regions) != (contents is not None):
                state = "present" if name in regions else "absent"
                raise ViolationError("wrong-region", f"{name} is {state}; the regions are {sorted(regions)}")
            if contents is not None:
                self._cluster.run("export", name, self._path, timeout=TIMEOUT_SECONDS)
                if self._path.read_bytes() != contents:
                    raise ViolationError("wrong-region", f"{name} differs from its acknowledged contents")

    def _run_command(self, *arguments: str) -> "subprocess.CompletedProcess[str]":
        return self._cluster.run(*arguments, exit_code=None, timeout=TIMEOUT_SECONDS)

    def _record_change(self, name: str, contents: Optional[bytes], exit_code: int) -> None:
        self.expected_contents.pop(name, None)
        if exit_code == 0:
            self.expected_contents[name] = contents
