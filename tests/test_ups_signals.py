"""UPS servers whose reports are wrong or late, and machines that can switch the UPS off."""

import time

import pytest

from harness.processes import run_floe, wait_until
from harness.ups import MockApcupsd, MockUpsd, NutServer
from harness.workload import run_workload


def wait_for_state(cluster, state):
    wait_until(lambda: cluster.get_status()["state"] == state, f"the cluster is {state}", timeout=60)


def create_protected_cluster(cluster, ups, node_count=3, **options):
    cluster.create(node_count, ups=ups.url, checkpoint_interval="off", **options)
    wait_until(lambda: cluster.get_status()["protected"], "the cluster is protected", timeout=60)


@pytest.mark.parametrize("status", ["OL DISCHRG", "OL"])
def test_a_falling_charge_freezes_whatever_the_status(cluster, status):
    with NutServer() as ups:
        ups.set_status(status)
        create_protected_cluster(cluster, ups)
        run_workload(cluster, 1, "dirty", size="1MiB", count=256)
        assert cluster.get_status()["last_cut"] is None
        for charge in (97, 94, 91, 88):
            ups.set_variable("battery.charge", str(charge))
            time.sleep(0.5)
        wait_for_state(cluster, "frozen")
        assert "its battery is discharging" in cluster.run("thaw", exit_code=1).stderr
        ups.set_status("OL CHRG")
        ups.set_variable("battery.charge", "89")
        wait_for_state(cluster, "running")
        cluster.cut_power()
        cluster.power_on()
        assert run_workload(cluster, 0, "verify")["versions"] == [256]


def test_a_runtime_that_is_always_zero_leaves_the_configured_deadline(cluster):
    with NutServer() as ups:
        ups.set_variable("battery.runtime", "0")
        create_protected_cluster(cluster, ups)
        assert cluster.get_status()["deadline_seconds"] == 240
        ups.set_status("OB")
        wait_for_state(cluster, "frozen")
        assert cluster.get_status()["ups"][0]["remaining_seconds"] > 120


def test_a_latched_forced_shutdown_is_named_and_ends_with_a_restart_of_the_server(cluster):
    with NutServer() as ups:
        create_protected_cluster(cluster, ups)
        ups.force_shutdown()
        wait_for_state(cluster, "frozen")
        error = cluster.run("thaw", exit_code=1).stderr
        assert "forced shutdown" in error and "restart upsd" in error
        assert "restart upsd" in cluster.run("status").stdout
        ups.stop()
        ups.start_on_mains()
        wait_for_state(cluster, "running")


def test_the_polling_period_of_snmp_ups_shortens_the_deadline(cluster):
    with MockUpsd({"driver.name": "snmp-ups", "driver.parameter.pollfreq": "40", "ups.status": "OL"}) as ups:
        create_protected_cluster(cluster, ups)
        assert cluster.get_status()["deadline_seconds"] == 240 - 42
        assert "up to 42 s late" in cluster.run("doctor").stdout


def test_an_outage_that_apcupsd_reports_late_counts_from_its_previous_poll(cluster):
    with MockApcupsd() as ups:
        ups.variables.update(DRIVER="SNMP UPS Driver", TIMELEFT="30.0 Minutes")
        create_protected_cluster(cluster, ups)
        assert cluster.get_status()["deadline_seconds"] == 180
        ups.variables["STATUS"] = "ONBATT "
        wait_for_state(cluster, "frozen")
        assert cluster.get_status()["ups"][0]["remaining_seconds"] < 180


def test_a_detached_upsmon_primary_halts_only_after_the_freeze(cluster):
    with NutServer() as ups:
        create_protected_cluster(cluster, ups, 5, node_timeout="10m")
        cluster.run("detach", 4)
        environment = {"FLOE_SOCKET": str(cluster.get_socket(4))}
        run_floe("wait-safe", "--halt", "--timeout=1m", environment=environment)  # The UPS is on the mains.
        run_workload(cluster, 3, "dirty", size="1MiB", count=256)
        cluster.pause_nodes(3)  # The freeze needs its pages.
        ups.set_status("OB LB")
        run_floe("wait-safe", "--halt", "--timeout=4s", environment=environment, exit_code=1)
        cluster.resume_nodes(3)
        run_floe("wait-safe", "--halt", "--timeout=2m", environment=environment)
        cluster.cut_power()
        cluster.power_on()
        assert run_workload(cluster, 0, "verify")["versions"] == [256]


@pytest.mark.parametrize("has_cluster", [False, True])
def test_an_upsmon_primary_without_a_running_node_waits_for_its_whole_timeout(cluster, has_cluster):
    if has_cluster:
        cluster.create(1)
        cluster.cut_power()
    start_time = time.monotonic()
    cluster.run("wait-safe", "--halt", "--timeout=3s", exit_code=1)
    assert time.monotonic() - start_time >= 3


@pytest.mark.parametrize("status, cause", [("OL OVER", "overloaded"), ("OL CHRG LB", "the battery is low")])
def test_a_ups_that_cannot_carry_the_load_gives_no_protection(cluster, status, cause):
    with MockUpsd({"ups.status": "OL"}) as ups:
        create_protected_cluster(cluster, ups)
        ups.variables["ups.status"] = status
        wait_until(lambda: cause in cluster.get_status()["unprotected_reason"], "the status names it", timeout=30)


def test_a_reply_that_ends_after_the_status_keeps_the_deadline(cluster):
    class SlowVariables(dict):
        def __contains__(self, name):
            time.sleep(0 if name == "ups.status" else 2)
            return super().__contains__(name)

    with MockUpsd({"ups.status": "OL", "battery.runtime": "20"}) as ups:
        create_protected_cluster(cluster, ups)
        ups.variables = SlowVariables({**ups.variables, "ups.status": "OL CHRG"})
        wait_until(lambda: cluster.get_status()["ups"][0]["status"] == "OL CHRG", "a partial reply has arrived")
        status = cluster.get_status()
        assert status["deadline_seconds"] == 20
        assert "incomplete" in status["unprotected_reason"]
        ups.variables["ups.status"] = "OB"
        wait_for_state(cluster, "frozen")


def test_each_server_that_falls_silent_starts_a_checkpoint(cluster):
    with MockUpsd({"ups.status": "OL"}) as first, MockUpsd({"ups.status": "OL"}) as second:
        cluster.run("up", "--nodes", 3, "--ups", first.url, "--ups", second.url, "--checkpoint-interval", "1h")
        wait_until(lambda: cluster.get_status()["protected"], "the cluster is protected", timeout=60)
        for ups in (first, second):
            previous_cut = cluster.get_status()["last_cut"]
            ups.variables.clear()
            wait_until(lambda: cluster.get_status()["last_cut"] != previous_cut, "a checkpoint completes", timeout=30)
