"""A short fault campaign: one round of each scenario."""

import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "scripts" / "fault-campaign"

# The scenarios of a group share one cluster, so each starts from the state that the previous one left.
SCENARIO_GROUPS = [
    "freeze restore detach power-cut power-cut-disk-loss rollback",
    "short-pause long-pause short-partition long-partition reader-loss",
    "fencing kill kill-process kill-disk-loss interrupted-restore interrupted-detach",
    "alarm alarm-laptop stencil",
]


@pytest.mark.parametrize("group", SCENARIO_GROUPS)
def test_campaign_keeps_every_promise(group):
    scenarios = group.split()
    command = [SCRIPT, "--nodes=6", "--seconds=inf", f"--rounds={len(scenarios)}", "--scenarios", *scenarios]
    with subprocess.Popen(command) as campaign:
        try:
            assert campaign.wait() == 0
        finally:
            campaign.terminate()  # After a timeout, this lets the campaign stop its cluster.
