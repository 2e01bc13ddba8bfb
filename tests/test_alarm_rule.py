"""Until its deadline, a freeze keeps trying for a cut from which every job resumes. Long steps cost no dirty credit."""

import json
import os
import re
import signal
import time

import pytest

from harness.battery import wait_for_node_states, write_supply
from harness.membership import format_node_list
from harness.processes import run_floe, wait_until
from harness.workload import run_workload, start_workload_job


def test_job_resumes_although_idle_nodes_rebooted_for_longer_than_the_node_timeout(cluster):
    status = cluster.create(8, node_timeout="3s", deadline="100s", checkpoint_interval="off")
    controllers = [node["id"] for node in status["nodes"] if node["controller"]]
    idle_nodes = [node for node in range(8) if node not in controllers]
    run_workload(cluster, 0, "fill", region="saved", size="1MiB")
    cluster.run("checkpoint")
    hosts = format_node_list(controllers[-2:])
    start_workload_job(cluster, "history", 2, "dirty", "--on", hosts, size="8KiB", steps=100, count=1, step_seconds=8)
    cluster.wait_for_step("history", 1)
    cluster.kill_nodes(*idle_nodes)
    freeze = cluster.start("--json", "freeze", "--alarm")
    time.sleep(6)  # The first attempt fails meanwhile.
    cluster.power_on(node=format_node_list(idle_nodes))
    report = json.loads(freeze.communicate(timeout=100)[0])
    assert (report["result"], report["interrupted_jobs"]) == ("completed", [])
    cluster.cut_power()
    cluster.power_on()
    assert cluster.get_job("history")["state"] == "running"


def test_long_step_does_not_lower_the_dirty_limit(cluster):
    cluster.create(1, disk_rate="2MB/s", deadline="8s", checkpoint_interval="off")
    limit_bytes = cluster.get_status()["nodes"][0]["dirty_limit_bytes"]
    start_workload_job(cluster, "job", 1, "dirty", size="4KiB", steps=100, count=1, step_seconds=3)
    cluster.wait_for_step("job", 1)
    assert cluster.get_status()["nodes"][0]["dirty_limit_bytes"] > 0.8 * limit_bytes


def test_end_of_a_login_session_shortens_the_freeze(cluster):
    cluster.create(1, checkpoint_interval="off")
    start_workload_job(cluster, "job", 1, "dirty", size="4KiB", steps=1, count=1, step_seconds=1000)
    wait_until(lambda: cluster.get_status()["nodes"][0]["task_count"] == 1, "the task runs")
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        os.kill(cluster.get_process_group(0), signal_number)
    wait_until(lambda: re.search("freezing within 8[0-5] s", cluster.format_logs()), "the freeze gets 85 s", timeout=20)
    cluster.cut_power()


@pytest.mark.parametrize("level", ["Critical", "Unknown"])
def test_laptop_that_discharges_with_no_readable_charge_detaches(cluster, level):
    cluster.create(3)
    cluster.run("up", "--node", 3, "--battery")
    write_supply(cluster, 3, "BAT0", capacity_level="Normal", status="Discharging")
    time.sleep(1.5)
    assert cluster.get_status()["nodes"][3]["state"] == "active"
    write_supply(cluster, 3, "BAT0", capacity_level=level)
    wait_for_node_states(cluster, [3], "detached")


def test_doctor_warns_of_an_upsmon_that_halts_during_a_freeze(cluster, tmp_path):
    def check_shutdown_command(command):
        (tmp_path / "upsmon.conf").write_text(f'MONITOR ups@host 1 user secret secondary\nSHUTDOWNCMD "{command}"\n')
        arguments = ("--json", "doctor", "--config", cluster.get_node_directory(0) / "node.toml")
        result = run_floe(*arguments, exit_code=None, environment={"NUT_CONFPATH": str(tmp_path)})
        return [check["result"] for check in json.loads(result.stdout)["checks"] if str(tmp_path) in check["detail"]]

    cluster.create(1)
    assert check_shutdown_command("/sbin/shutdown -h +0") == ["warning"]
    assert check_shutdown_command("floe wait-safe --halt --timeout 4m; /sbin/shutdown -h +0") == ["ok"]


def test_status_predicts_a_longer_freeze_without_two_disks(cluster):
    cluster.create(6, disk_rate="2MB/s", checkpoint_interval="off")
    cluster.run("checkpoint")
    start_workload_job(cluster, "job", 2, "dirty", size="16MiB", steps=100000, count=4096, step_seconds=0.05)
    cluster.wait_for_step("job", 3)
    status = cluster.get_status()
    assert status["predicted_degraded_freeze_seconds"] > 1.3 * status["predicted_freeze_seconds"]
    cluster.cut_power()
