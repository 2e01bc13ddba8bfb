"""Freezes and thaws that UPS servers cause, `floe wait-safe`, and the unattended return after an outage."""

import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import Json, LocalCluster
from harness.namespaces import NamespacedMachines
from harness.processes import get_program, wait_until
from harness.step_gate import StepGate
from harness.ups import MockApcupsd, MockUpsd, NutServer
from harness.workload import run_workload, start_workload, start_workload_job

DATA_DIRECTORY = Path("/usr/share/ferret-vis/data")
UPSMON_EXAMPLE = Path(__file__).parents[1] / "packaging/examples/upsmon.conf"


@pytest.fixture
def ups() -> Iterator[NutServer]:
    with NutServer() as server:
        yield server


def wait_for_status(cluster: LocalCluster, **expected: object) -> Json:
    def get_matching_status():
        status = cluster.get_status()
        return status if expected.items() <= status.items() else None

    return wait_until(get_matching_status, f"the status has {expected}")


def wait_for_ups(cluster: LocalCluster, **expected: object) -> None:
    wait_until(lambda: expected.items() <= cluster.get_status()["ups"][0].items(), f"the UPS has {expected}")


def assert_state_lasts(cluster: LocalCluster, state: str, seconds: float) -> None:
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        assert cluster.get_status()["state"] == state
        time.sleep(0.1)


def test_an_outage_freezes_and_the_recharged_battery_thaws(cluster, ups):
    cluster.create(4, ups=ups.url, checkpoint_interval="off")
    wait_for_status(cluster, protected=True)
    assert cluster.run("status").stdout.startswith("PROTECTED")
    writer = start_workload(cluster, 1, "dirty", size="4MiB")
    writer.wait_for_count(1000)
    # On a loaded machine, the reason can also be that the node did not answer within the timeout.
    wait_until(lambda: "not frozen" in cluster.run("wait-safe", "--timeout=200ms", exit_code=1).stdout, "it refuses")

    ups.set_status("OB")
    cluster.run("wait-safe", "--timeout", "2m")
    assert cluster.run("status").stdout.startswith("SAFE")
    assert "stays frozen" in cluster.run("thaw", exit_code=1).stderr
    ups.set_variable("battery.runtime", "20")
    ups.set_status("OL CHRG")
    assert_state_lasts(cluster, "frozen", 7)
    frozen_count = writer.get_count()

    ups.set_variable("battery.runtime", "150")
    assert wait_for_status(cluster, state="running", power_freeze=False)["deadline_seconds"] == 150
    writer.wait_for_count(frozen_count + 1000)
    count = writer.stop()["count"]
    assert run_workload(cluster, 0, "verify")["versions"] == [count]


def test_only_the_battery_token_freezes(cluster, ups):
    cluster.create(3, ups=ups.url, checkpoint_interval="off")
    for status, seconds in (("OL OFF", 10), ("OL LB RB", 2), ("CAL", 1), ("OL", 1)):
        ups.set_status(status)
        assert_state_lasts(cluster, "running", seconds)
    assert cluster.get_status()["last_cut"] is None
    ups.set_status("OB LB")
    wait_for_status(cluster, state="frozen")


def test_a_flapping_supply_causes_one_freeze_and_an_operators_freeze_never_thaws(cluster):
    # The mains must fail again within the 5 s after which it counts as stable, and NUT's driver adds its own delay.
    with MockUpsd({"ups.status": "OL", "battery.runtime": "600", "battery.charge": "100"}) as ups:
        cluster.create(3, ups=ups.url, checkpoint_interval="off")
        ups.variables["ups.status"] = "OB"
        wait_for_status(cluster, state="frozen", last_cut=1)
        for status in ("OL", "OB") * 3:
            ups.variables["ups.status"] = status
            wait_for_ups(cluster, status=status)
            assert cluster.get_status()["state"] == "frozen"
        cluster.run("freeze")
        ups.variables["ups.status"] = "OL"
        assert_state_lasts(cluster, "frozen", 8)
        cluster.run("thaw")
        wait_for_status(cluster, state="running", last_cut=1)


def test_silence_is_reported_and_does_not_end_an_outage(cluster, ups):
    cluster.create(3, ups=ups.url)
    wait_for_status(cluster, protected=True)
    ups.send_signal("upsd", signal.SIGSTOP)
    assert "silent" in wait_for_status(cluster, protected=False, last_cut=1)["unprotected_reason"]
    assert cluster.run("status").stdout.startswith("UNPROTECTED")
    ups.send_signal("upsd", signal.SIGCONT)
    wait_for_status(cluster, protected=True)

    ups.set_status("OB")
    wait_for_status(cluster, state="frozen")
    wait_until(lambda: all("reports \"OB\"" in log.read_text() for log in cluster.directory.glob("node*/log")), "OB")
    ups.kill("dummy-ups")
    wait_for_ups(cluster, silent=True, source="battery")
    status = cluster.get_status()["ups"][0]
    assert "DRIVER-NOT-CONNECTED" in status["problem"]
    assert_state_lasts(cluster, "frozen", 2)
    assert cluster.get_status()["ups"][0]["remaining_seconds"] < status["remaining_seconds"] - 1
    cluster.run("thaw")
    assert_state_lasts(cluster, "running", 2)


def test_any_of_several_upses_freezes_after_the_leader_is_lost(cluster, ups):
    with MockApcupsd() as apcupsd:
        cluster.run("up", "--nodes", 4, "--ups", ups.url, "--ups", apcupsd.url, "--checkpoint-interval", "off")
        leader = wait_for_status(cluster, protected=True, deadline_seconds=180)["leader"]
        apcupsd.variables["STATUS"] = "ONBATT "
        wait_for_status(cluster, state="frozen")
        cluster.kill_nodes(leader)
        apcupsd.variables["STATUS"] = "ONLINE "
        cluster.run("up", "--node", leader)
        wait_for_status(cluster, state="running", generation=2, protected=True)


def test_a_machine_that_does_not_return_with_the_mains_is_left_out(cluster, ups):
    cluster.create(4, ups=ups.url, node_timeout="3s", checkpoint_interval="off")
    run_workload(cluster, 3, "dirty", size="1MiB", count=256)
    ups.set_status("OB")
    cluster.run("wait-safe", "--timeout", "2m")
    cluster.kill_nodes(3)
    wait_until(lambda: cluster.get_status()["nodes"][3]["state"] == "unreachable", "the leader misses the node")
    assert_state_lasts(cluster, "frozen", 4)
    ups.set_status("OL")
    wait_for_status(cluster, state="running", generation=2)
    assert run_workload(cluster, 0, "verify")["versions"] == [256]


def test_a_failed_freeze_is_retried_while_the_power_lasts(cluster, ups):
    cluster.create(4, ups=ups.url, deadline="2s", node_timeout="10m", checkpoint_interval="off")
    run_workload(cluster, 3, "dirty", size="1MiB", count=256)
    cluster.pause_nodes(3)
    ups.set_status("OB")
    wait_until(lambda: "did not complete" in cluster.format_logs(), "an attempt fails")
    assert cluster.get_status()["state"] == "freezing"
    cluster.resume_nodes(3)
    cluster.run("wait-safe", "--timeout", "2m")
    cluster.cut_power()
    cluster.power_on()  # Still on battery, so it freezes again.
    wait_for_status(cluster, state="frozen", generation=2)
    assert run_workload(cluster, 0, "verify")["versions"] == [256]


def test_a_falling_runtime_ends_the_wait_for_a_step_boundary(cluster, ups):
    cluster.create(3, ups=ups.url, deadline="10m", checkpoint_interval="off")
    start_workload_job(cluster, "slow", 3, "dirty", size="1MiB", steps=2, rate=100)  # It never ends a step.
    wait_until(lambda: cluster.get_status()["dirty_bytes"] > 0, "the job is in its step")
    ups.set_status("OB")
    wait_for_status(cluster, state="freezing")
    ups.set_variable("battery.runtime", "4")
    cluster.run("wait-safe", "--timeout", "2m")


def test_upsmon_halts_only_after_the_freeze_and_no_thaw_follows(cluster, ups):
    cluster.create(4, ups=ups.url, node_timeout="10m", checkpoint_interval="off")
    run_workload(cluster, 3, "dirty", size="1MiB", count=256)
    command_marker, halt_marker = ups.directory / "waiting", ups.directory / "halted"
    text = UPSMON_EXAMPLE.read_text()
    for old, new in {
        "ups@10.0.0.1": ups.name,
        "secret secondary": "secret primary",
        "/etc/killpower": ups.directory / "killpower",
        "/sbin/runuser -u floe -- /usr/bin/floe": f"touch {command_marker}; {get_program('floe')}",
        "/var/lib/floe": cluster.directory,
        "/sbin/shutdown -h +0": f"touch {halt_marker}",
    }.items():
        assert old in text
        text = text.replace(old, str(new))
    cluster.pause_nodes(3)  # The freeze needs its pages.
    ups.start_upsmon(text)
    ups.set_status("OB LB")
    wait_until(command_marker.exists, "upsmon runs its shutdown command")
    wait_for_status(cluster, state="freezing")
    assert_state_lasts(cluster, "freezing", 1)
    assert not halt_marker.exists()
    cluster.resume_nodes(3)
    wait_until(halt_marker.exists, "upsmon halts the machine")
    assert cluster.get_status()["state"] == "frozen"

    ups.stop()  # Only a restart clears the forced shutdown.
    ups.start_on_mains()
    wait_until(lambda: "to halt" in cluster.run("status").stdout, "only the halt prevents the thaw")
    assert_state_lasts(cluster, "frozen", 1)


def test_wait_safe_is_answered_by_the_local_node_alone(cluster):
    cluster.create(4)
    cluster.run("detach", 3)
    environment = {**os.environ, "FLOE_SOCKET": str(cluster.get_socket(3))}
    subprocess.run([get_program("floe"), "wait-safe", "--timeout", "10s"], env=environment, check=True)
    cluster.run("wait-safe", "--timeout", "100ms", exit_code=1)
    cluster.run("freeze")
    cluster.kill_nodes(0, 1)
    cluster.run("wait-safe", "--timeout", "1m")


def test_the_ocean_model_survives_an_outage_with_nobody_present(tmp_path):
    model = [get_program("floe-ocean"), "--steps", "6000", "--relief", DATA_DIRECTORY / "etopo120.cdf"]
    model += ["--winds", DATA_DIRECTORY / "coads_climatology.cdf"]
    reference = subprocess.check_output([*model, "--reference", "--output", tmp_path / "reference.nc"], text=True)
    with NamespacedMachines(5) as machines:
        # NUT's programs cannot drop the privileges of a mapped root.
        prefix = [*machines.bridge_prefix, "unshare", "--map-user=1", "--map-group=1"]
        with NutServer(machines.bridge_host, prefix) as ups:
            machines.initialize(5, ups=ups.url)
            for node in range(5):
                machines.start(node)
            machines.wait_for_active_nodes(5)
            output = tmp_path / "ocean.nc"
            gate = StepGate(tmp_path, 3000)
            command = [*gate.command_prefix, *model, "--output", output]
            machines.run("run", "--name=ocean", "--tasks=5", "--background", "--", *command)
            wait_until(lambda: machines.get_status()["jobs"][0]["step_index"] >= 100, "the model runs")

            ups.set_status("OB")
            for node in range(5):  # Each machine halts as soon as it may.
                machines.run("wait-safe", "--halt", node=node)
                machines.cut_power(node)
            assert not output.exists()

            ups.set_status("OL")
            for node in (3, 1, 4, 2, 0):
                machines.start(node)
                time.sleep(0.3)
            machines.wait_for_active_nodes(5)
            assert 100 <= machines.get_status()["jobs"][0]["step_index"] < 6000
            gate.open()
            wait_until(lambda: [job["state"] for job in machines.get_status().get("jobs", [])] == ["done"], "it ends")
            assert machines.get_status()["generation"] == 2
            log = machines.run("logs", "ocean").stdout
    assert re.findall(r"sha256=\w+", log) == re.findall(r"sha256=\w+", reference) != []
