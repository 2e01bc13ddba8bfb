"""No process rewrites or obeys data of another release that it only partly understands.

schemas-3ba315a6.tar.gz holds the FlatBuffers schemas of that release.
"""

import contextlib
import socket
import struct
import subprocess
import tarfile
import threading
from pathlib import Path

import pytest

from harness.seals import write_seal
from harness.workload import run_workload, start_workload
from test_stored_formats import FIXTURE_DIRECTORY, install_fixture

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src"
UNVERSIONED = 2**64 - 1
VERSION_OFFSET = 8 + 24  # The frame's two sizes precede the envelope.


def get_seal_version(cluster, node):
    return struct.unpack_from("<I", (cluster.get_disk_directory(node) / "seal").read_bytes(), 8)[0]


def read_disks(cluster, node_count):
    return {path: path.read_bytes() for node in range(node_count) for path in cluster.get_disk_directory(node).iterdir()
            if path.is_file() and not path.name.startswith(".")}


def test_upgrade_writes_seals_that_earlier_releases_refuse(cluster):
    """L720: they read only version 1, and would rewrite the record without its groups."""
    install_fixture(cluster, "format-4", wiped_nodes=())
    assert [get_seal_version(cluster, node) for node in range(3)] == [1, 1, 1]
    cluster.power_on()
    cluster.run("down")
    assert all(get_seal_version(cluster, node) > 1 for node in range(3))


def test_start_on_the_disks_of_a_later_release_changes_no_byte(cluster):
    cluster.create(3)
    run_workload(cluster, 0, "fill", size="1MiB")
    cluster.run("down")
    version = get_seal_version(cluster, 0) + 1
    for node in range(3):
        path = cluster.get_disk_directory(node) / "seal"
        seal = bytearray(path.read_bytes())
        struct.pack_into("<I", seal, 8, version)
        write_seal(path, seal)
    disks = read_disks(cluster, 3)
    assert f"format version {version}, but this release reads version" in cluster.run("up", exit_code=1).stderr
    assert read_disks(cluster, 3) == disks


def forward_frames(source, destination, version):
    """Gives each frame's envelope `version`, unless that is None."""
    with contextlib.suppress(OSError), source.makefile("rb") as stream:
        while sizes := stream.read(8):
            frame = bytearray(sizes + stream.read(sum(struct.unpack("<II", sizes))))
            if version is not None:
                struct.pack_into("<Q", frame, VERSION_OFFSET, version)
            destination.sendall(frame)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def change_versions(path, client_version, node_version):
    """Replaces the node's socket at `path` with a proxy, through which either side appears to be of another release."""
    node_path = path.rename(path.with_name("moved"))

    def serve_connections():
        with contextlib.suppress(OSError):
            while True:
                client, node = server.accept()[0], socket.socket(socket.AF_UNIX)
                node.connect(str(node_path))
                for arguments in [(client, node, client_version), (node, client, node_version)]:
                    threading.Thread(target=forward_frames, args=arguments, daemon=True).start()

    with socket.create_server(str(path), family=socket.AF_UNIX) as server:
        threading.Thread(target=serve_connections, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown(socket.SHUT_RDWR)
            node_path.replace(path)


@pytest.mark.parametrize("client_version, node_version, other_version", [
    (UNVERSIONED, None, 1), (None, UNVERSIONED, 1), (1000, None, 1000), (None, 1000, 1000),
], ids=["earlier client", "earlier node", "later client", "later node"])
def test_only_the_commands_of_an_outage_work_across_versions(cluster, client_version, node_version, other_version):
    """L733 and H739. A node behind the proxy obeys what it is sent, as an earlier release does."""
    cluster.create(1, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="1MiB", seed=1)
    cluster.run("checkpoint")
    run_workload(cluster, 0, "fill", seed=2)
    with change_versions(cluster.get_socket(0), client_version, node_version):
        for command in [("restore", "--yes"), ("checkpoint",), ("thaw",)]:
            result = cluster.run(*command, exit_code=1)
            assert f"version {other_version}" in result.stdout + result.stderr
        client = start_workload(cluster, 0, "fill", seed=3).process
        assert f"version {other_version}" in "".join(client.communicate()) and client.returncode != 0
        cluster.run("freeze", "--alarm")
        cluster.run("wait-safe", "--halt")  # `floe down` sends the same two requests, and would then kill the proxy.
    cluster.cut_power()
    cluster.power_on()
    assert run_workload(cluster, 0, "verify", seed=2)["versions"] == [0]


def test_schemas_conform_to_the_released_ones(tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "schemas-3ba315a6.tar.gz") as archive:
        archive.extractall(tmp_path)
    released_schemas = sorted((tmp_path / "src").rglob("*.fbs"))
    assert released_schemas
    for released in released_schemas:
        command = ["flatc", "--no-warnings", "--conform", released, "--conform-includes", tmp_path / "src",
                   "-I", SOURCE_DIRECTORY, SOURCE_DIRECTORY / released.relative_to(tmp_path / "src")]
        result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
        assert result.returncode == 0, f"{released.name}: {result.stdout}{result.stderr}"
