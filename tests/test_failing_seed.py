"""A seed of the simulator that shows an open bug."""

import subprocess

import pytest

from harness import get_program


# A change of timing can shift what the seed draws. If it then passes, script its faults instead of deleting it.
@pytest.mark.xfail(reason="no leader is elected if the only controller dies as the ensemble regrows", strict=True)
def test_alarm_completes_if_nodes_die_while_the_ensemble_regrows():
    command = [get_program("floe-sim"), "--events", "view-change-alarm", "--seeds", "307"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
