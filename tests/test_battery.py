"""Battery nodes: sysfs batteries, and suspends that a mock of logind announces on a private bus."""

import contextlib
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import dbus
import dbus.lowlevel
import pytest

from harness.battery import wait_for_node_states, write_supply
from harness.cluster import LocalCluster
from harness.processes import wait_until
from harness.workload import PAGE_SIZE, run_workload, start_workload, start_workload_job

MANAGER = "org.freedesktop.login1.Manager"
PACKAGING_DIRECTORY = Path(__file__).parents[1] / "packaging"


@pytest.fixture
def logind(monkeypatch, tmp_path) -> Iterator[dbus.Interface]:
    """Yields the mock's manager object. It grants a delay of 5 s."""
    address = f"unix:path={tmp_path}/bus"
    monkeypatch.setenv("DBUS_SYSTEM_BUS_ADDRESS", address)
    with contextlib.ExitStack() as stack:

        def start_process(*command: str) -> None:
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(process.kill)

        start_process("dbus-daemon", "--session", "--nofork", f"--address={address}")
        wait_until((tmp_path / "bus").exists, "the bus listens")
        start_process(sys.executable, "-m", "dbusmock", "--system", "--template", "logind")
        bus = dbus.bus.BusConnection(address)
        wait_until(lambda: bus.name_has_owner("org.freedesktop.login1"), "the mock has its name")
        manager = bus.get_object("org.freedesktop.login1", "/org/freedesktop/login1", introspect=False)
        mock = dbus.Interface(manager, "org.freedesktop.DBus.Mock")
        mock.AddProperty(MANAGER, "InhibitDelayMaxUSec", dbus.UInt64(5_000_000), signature="ssv")
        yield mock


def add_laptop_with_logind(cluster: LocalCluster, node: int) -> None:
    defaults = cluster.directory / "cluster.toml"
    defaults.write_text(defaults.read_text().replace("logind = false", "logind = true"))
    cluster.run("up", "--node", node, "--battery")


def get_dirty_limit(cluster: LocalCluster, node: int) -> int:
    """Returns the most credit that the node would accept. The status shows only what an idle node was granted."""
    log = (cluster.get_node_directory(node) / "log").read_text()
    return PAGE_SIZE * int(["0", *re.findall(r"this node can flush (\d+) dirty pages", log)][-1])


def test_battery_nodes_that_run_low_together_leave_and_rejoin_when_charged(cluster):
    battery_nodes = range(3, 9)
    cluster.create(3)
    cluster.run("up", "--node", "3-8", "--battery")
    start_workload_job(cluster, "job", 6, "dirty", "--on=3-8", region="job", size="3MiB", steps=10**6, count=10)
    for node in battery_nodes:
        run_workload(cluster, node, "dirty", region=f"region{node}", size="1MiB", count=300)
    for node in battery_nodes:
        write_supply(cluster, node, status="Discharging", capacity=4)
    wait_for_node_states(cluster, battery_nodes, "detached")

    cluster.kill_nodes(6, 7, 8)
    cluster.wipe_disks(6, 7, 8)
    for node in (3, 4):
        write_supply(cluster, node, status="Charging", capacity=80)
    write_supply(cluster, 5, status="Charging", capacity=12)
    wait_for_node_states(cluster, (3, 4), "active")
    for node in battery_nodes:
        assert run_workload(cluster, 3, "verify", region=f"region{node}")["versions"] == [300]
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 5)
    status = cluster.get_status()
    assert (status["generation"], status["nodes"][5]["state"]) == (1, "detached")


def test_a_device_battery_or_one_empty_battery_of_two_causes_no_detach(cluster):
    cluster.create(3)
    cluster.run("up", "--node", 3, "--battery")
    write_supply(cluster, 3, "mouse", scope="Device", status="Discharging", capacity=0)
    write_supply(cluster, 3, "BAT0", energy_now=73_000_000, energy_full=100_000_000, status="Not charging")
    write_supply(cluster, 3, "BAT1", energy_now=1_000_000, energy_full=100_000_000, status="Discharging")
    wait_until(lambda: cluster.get_status()["nodes"][3]["battery_charge"] == 0.37, "the node reads both batteries")
    time.sleep(1.5)
    assert cluster.get_status()["nodes"][3]["state"] == "active"

    cluster.run("detach", 3)  # An operator's detach is final, whatever the charge.
    write_supply(cluster, 3, "BAT1", status="Charging")
    time.sleep(1.5)
    assert cluster.get_status()["nodes"][3]["state"] == "detached"


def test_the_dirty_limit_follows_the_battery(cluster):
    cluster.create(3, deadline="1h", network_rate="1MB/s", checkpoint_interval="off")
    cluster.run("up", "--node", 3, "--battery")
    runtime_limit = 1_000_000 * 200 // 2
    wait_until(lambda: get_dirty_limit(cluster, 3) > runtime_limit, "the limit follows the deadline")
    write_supply(cluster, 3, status="Discharging", capacity=50, time_to_empty_now=200)
    wait_until(lambda: get_dirty_limit(cluster, 3) <= runtime_limit, "the limit follows the runtime")
    assert get_dirty_limit(cluster, 0) > runtime_limit
    assert cluster.get_status()["nodes"][3]["state"] == "active"


def test_a_refused_detach_starts_a_checkpoint(cluster):
    cluster.create(1, checkpoint_interval="off")
    cluster.run("up", "--node", 1, "--battery")
    cluster.run("detach", 0)
    run_workload(cluster, 1, "dirty", size="1MiB", count=256)
    write_supply(cluster, 1, status="Discharging", capacity=3)
    wait_until(lambda: cluster.get_status()["last_cut"], "a checkpoint completes")
    assert "last node cannot detach" in cluster.format_logs()


def test_an_overdue_detach_starts_a_checkpoint(cluster):
    cluster.create(3, deadline="12s", checkpoint_interval="off")
    cluster.run("up", "--node", 3, "--battery")
    start_workload_job(cluster, "slow", 1, "dirty", "--on=3", size="1MiB", steps=2, rate=100)  # It never ends a step.
    wait_until(lambda: cluster.get_status()["dirty_bytes"] > 0, "the job is in its step")
    write_supply(cluster, 3, status="Discharging", capacity=3)
    wait_until(lambda: "overdue" in cluster.format_logs(), "the node reports the delay")
    wait_until(lambda: "cut 1 " in cluster.format_logs(), "the leader attempts a checkpoint")


def test_a_suspend_waits_for_the_detach_within_the_delay_that_logind_grants(cluster, logind):
    def list_inhibitors():
        return dbus.Interface(logind.proxy_object, MANAGER).ListInhibitors()

    cluster.create(3, deadline="60s", network_rate="2MB/s", checkpoint_interval="off")
    add_laptop_with_logind(cluster, 3)
    # The real logind grants an ordinary account these two, but not one for both.
    assert sorted(f"{what} {mode}" for what, _, _, mode, _, _ in list_inhibitors()) == ["shutdown delay", "sleep delay"]
    writer = start_workload(cluster, 3, "dirty", size="8MiB", count=2048)
    writer.wait()
    assert cluster.get_status()["nodes"][3]["dirty_lifetime_peak_bytes"] <= 2_000_000 * 5 // 2

    for signal_name in ("PrepareForSleep", "PrepareForShutdown"):
        logind.EmitSignal(MANAGER, signal_name, "b", [True], signature="sssav")
        wait_until(lambda: not list_inhibitors(), "the node releases its inhibitor")
        assert cluster.get_status()["nodes"][3]["state"] == "detached"
        assert run_workload(cluster, 0, "verify")["versions"] == [2048]
        logind.EmitSignal(MANAGER, signal_name, "b", [False], signature="sssav")
        wait_for_node_states(cluster, [3], "active")
        assert len(list_inhibitors()) == 2


def test_a_suspend_that_logind_did_not_announce_is_ignored(cluster, logind):
    cluster.create(3, checkpoint_interval="off")
    add_laptop_with_logind(cluster, 3)
    bus = dbus.bus.BusConnection(os.environ["DBUS_SYSTEM_BUS_ADDRESS"])
    for destination in bus.list_names():
        message = dbus.lowlevel.SignalMessage("/org/freedesktop/login1", MANAGER, "PrepareForSleep")
        message.append(True, signature="b")
        message.set_destination(destination)
        bus.send_message(message)
    bus.flush()
    time.sleep(3)
    assert cluster.get_status()["nodes"][3]["state"] == "active"
    logind.EmitSignal(MANAGER, "PrepareForSleep", "b", [True], signature="sssav")
    wait_for_node_states(cluster, [3], "detached")


def test_a_refused_inhibitor_is_requested_again(cluster, logind):
    logind.AddMethod(MANAGER, "Inhibit", "ssss", "h", "raise dbus.DBusException('refused')", signature="sssss")
    cluster.create(3, checkpoint_interval="off")
    add_laptop_with_logind(cluster, 3)
    logind.AddMethod(MANAGER, "Inhibit", "ssss", "h", "ret = dbus.types.UnixFd(os.pipe()[1])", signature="sssss")
    log_path = cluster.get_node_directory(3) / "log"
    wait_until(lambda: "logind has granted" in log_path.read_text(), "the node has its inhibitor", timeout=45)
    logind.EmitSignal(MANAGER, "PrepareForSleep", "b", [True], signature="sssav")
    wait_for_node_states(cluster, [3], "detached")


def test_network_manager_disconnects_for_a_suspend_only_after_the_detach(cluster, logind):
    hook = [PACKAGING_DIRECTORY / "network-manager-pre-down", "wlan0", "pre-down"]
    for name in ("PreparingForSleep", "PreparingForShutdown"):
        with contextlib.suppress(dbus.DBusException):  # Some versions of the mock have it.
            logind.AddProperty(MANAGER, name, False, signature="ssv")
    cluster.create(3, checkpoint_interval="off")
    add_laptop_with_logind(cluster, 3)
    run_workload(cluster, 3, "dirty", size="1MiB", count=256)
    subprocess.run(hook, check=True, timeout=60)  # No suspend is in progress.

    properties = dbus.Interface(logind.proxy_object, dbus.PROPERTIES_IFACE)
    properties.Set(MANAGER, "PreparingForSleep", True, signature="ssv")
    process = subprocess.Popen(hook)
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(2)
    logind.EmitSignal(MANAGER, "PrepareForSleep", "b", [True], signature="sssav")
    assert process.wait(120) == 0
    assert cluster.get_status()["nodes"][3]["state"] == "detached"


def test_doctor_names_a_logind_file_that_overrides_that_of_unattended_upgrades(cluster, logind, tmp_path):
    cluster.create(1)
    add_laptop_with_logind(cluster, 1)
    report = cluster.run_json("doctor", "--config", cluster.get_node_directory(1) / "node.toml", exit_code=None)
    [fix] = [check["fix"] for check in report["checks"] if check["name"] == "logind"]
    for name, text in {
        "usr/lib/systemd/logind.conf.d/unattended-upgrades-logind-maxdelay.conf": "[Login]\nInhibitDelayMaxSec=30\n",
        re.search(r"etc/\S+\.conf", fix)[0]: (PACKAGING_DIRECTORY / "examples/zz-floe.conf").read_text(),
    }.items():
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(text)
    command = ["systemd-analyze", "cat-config", f"--root={tmp_path}", "systemd/logind.conf"]
    assert re.findall(r"InhibitDelayMaxSec=(\d+)", subprocess.check_output(command, text=True)) == ["30", "60"]


def drain_laptop_beside_two_mains_nodes(cluster):
    cluster.create(2, checkpoint_interval="off")
    cluster.run("up", "--node", 2, "--battery")
    run_workload(cluster, 0, "fill", size="1MiB")
    assert cluster.run_json("checkpoint")["redundancy"] == 2
    write_supply(cluster, 2, status="Discharging", capacity=3)
    wait_for_node_states(cluster, [2], "detached")


def test_a_laptop_beside_two_mains_nodes_leaves_the_last_cut_on_both(cluster):
    drain_laptop_beside_two_mains_nodes(cluster)
    assert cluster.run_json("verify")["redundancy"] == cluster.get_status()["redundancy"] == 1


@pytest.mark.xfail(reason="L15: a laptop that leaves two mains nodes lowers the redundancy", strict=True)
def test_a_laptop_that_leaves_two_mains_nodes_keeps_the_redundancy(cluster):
    drain_laptop_beside_two_mains_nodes(cluster)
    assert cluster.run_json("verify")["redundancy"] == 2


@pytest.mark.parametrize("has_waiting_writer", [False, True])
def test_a_suspend_during_a_long_step_defeats_no_freeze(cluster, logind, has_waiting_writer):
    cluster.create(3, deadline="8s", checkpoint_interval="off")
    add_laptop_with_logind(cluster, 3)
    run_workload(cluster, 0, "fill", region="read", size="4KiB")
    run_workload(cluster, 3, "verify", region="read")
    start_workload_job(cluster, "slow", 1, "dirty", "--on=3", size="1MiB", steps=2, rate=100, count=6000)
    wait_until(lambda: cluster.get_status()["nodes"][3]["dirty_bytes"] > 0, "the job is in its step")
    logind.EmitSignal(MANAGER, "PrepareForSleep", "b", [True], signature="sssav")
    time.sleep(5)  # InhibitDelayMaxUSec, after which logind suspends the machine.
    cluster.pause_nodes(3)
    if has_waiting_writer:
        start_workload(cluster, 1, "fill", region="read")
    assert cluster.run_json("freeze", "--alarm", exit_code=None)["result"] == "completed"


def test_battery_node_keeps_a_reloaded_rate_when_it_rejoins(cluster):
    """H968."""
    cluster.create(3)
    cluster.run("up", "--node", 3, "--battery")
    log_path = cluster.get_node_directory(3) / "log"
    cluster.set_rates(3, network_rate="1MB/s")
    wait_until(lambda: "reloaded the rates" in log_path.read_text(), "node 3 has the rate")
    write_supply(cluster, 3, status="Discharging", capacity=4)
    wait_for_node_states(cluster, [3], "detached")
    write_supply(cluster, 3, status="Charging", capacity=80)
    wait_for_node_states(cluster, [3], "active")
    run_workload(cluster, 0, "fill", size="3MiB")
    start_time = time.monotonic()
    run_workload(cluster, 3, "verify")
    assert time.monotonic() - start_time > 2
