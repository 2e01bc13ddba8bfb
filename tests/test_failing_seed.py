"""A seed of the simulator that shows an open bug."""

import subprocess

import pytest

from harness import get_program


# Not strict, because a change of the product or of libm shifts what a seed draws.
@pytest.mark.xfail(reason="W371: an alarm's freeze reports a failure as rebooted nodes return", strict=False)
def test_alarm_completes_while_seven_idle_nodes_reboot():
    result = subprocess.run([get_program("floe-sim"), "--seeds", "54005841"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
