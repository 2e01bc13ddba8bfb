"""If the nodes that are up can read the last cut, the power-on ends, in whatever order they halted or started."""

import contextlib
import re
import signal

import pytest

from harness.membership import list_nodes
from harness.processes import get_program, wait_until
from harness.workload import run_workload, start_workload_job

READ_ONLY_DISK_PREFIX = ("unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -o bind,ro "$0" "$0" && exec "$@"')


def create_filled_cluster(cluster, node_count):
    cluster.create(node_count, node_timeout="3s")
    run_workload(cluster, 0, "fill", size="8MiB")


def start_nodes(cluster, *nodes, prefix=()):
    """Starts `nodes` as their machines would, without `floe up`."""
    for node in nodes:
        configuration = cluster.get_node_directory(node) / "node.toml"
        cluster.start_client(node, *prefix, get_program("floe"), "node", "--config", configuration)


def wait_for_status(cluster, timeout=60, **fields):
    def has_fields():
        return fields.items() <= cluster.run_json("status", exit_code=None).items()

    wait_until(has_fields, f"the status has {fields}", timeout)


def wait_for_failed_restore(cluster):
    def has_failed():
        return "cannot be restored" in cluster.run_json("status", exit_code=None).get("reason", "")

    wait_until(has_failed, "the restore fails")


def check_power_on(cluster, timeout=60):
    wait_for_status(cluster, timeout, state="running")
    run_workload(cluster, list_nodes(cluster, "active")[0], "verify")


def test_power_on_does_not_need_the_machine_that_halted_last(cluster):
    def count_controllers():
        return sum(node["controller"] for node in cluster.get_status()["nodes"])

    create_filled_cluster(cluster, 3)
    cluster.run("freeze")
    followers = sorted({0, 1, 2} - {cluster.get_status()["leader"]})
    cluster.kill_nodes(followers[0])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_controllers() == 1, "the leader is the only controller", timeout=8)
    cluster.cut_power()
    start_nodes(cluster, *followers)
    check_power_on(cluster)


def test_up_starts_nodes_that_rejoined_after_a_restore_without_them(cluster):
    create_filled_cluster(cluster, 3)
    cluster.run("checkpoint")
    cluster.pause_nodes(2)
    cluster.run("restore", "--without", 2)
    cluster.resume_nodes(2)
    wait_until(lambda: list_nodes(cluster, "active") == [0, 1, 2], "node 2 rejoins")
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    assert list_nodes(cluster, "active") == [0, 1, 2]


def test_job_resumes_after_a_power_cut_that_an_idle_laptop_survives(cluster):
    create_filled_cluster(cluster, 3)
    cluster.run("up", "--node", 3, "--battery")
    start_workload_job(cluster, "model", 2, "increment", region="counter", size="4KiB", count=1, steps=10**9)
    cluster.wait_for_step("model", 2)
    cluster.run("checkpoint")
    cluster.run("checkpoint")
    cluster.pause_nodes(0, 1, 2)
    cluster.kill_nodes(0, 1, 2)
    start_nodes(cluster, 0, 1, 2)
    wait_for_status(cluster, state="running", generation=2)
    run_workload(cluster, 0, "verify")


def test_failed_power_on_continues_when_the_late_nodes_start(cluster):
    create_filled_cluster(cluster, 7)
    cluster.run("down")
    cluster.wipe_disks(4)
    start_nodes(cluster, *range(5))
    wait_for_failed_restore(cluster)
    start_nodes(cluster, 5, 6)
    check_power_on(cluster)


def test_power_on_of_three_nodes_tolerates_a_read_only_disk(cluster):
    create_filled_cluster(cluster, 3)
    cluster.run("down")
    start_nodes(cluster, 0, 1)
    start_nodes(cluster, 2, prefix=(*READ_ONLY_DISK_PREFIX, cluster.get_disk_directory(2)))
    check_power_on(cluster)
    cluster.run("freeze")


@pytest.mark.parametrize("node_count, read_only_nodes", [(1, [0]), (2, [1]), (3, [0, 1, 2]), (5, [2, 3, 4])])
def test_status_names_the_read_only_disks_that_block_a_power_on(cluster, node_count, read_only_nodes):
    def has_cause():
        return "Read-only file system" in cluster.run_json("status", exit_code=None).get("reason", "")

    create_filled_cluster(cluster, node_count)
    cluster.run("down")
    for node in range(node_count):
        prefix = (*READ_ONLY_DISK_PREFIX, cluster.get_disk_directory(node))
        start_nodes(cluster, node, prefix=prefix if node in read_only_nodes else ())
    wait_until(has_cause, "the status names the cause", timeout=45)


def test_power_on_continues_without_two_laptops_and_one_mains_node(cluster):
    create_filled_cluster(cluster, 3)
    cluster.run("up", "--node", "3-6", "--battery")
    cluster.run("down")
    start_nodes(cluster, 0, 1, 3, 4)
    check_power_on(cluster, timeout=20)


@pytest.mark.parametrize("leader_offset", [0, 1], ids=["leader", "follower"])
def test_three_frozen_nodes_serve_commands_after_the_death_of_one(cluster, leader_offset):
    create_filled_cluster(cluster, 3)
    cut = cluster.run_json("freeze")["cut"]
    node = (cluster.get_status()["leader"] + leader_offset) % 3
    cluster.kill_nodes(node)
    wait_until(lambda: node in list_nodes(cluster, "unreachable"), f"node {node} is unreachable")
    assert cluster.run_json("verify", timeout=60)["redundancy"] == 1
    assert cluster.run_json("freeze")["cut"] == cut


def create_cluster_with_invited_machine(cluster, local_node_count=3):
    create_filled_cluster(cluster, local_node_count)
    configuration = cluster.directory / "edge" / "node.toml"
    configuration.parent.mkdir()
    cluster.run("invite", "edge", "--out", configuration)
    process = cluster.start("node", "--config", configuration)
    wait_until(lambda: local_node_count in list_nodes(cluster, "active"), "the invited machine joins")
    return process


def test_up_does_not_discard_writes_while_an_invited_machine_is_silent(cluster):
    process = create_cluster_with_invited_machine(cluster)
    cluster.run("checkpoint")
    run_workload(cluster, 0, "dirty", count=1)
    cluster.pause_nodes(0, 1, 2)
    process.send_signal(signal.SIGSTOP)
    cluster.cut_power()
    cluster.start("up")
    wait_for_status(cluster, state="degraded")
    assert "waiting for node 3" in cluster.get_status()["reason"]


def test_up_starts_a_member_whose_launcher_left_its_absence_marker(cluster):
    create_filled_cluster(cluster, 1)
    cluster.run("up", "--node", 1)
    cluster.run("down")
    (cluster.get_node_directory(1) / "absent").touch()  # As after SIGKILL of `floe up --node`.
    cluster.power_on()
    assert list_nodes(cluster, "active") == [0, 1]


def test_power_on_of_two_members_does_not_wait_for_an_unused_invitation(cluster, tmp_path):
    create_filled_cluster(cluster, 1)
    cluster.run("invite", "guest", "--out", tmp_path / "guest.toml")
    cluster.run("up", "--node", 2)  # Writes the seeds.
    cluster.run("down")
    start_nodes(cluster, 0, 2)
    check_power_on(cluster)


def test_up_restores_the_freeze_while_an_invited_machine_runs(cluster):
    create_cluster_with_invited_machine(cluster)
    cluster.run("down")
    cluster.power_on(timeout="60s")
    assert cluster.list_started_nodes() == [0, 1, 2]
    check_power_on(cluster)


def test_down_ends_the_local_nodes_while_an_invited_machine_leads(cluster):
    create_cluster_with_invited_machine(cluster, local_node_count=2)
    cluster.run("up", "--node", "0-1")
    assert cluster.get_status()["leader"] == 2
    cluster.run("down")
    assert cluster.list_started_nodes() == []
    cluster.power_on(timeout="60s")
    check_power_on(cluster)


def test_restart_of_a_node_keeps_renumbered_seeds(cluster):
    cluster.create(2)
    cluster.run("down")
    seeds_path = cluster.directory / "seeds.toml"
    for path in [seeds_path, *cluster.directory.glob("node*/node.toml")]:
        text = re.sub(r"(127\.\d+)\.(\d+)", lambda match: f"{match[1]}.{int(match[2]) + 9}", path.read_text())
        path.write_text(text)
    expected_seeds = seeds_path.read_text()
    cluster.power_on()
    cluster.run("up", "--node", 1)
    assert seeds_path.read_text() == expected_seeds


def test_up_finds_the_disk_that_disk_directory_names(cluster):
    create_filled_cluster(cluster, 1)
    cluster.run("down")
    disk = cluster.get_disk_directory(0).rename(cluster.directory / "moved")
    path = cluster.get_node_directory(0) / "node.toml"
    path.write_text(path.read_text().replace("disk_directory = 'disk'", f"disk_directory = '{disk}'"))
    cluster.power_on()
    check_power_on(cluster)
