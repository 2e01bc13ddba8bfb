"""A charger that supplies less than the machine draws."""

import pytest

from harness import wait_until
from harness.battery import wait_for_node_states, write_supply


def test_laptop_whose_low_charge_falls_on_a_charger_detaches(cluster):
    def set_capacity(percent):
        write_supply(cluster, 3, status="Charging", capacity=percent)
        charge = pytest.approx(percent / 100)
        wait_until(lambda: cluster.get_status()["nodes"][3]["battery_charge"] == charge, "the node reads the charge")

    cluster.create(3)
    cluster.run("up", "--node", 3, "--battery")
    write_supply(cluster, 3, "AC", online=1, type="Mains")
    for percent in (3, 6, 5, 9):
        set_capacity(percent)
        assert cluster.get_status()["nodes"][3]["state"] == "active"
    set_capacity(8)
    write_supply(cluster, 3, capacity=7)
    wait_for_node_states(cluster, [3], "detached")
    write_supply(cluster, 3, capacity=25)
    wait_for_node_states(cluster, [3], "active")
