"""Seed lists and invitations follow the membership after the founders have left."""

import json
import os
import shutil
import time
import tomllib

import pytest

from harness.machines import Machines
from harness.processes import wait_until


@pytest.fixture
def machines():
    """A running cluster of the founder 0 and the invited nodes 1 to 3."""
    with Machines() as new_machines:
        new_machines.initialize(1, node_timeout="5s")
        new_machines.start(0)
        for node in (1, 2, 3):
            invite_node(new_machines, node)
            new_machines.start(node)
        wait_for_members(new_machines, [0, 1, 2, 3])
        yield new_machines


def invite_node(machines, node):
    """Installs an invitation on the machine of `node`, and returns the ids of its seeds."""
    invitation = machines.get_directory(node) / "node.toml"
    invitation.parent.mkdir()
    machines.run_authority("invite", f"machine{node}", "--address", machines.get_host(node), "--out", invitation)
    return sorted(map(int, tomllib.loads(invitation.read_text())["seeds"]))


def wait_for_members(machines, expected_nodes):
    def is_serving(node):
        status = json.loads(machines.run("--json", "status", node=node, exit_code=None).stdout)
        active_nodes = [member["id"] for member in status.get("nodes", []) if member["state"] == "active"]
        return status.get("state") == "running" and active_nodes == expected_nodes

    wait_until(lambda: all(map(is_serving, expected_nodes)), f"nodes {expected_nodes} are active")


def remove_founder(machines):
    machines.run("detach", "0", node=1)
    machines.cut_power(0)


def freeze_random_region(machines, tmp_path):
    contents = os.urandom(1 << 20)
    (tmp_path / "input").write_bytes(contents)
    machines.run("import", "data", tmp_path / "input")
    machines.run("freeze")
    return contents


def export_region(machines, tmp_path):
    machines.run("export", "data", tmp_path / "output")
    return (tmp_path / "output").read_bytes()


def read_member_ids(machines, node):
    path = machines.get_directory(node) / "members.json"
    return [member_id for member_id, _ in json.loads(path.read_text())["members"]] if path.exists() else []


def test_a_wiped_node_rejoins_after_its_only_configured_seed_has_left(machines):
    remove_founder(machines)
    machines.run("detach", "1", node=2)
    machines.cut_power(1)
    shutil.rmtree(machines.get_directory(1) / "disk")
    machines.start(1)
    wait_for_members(machines, [1, 2, 3])


def test_a_wiped_sole_founder_finds_the_invited_nodes_at_power_on(machines, tmp_path):
    contents = freeze_random_region(machines, tmp_path)
    machines.cut_power()
    shutil.rmtree(machines.get_directory(0) / "disk")
    for node in range(4):
        machines.start(node)
    wait_for_members(machines, [0, 1, 2, 3])
    assert export_region(machines, tmp_path) == contents


def test_an_invitation_works_after_the_founder_has_left(machines):
    remove_founder(machines)
    assert invite_node(machines, 4) == [0, 1, 2, 3]
    machines.start(4)
    wait_for_members(machines, [1, 2, 3, 4])


def test_an_invitation_omits_revoked_nodes_and_those_that_a_running_node_reports_detached(machines):
    remove_founder(machines)
    invite_node(machines, 4)
    machines.run_authority("revoke", "machine4")
    (machines.authority_directory / "node0/socket").symlink_to(machines.get_directory(1) / "socket")
    assert invite_node(machines, 5) == [1, 2, 3]


@pytest.mark.parametrize("header", [{}, {"cluster_id": "other"}])
def test_an_invalid_member_file_or_that_of_another_cluster_is_replaced(machines, header):
    machines.run("detach", "3")
    machines.cut_power(3)
    contents = {**header, "members": [[9, f"{machines.get_host(9)}:{machines.port}"]]}
    (machines.get_directory(3) / "members.json").write_text(json.dumps(contents))
    machines.start(3)
    wait_until(lambda: read_member_ids(machines, 3) == [0, 1, 2, 3], "the member file lists the members")


def test_an_old_disk_of_the_sole_founder_waits_for_late_nodes_that_joined_after_its_copy(tmp_path):
    with Machines() as machines:
        machines.initialize(1, node_timeout="2s")
        machines.start(0)
        wait_for_members(machines, [0])
        machines.run("checkpoint")
        machines.cut_power()
        disk = machines.get_directory(0) / "disk"
        shutil.copytree(disk, tmp_path / "old_disk")
        for node in (1, 2):
            invite_node(machines, node)
        for node in (0, 1, 2):
            machines.start(node)
        wait_for_members(machines, [0, 1, 2])
        wait_until(lambda: read_member_ids(machines, 0) == [0, 1, 2], "the member file lists the members")
        contents = freeze_random_region(machines, tmp_path)
        machines.cut_power()
        shutil.rmtree(disk)
        shutil.copytree(tmp_path / "old_disk", disk)

        machines.start(0)
        wait_until(lambda: "waiting for the disks of nodes 1, 2" in machines.read_log(0), "node 0 waits")
        time.sleep(4)  # Twice the node timeout.
        for node in (1, 2):
            machines.start(node)
        wait_for_members(machines, [0, 1, 2])
        assert export_region(machines, tmp_path) == contents
