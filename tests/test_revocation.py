"""`floe revoke` and `floe invite` with silent nodes, a stopped cluster, and a directory from a backup."""

import http.client
import json
import os
import shutil
import ssl
import subprocess

import pytest

from harness.machines import Machines
from harness.processes import get_program, wait_until
from harness.workload import run_workload
from test_power_on_progress import READ_ONLY_DISK_PREFIX


def test_revoke_detaches_a_silent_writer_first(cluster):
    cluster.create(4, checkpoint_interval="off", node_timeout="2m")
    run_workload(cluster, 3, "dirty", size="1MiB", count=256)
    cluster.pause_nodes(3)
    revoke = cluster.start("revoke", 3)
    assert any("detaching node 3" in line for line in revoke.stderr)
    cluster.resume_nodes(3)
    assert revoke.wait(120) == 0
    assert run_workload(cluster, 0, "verify")["versions"] == [256]


def test_revoke_refuses_a_member_of_a_stopped_cluster(cluster):
    cluster.create(3)
    cluster.run("down")
    assert "before it is detached" in cluster.run("revoke", 2, exit_code=1).stderr
    cluster.power_on()
    assert cluster.list_started_nodes() == [0, 1, 2]


def test_revoke_refuses_while_the_disks_of_a_stopped_cluster_are_absent(cluster):
    cluster.create(3)
    cluster.run("down")
    cluster.wipe_disks(0, 1, 2)
    assert "mount the disks" in cluster.run("revoke", 2, exit_code=1).stderr


def test_a_laptop_that_is_lost_from_a_frozen_cluster_can_be_revoked(cluster):
    cluster.create(3, deadline="20s")
    cluster.run("up", "--node", 3, "--battery")
    cluster.run("freeze")
    cluster.kill_nodes(3)
    wait_until(lambda: cluster.get_status()["nodes"][3]["state"] == "unreachable", "the laptop is silent")
    assert cluster.run_json("revoke", 3)["distributed"]


def test_directory_from_a_backup_neither_reuses_an_id_nor_withdraws_a_revocation(tmp_path):
    with Machines() as machines:
        lab = machines.authority_directory

        def invite_node(node):
            path = machines.get_directory(node) / "node.toml"
            path.parent.mkdir()
            output = machines.run_authority("invite", machines.get_host(node), "--out", path).stdout
            assert f" is node {node}," in output

        def restore_backup():
            shutil.rmtree(lab)
            shutil.copytree(tmp_path / "backup", lab, symlinks=True)

        machines.initialize(3, node_timeout="10s")
        (lab / "node0/socket").symlink_to(machines.get_directory(0) / "socket")
        shutil.copytree(lab, tmp_path / "backup", symlinks=True)
        invite_node(3)
        for node in range(4):
            machines.start(node)
        machines.wait_for_active_nodes(4)
        restore_backup()
        invite_node(4)
        for node in (1, 2):
            restore_backup()
            machines.run_authority("revoke", node)

        machines.run("freeze")
        machines.cut_power()
        for node in (0, 3):
            machines.start(node)
        machines.wait_for_active_nodes(2)
        (machines.get_directory(1) / "log").unlink()
        machines.start(1)
        wait_until(lambda: "revoked" in machines.read_log(1), "the others refuse node 1")
        assert machines.get_status()["nodes"][1]["state"] == "detached"


@pytest.mark.parametrize("create_obstacle", [os.mkdir, os.mkfifo], ids=["write_fails", "write_blocks"])
def test_node_that_cannot_store_a_revocation_refuses_the_certificate(create_obstacle):
    with Machines() as machines:
        machines.initialize(2, node_timeout="10s")
        (machines.authority_directory / "node0/socket").symlink_to(machines.get_directory(0) / "socket")
        for node in range(2):
            machines.start(node)
        machines.wait_for_active_nodes(2)
        list_path = machines.get_directory(0) / "credentials/ca.crl"
        initial_list = list_path.read_text()
        temporary_path = list_path.with_suffix(".crl.new")
        create_obstacle(temporary_path)
        machines.run_authority("revoke", 1)
        machines.cut_power(1)
        log_size = len(machines.read_log(0))
        machines.start(1)
        wait_until(lambda: "certificate revoked" in machines.read_log(0)[log_size:], "node 0 refuses the handshake")
        assert [node["state"] for node in machines.get_status()["nodes"]] == ["active", "detached"]
        if temporary_path.is_dir():
            temporary_path.rmdir()
            wait_until(lambda: list_path.read_text() != initial_list, "node 0 stores the list")


@pytest.mark.parametrize("is_running", [True, False])
def test_revoke_continues_after_a_read_only_credentials_directory(cluster, is_running):
    cluster.create(4)
    if not is_running:
        cluster.run("detach", 3)
        cluster.run("down")
    lists = [cluster.get_node_directory(node) / "credentials/ca.crl" for node in (0, 2)]
    old_list = lists[1].read_text()
    command = [*READ_ONLY_DISK_PREFIX, lists[0].parent, get_program("floe"), "--cluster", cluster.directory]
    result = subprocess.run([*command, "revoke", "3"], capture_output=True, text=True, timeout=120)
    # A running cluster has the list in its record. A stopped one has only the files.
    assert result.returncode == (0 if is_running else 1), result.stderr
    assert f"{lists[0]}: Read-only file system" in result.stderr
    assert lists[1].read_text() != old_list


def read_etcd_keys(connection):
    """Returns whether etcd answers on the open `connection`."""
    try:
        connection.request("POST", "/v3/kv/range", json.dumps({"key": "AA==", "range_end": "AA=="}))
        response = connection.getresponse()
        return response.status == 200 and b"kvs" in response.read()
    except (OSError, http.client.HTTPException):
        return False


@pytest.mark.parametrize("is_frozen", [False, True])
def test_revocation_ends_an_open_connection_to_etcd(cluster, is_frozen):
    """X760."""
    cluster.create(3)
    cluster.run("up", "--node", 3, "--battery")
    credentials = cluster.get_node_directory(3) / "credentials"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
    host, port = cluster.get_status()["nodes"][0]["address"].rsplit(":", 1)
    cluster.run("detach", 3)
    if is_frozen:
        cluster.run("freeze")
    connections = [http.client.HTTPSConnection(host, int(port) + offset, context=context, timeout=30)
                   for offset in (2, 4)]
    wait_until(lambda: any(map(read_etcd_keys, connections)), "the laptop's certificate is accepted")

    cluster.run("revoke", 3)
    wait_until(lambda: not any(map(read_etcd_keys, connections)), "etcd has closed the connection")
    assert cluster.run_json("freeze")["result"] == "completed"
