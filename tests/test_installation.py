"""`floe init`, `invite` and `revoke`, with nodes started as their service units would start them."""

import http.client
import json
import shutil
import socket
import ssl
import stat
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Optional

import pytest

from harness.machines import Machines
from harness.processes import get_program, run_floe, wait_until


@pytest.fixture
def machines() -> Iterator[Machines]:
    with Machines() as new_machines:
        yield new_machines


def is_listening(address: tuple[str, int]) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def create_tls_context(credentials: Optional[Path]) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
    return context


def is_accepted(address: tuple[str, int], credentials: Optional[Path]) -> bool:
    """Returns whether the port answers, or waits for more input, after a TLS handshake with `credentials`."""
    context = create_tls_context(credentials)
    with socket.create_connection(address, timeout=30) as plain_socket:
        try:
            with context.wrap_socket(plain_socket) as connection:
                connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return bool(connection.recv(1))  # A node answers even a malformed hello with its own.
        except (ssl.SSLError, ConnectionError):
            return False


def test_init_writes_one_self_contained_directory_for_each_host(tmp_path):
    hosts = tmp_path / "hosts"
    hosts.write_bytes(b"# The lab\r\n\r\nnode[01-02] rack=a\r\nlaptop:7500 battery\r\n")
    output = tmp_path / "lab"
    arguments = ("init", "--hosts", hosts, "--out", output, "--ups", "nut://ups1/a", "--ups", "apcupsd://ups2")
    report = json.loads(run_floe("--json", *arguments).stdout)

    assert [node["address"] for node in report["nodes"]] == ["node01:7400", "node02:7400", "laptop:7500"]
    configuration = tomllib.loads((output / "hosts/node02/node.toml").read_text())
    assert (configuration["id"], configuration["rack"]) == (1, "a")
    assert configuration["ups"] == ["nut://ups1/a", "apcupsd://ups2"]
    assert configuration["metrics_address"] == "127.0.0.1:7405"
    assert "Type=notify" in (output / "hosts/node02/floe.service").read_text()
    assert [stat.S_IMODE(key.stat().st_mode) for key in output.glob("**/*.key")] == [0o600] * 4
    assert not (output / "hosts/node02/credentials/ca.key").exists()
    assert "exists" in run_floe(*arguments, exit_code=1).stderr
    assert "real machines" in run_floe("down", "--cluster", output, exit_code=1).stderr


def test_init_lists_the_attributes_and_refuses_a_misspelled_one(tmp_path):
    arguments = ("init", "--hosts", tmp_path / "hosts", "--out", tmp_path / "lab")
    (tmp_path / "hosts").write_text("node[1-2] rack=a\nlaptop1 batery\n")
    assert 'hosts:2: unexpected "batery"' in run_floe(*arguments, exit_code=1).stderr
    (tmp_path / "hosts").write_text("node[1-2] rack=a\nlaptop1 battery\n")
    assert "\n  battery: 1 machine\n  rack a: 2 machines\n" in run_floe(*arguments).stdout


def test_init_names_the_line_of_an_error_and_writes_nothing(tmp_path):
    hosts = tmp_path / "hosts"
    hosts.write_text("a\nb[3-1]\n")
    assert f"{hosts}:2: " in run_floe("init", "--hosts", hosts, "--out", tmp_path / "lab", exit_code=1).stderr
    hosts.write_text("a:7400\na:7403\n")
    assert "too close" in run_floe("init", "--hosts", hosts, "--out", tmp_path / "lab", exit_code=1).stderr
    assert not (tmp_path / "lab").exists()


def test_init_keeps_names_and_paths_literal_in_the_unit_and_the_commands(tmp_path):
    (tmp_path / "hosts").write_text("a\nb:7500\n[fd00::7]\n")
    arguments = ["init", "--hosts", tmp_path / "hosts", "--out", tmp_path / "Bob's $lab"]
    assert "invalid account name" in run_floe(*arguments, "--user", "a\nExecStop=b", exit_code=2).stderr
    program = shutil.copy(get_program("floe"), tmp_path / "floe 100%")
    commands = subprocess.check_output([program, *arguments], text=True).partition("\n\n")[2]
    unit = (tmp_path / "Bob's $lab/hosts/a/floe.service").read_text()
    assert f'\nExecStart="{tmp_path}/floe 100%%" node ' in unit
    output = subprocess.check_output(["bash", "-c", 'ssh() { tar -t | grep -c node.key; echo "$1"; }\n' + commands])
    assert sorted(output.split()) == [b"1"] * 3 + [b"root@a", b"root@b", b"root@fd00::7"]


def test_etcd_discards_replaced_records(machines):
    def is_early_revision_compacted() -> bool:
        machines.run("checkpoint")
        context = create_tls_context(machines.get_directory(0) / "credentials")
        connection = http.client.HTTPSConnection(host, client_port, context=context)
        connection.request("POST", "/v3/kv/range", json.dumps({"key": "AA==", "revision": "3"}))
        return b"has been compacted" in connection.getresponse().read()

    machines.initialize(1)
    machines.start(0)
    machines.wait_for_active_nodes(1)
    host = machines.get_host(0)
    client_port = next(port for port in (machines.port + 2, machines.port + 4) if is_listening((host, port)))
    wait_until(is_early_revision_compacted, "etcd has compacted its history")


def test_an_invited_machine_joins_and_every_port_refuses_it_once_revoked(machines, tmp_path):
    machines.initialize(3)
    for node in (2, 0, 1):
        machines.start(node)
    machines.wait_for_active_nodes(3)
    invitation = machines.get_directory(3) / "node.toml"
    invitation.parent.mkdir()
    machines.run_authority("invite", "laptop", "--address", machines.get_host(3), "--out", invitation)
    assert stat.S_IMODE(invitation.stat().st_mode) == 0o600
    machines.start(3)
    machines.wait_for_active_nodes(4)

    (tmp_path / "hosts").write_text("other\n")
    run_floe("init", "--hosts", tmp_path / "hosts", "--out", tmp_path / "other")
    laptop_credentials = machines.get_directory(3) / "credentials"
    ports = [(machines.get_host(0), machines.port + offset) for offset in range(5)]
    ports = list(filter(is_listening, ports))
    assert len(ports) == 3  # The node's, and two of etcd.
    for port in ports:
        assert is_accepted(port, laptop_credentials), port
        assert not is_accepted(port, None), port
        assert not is_accepted(port, tmp_path / "other/node0/credentials"), port

    # The directory of `floe init` reaches the cluster through the node that runs on the same machine.
    (machines.authority_directory / "node0/socket").symlink_to(machines.get_directory(0) / "socket")
    assert json.loads(machines.run_authority("--json", "revoke", "laptop").stdout)["distributed"]
    assert machines.get_status()["nodes"][3]["state"] == "detached"
    for node in range(3):
        for _, port in ports:
            assert not is_accepted((machines.get_host(node), port), laptop_credentials), (node, port)
    assert is_accepted(ports[2], machines.get_directory(1) / "credentials")

    machines.run("freeze")
    machines.cut_power()
    for node in range(4):
        machines.start(node)
    machines.wait_for_active_nodes(3)
    wait_until(lambda: "revoked" in machines.read_log(3), "the revoked node logs the cause")
    assert machines.get_status()["nodes"][3]["state"] == "detached"
