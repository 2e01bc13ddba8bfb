"""Simulator seeds of open bugs. Any change can shift what a seed draws, so a pass does not show a fix."""

import subprocess

import pytest

from harness.processes import get_program

REASON_BY_SEED = {
    41009064: "L103: an alarm's freeze fails if a laptop is joining",
    41009614: "H104: an alarm drops an idle node whose link to the leader has just broken",
}


@pytest.mark.parametrize("seed", [
    pytest.param(seed, marks=pytest.mark.xfail(reason=reason, strict=False)) for seed, reason in REASON_BY_SEED.items()
])
def test_the_freeze_of_an_alarm_completes(seed):
    assert subprocess.run([get_program("floe-sim"), f"--seeds={seed}"]).returncode == 0
