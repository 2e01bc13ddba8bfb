"""A node that was once named in --without still counts for a power-on that needs it."""

import shutil
import subprocess

import pytest

from harness.cluster import LocalCluster
from harness.membership import list_nodes
from harness.processes import get_program, list_live_groups, make_environment, wait_until
from harness.workload import run_workload
from test_power_on_progress import (
    READ_ONLY_DISK_PREFIX,
    check_power_on,
    create_cluster_with_invited_machine,
    create_filled_cluster,
    start_nodes,
    wait_for_status,
)


def test_power_on_continues_when_the_nodes_of_a_failed_restore_without_them_start(cluster):
    create_filled_cluster(cluster, 8)
    cluster.run("down")
    start_nodes(cluster, *range(5))
    wait_for_status(cluster, state="restoring")
    assert "cannot be restored" in cluster.run("restore", "--without", "5-7", exit_code=1).stderr
    start_nodes(cluster, 5, 6, 7)
    check_power_on(cluster)


def test_up_starts_a_rejoined_node_that_is_the_last_member(cluster):
    create_filled_cluster(cluster, 2)
    cluster.run("checkpoint")
    cluster.pause_nodes(1)
    cluster.run("restore", "--without", 1)
    cluster.resume_nodes(1)
    wait_until(lambda: list_nodes(cluster, "active") == [0, 1], "node 1 rejoins")
    wait_for_status(cluster, redundancy=1)
    cluster.run("checkpoint")
    cluster.kill_nodes(0)
    cluster.run("restore", "--without", 0)
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    check_power_on(cluster)


def test_failed_up_keeps_the_absence_of_a_node_with_a_stale_seal(cluster):
    create_filled_cluster(cluster, 3)
    cluster.run("down")
    cluster.power_on(without=2)
    cluster.run("down")
    moved_disks = [cluster.get_disk_directory(node).rename(cluster.directory / f"moved{node}") for node in (0, 1)]
    cluster.run("up", "--timeout", "2s", exit_code=1)
    for node, disk in enumerate(moved_disks):
        shutil.rmtree(cluster.get_disk_directory(node), ignore_errors=True)
        disk.rename(cluster.get_disk_directory(node))
    cluster.power_on()
    assert cluster.list_started_nodes() == [0, 1]
    check_power_on(cluster)


@pytest.mark.parametrize("node_count, deleted_nodes", [(3, [0]), (5, [1, 4])])
def test_up_continues_without_deleted_node_directories(cluster, node_count, deleted_nodes):
    create_filled_cluster(cluster, node_count)
    cluster.run("down")
    for node in deleted_nodes:
        shutil.rmtree(cluster.get_node_directory(node))
    assert "cannot start" in cluster.run("up").stderr
    check_power_on(cluster)
    cluster.run("up", "--node", ",".join(map(str, deleted_nodes)))
    assert list_nodes(cluster, "active") == list(range(node_count))


def test_up_asks_for_without_if_most_node_directories_are_deleted(cluster):
    create_filled_cluster(cluster, 3)
    cluster.run("down")
    for node in (1, 2):
        shutil.rmtree(cluster.get_node_directory(node))
    assert "floe up --without 1-2" in cluster.run("up", exit_code=1).stderr
    cluster.power_on(without="1-2")
    check_power_on(cluster)


def test_up_starts_no_absent_node_while_the_directory_of_the_last_member_is_unmounted(cluster):
    create_filled_cluster(cluster, 3)
    cluster.run("down")
    cluster.power_on(without="1-2")
    cut = cluster.run_json("freeze")["cut"]
    cluster.run("down")
    directory = cluster.get_node_directory(0)
    moved_directory = directory.rename(cluster.directory / "moved")
    directory.mkdir()
    assert "floe up --without 0" in cluster.run("up", exit_code=1).stderr
    moved_directory.replace(directory)
    assert cluster.power_on()["last_cut"] == cut


def test_commands_continue_without_an_unreadable_node_directory(cluster):
    create_filled_cluster(cluster, 4)
    cluster.run("checkpoint")
    cluster.kill_nodes(3)
    directory = cluster.get_node_directory(3)
    shutil.rmtree(directory)
    directory.symlink_to(directory.name)  # Every lookup fails with ELOOP, also for root.
    cluster.run("restore", "--without", 3)
    cluster.run("down")
    cluster.power_on(without=3)
    cluster.run("down")
    cluster.power_on()
    check_power_on(cluster)


def test_read_only_node_directory_fails_no_restore_and_detaches_no_node(cluster):
    def run_with_read_only_directory(node, *arguments):
        command = [*READ_ONLY_DISK_PREFIX, cluster.get_node_directory(node), get_program("floe"), *arguments]
        environment = make_environment({"FLOE_CLUSTER": str(cluster.directory)})
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)

    create_filled_cluster(cluster, 4)
    cluster.run("checkpoint")
    assert "Read-only file system" in run_with_read_only_directory(2, "up", "--node", "2").stderr
    assert list_nodes(cluster, "active") == [0, 1, 2, 3]
    cluster.kill_nodes(3)
    restore = run_with_read_only_directory(3, "restore", "--without", "3")
    assert restore.returncode == 0, restore.stderr


def delete_directory_of_running_node(cluster, node):
    """Returns the process group of `node`."""
    group = cluster.get_process_group(node)
    shutil.rmtree(cluster.get_node_directory(node).rename(cluster.directory / "deleted"), ignore_errors=True)
    return group


@pytest.mark.parametrize("is_leader", [False, True])
def test_down_stops_a_node_whose_directory_was_deleted(cluster, is_leader):
    create_filled_cluster(cluster, 4)
    group = delete_directory_of_running_node(cluster, cluster.get_status()["leader"] if is_leader else 3)
    assert cluster.run_json("down")["stopped_node_count"] == 4
    assert group not in list_live_groups()
    cluster.power_on()
    check_power_on(cluster)


def test_new_cluster_spares_the_nodes_of_one_that_was_moved_from_its_path(cluster):
    create_filled_cluster(cluster, 1)
    group = cluster.get_process_group(0)
    with LocalCluster() as moved_cluster:
        cluster.directory.replace(moved_cluster.directory)
        cluster.create(1)
        cluster.run("down")
        assert group in list_live_groups()


@pytest.mark.parametrize("stops_local_nodes, node", [(False, 0), (True, 0), (True, 3)])
def test_up_adds_a_node_while_only_an_invited_machine_is_active(cluster, stops_local_nodes, node):
    create_cluster_with_invited_machine(cluster, local_node_count=2)
    cluster.run("detach", "0-1")
    if stops_local_nodes:
        cluster.kill_nodes(0, 1)
    cluster.run("up", "--node", node)
    assert list_nodes(cluster, "active") == sorted([node, 2])
    run_workload(cluster, node, "verify")
