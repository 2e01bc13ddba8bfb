"""A cluster is created once: empty, unmounted, unreadable and reinstalled machines never replace it."""

import contextlib
import json
import random
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

from harness.machines import Machines
from harness.namespaces import create_mount_namespace
from harness.processes import get_program, make_environment, wait_until

CONTENTS = random.Random(1).randbytes(2 << 20)


class Installation(Machines):
    def get_disk(self, node):
        return self.get_directory(node) / "disk"

    def has_token(self, node):
        return (self.get_directory(node) / "creation_token").exists()

    def get_node_status(self, node):
        return json.loads(self.run("--json", "status", node=node, exit_code=None).stdout)

    def start_nodes(self, *nodes):
        for node in nodes:
            self.start(node)

    def create(self, founder_count, node_count):
        self.initialize(founder_count, checkpoint_interval="off", node_timeout="10s")
        self.start_nodes(*range(founder_count))
        self.wait_for_active_nodes(founder_count)
        self.invite(*range(founder_count, node_count))
        self.wait_for_active_nodes(node_count)

    def invite(self, *nodes):
        for node in nodes:
            self.get_directory(node).mkdir()
            self.run_authority("invite", self.get_host(node), "--out", self.get_directory(node) / "node.toml")
            self.start(node)

    def import_region(self, name, node=0):
        (self.directory / "input").write_bytes(CONTENTS)
        self.run("import", name, self.directory / "input", node=node)

    def save_and_cut_power(self, node=0):
        self.import_region("data", node)
        wait_until(lambda: json.loads(self.run("--json", "checkpoint", node=node).stdout)["redundancy"] == 2,
                   "a cut has two parities")
        self.run("freeze", node=node)
        self.cut_power()

    def check_region(self, name, node=0):
        wait_until(lambda: self.get_node_status(node).get("state") == "running", "the cluster runs")
        self.run("export", name, self.directory / "output", node=node)
        is_equal = (self.directory / "output").read_bytes() == CONTENTS
        assert is_equal

    def reinstall(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.get_directory(node))
            shutil.copytree(self.authority_directory / "hosts" / self.get_host(node), self.get_directory(node))

    @contextlib.contextmanager
    def unmount_disks(self, *nodes, after_first_mount=lambda: None):
        for node in nodes:
            self.get_disk(node).rename(self.directory / f"disk{node}")
        yield
        for node in nodes:
            self.cut_power(node)
            shutil.rmtree(self.get_disk(node))
            (self.directory / f"disk{node}").rename(self.get_disk(node))
            self.start(node)
            wait_until(lambda: self.get_node_status(node).get("last_cut"), f"node {node} reports its cut")
            if node == nodes[0]:
                after_first_mount()

    def check_nodes_wait_for_disks(self, *nodes):
        def is_waiting(node):
            status = self.get_node_status(node)
            assert status.get("state") != "running"
            return "are the data disks mounted" in status.get("reason", "")

        self.start_nodes(*nodes)
        wait_until(lambda: all(map(is_waiting, nodes)), "every node waits for the disks")


@pytest.fixture
def installation():
    with Installation() as new_installation:
        yield new_installation


def read_fragments(directory):
    fragments = {path: path.read_bytes() for path in directory.rglob("fragments-*.data")}
    assert fragments
    return fragments


def test_only_founders_get_a_token_and_it_is_consumed_before_the_cluster_serves(installation):
    installation.create(2, 3)
    assert not any(map(installation.has_token, range(3)))
    tokens = installation.authority_directory.glob("node*/creation_token")
    assert sorted(token.parent.name for token in tokens) == ["node0", "node1"]


def test_founders_with_wiped_disks_wait_for_the_invited_nodes(installation):
    installation.create(2, 6)
    installation.save_and_cut_power()
    for node in (0, 1):
        shutil.rmtree(installation.get_disk(node))
    installation.check_nodes_wait_for_disks(0, 1)
    installation.start_nodes(2, 3, 4, 5)
    installation.wait_for_active_nodes(6)
    installation.check_region("data")


@pytest.mark.parametrize("mount_order", [range(6), range(5, -1, -1)], ids=["ascending", "descending"])
def test_boot_without_the_data_disks_loses_nothing(installation, mount_order):
    def wait_for_failed_restore():
        wait_until(lambda: "cannot be restored" in installation.get_status().get("reason", ""), "the restore fails")

    installation.create(6, 6)
    installation.save_and_cut_power()
    with installation.unmount_disks(*mount_order, after_first_mount=wait_for_failed_restore):
        installation.check_nodes_wait_for_disks(*mount_order)
    installation.check_region("data")


def test_reinstalled_founder_destroys_its_token_at_the_first_contact(installation):
    installation.create(2, 5)
    installation.save_and_cut_power()
    installation.reinstall(0, 1)
    installation.start_nodes(0, 4)
    wait_until(lambda: not installation.has_token(0), "node 0 destroys its token")
    installation.cut_power()
    installation.check_nodes_wait_for_disks(0, 1)


def test_empty_cluster_of_reinstalled_founders_gives_way_to_the_real_one(installation):
    installation.create(2, 6)
    installation.save_and_cut_power()
    installation.reinstall(0, 1)
    installation.start_nodes(0, 1)
    installation.wait_for_active_nodes(2)
    installation.start_nodes(2, 3, 4, 5)
    installation.wait_for_active_nodes(6)
    installation.check_region("data")


def test_second_lineage_with_cuts_stops_and_neither_loses_a_fragment(installation):
    installation.create(2, 6)
    installation.save_and_cut_power()
    installation.reinstall(0, 1)
    for name in ("first", "second"):  # Each power-on raises the term further above that of the real cluster.
        installation.cut_power()
        installation.start_nodes(0, 1)
        installation.wait_for_active_nodes(2)
        installation.import_region(name)
        installation.run("checkpoint")

    installation.start_nodes(2, 3, 4, 5)
    for node in (0, 1):
        wait_until(lambda: "nothing was deleted" in installation.read_log(node), f"node {node} exits")
        assert "error" in installation.get_node_status(node)
    wait_until(lambda: "state" in installation.get_node_status(2), "node 2 answers")
    installation.run("restore", "--without", "0,1", node=2)  # They may be a majority of the controllers.
    installation.check_region("data", node=2)

    installation.cut_power()
    for node in (0, 1):
        [marker] = installation.get_disk(node).glob("superseded-by-*")
        marker.unlink()
    installation.start_nodes(0, 1)
    installation.check_region("second")


def test_fragments_without_a_seal_do_not_pass_to_another_lineage(installation):
    installation.create(2, 3)
    installation.save_and_cut_power()
    installation.reinstall(0, 1)
    installation.start_nodes(0, 1)
    installation.wait_for_active_nodes(2)
    (installation.get_disk(2) / "seal").unlink()
    fragments = read_fragments(installation.get_disk(2))
    installation.start(2)
    wait_until(lambda: "different creations" in installation.read_log(2), "node 2 refuses the cluster")
    assert len(installation.get_status()["nodes"]) == 2
    assert read_fragments(installation.get_disk(2)) == fragments


@pytest.mark.parametrize("has_old_disk", [False, True], ids=["wiped", "old"])
def test_founder_whose_cofounders_have_left_does_not_block_the_power_on(installation, has_old_disk):
    installation.create(2, 2)
    installation.cut_power()
    old_directory = installation.directory / "old"
    shutil.copytree(installation.get_directory(0), old_directory, ignore=shutil.ignore_patterns("socket", "etcd"))
    installation.start_nodes(0, 1)
    installation.invite(2, 3, 4)
    installation.wait_for_active_nodes(5)
    installation.run("detach", 1)
    installation.save_and_cut_power()
    shutil.rmtree(installation.get_directory(0))
    old_directory.rename(installation.get_directory(0))  # Its seeds are as old as its disk.
    if not has_old_disk:
        shutil.rmtree(installation.get_disk(0))
    installation.start_nodes(0, 2, 3, 4)
    installation.wait_for_active_nodes(4)
    installation.check_region("data")


@pytest.mark.parametrize("is_reinstalled", [False, True], ids=["without tokens", "with tokens"])
def test_cluster_of_an_earlier_release_is_not_replaced(installation, is_reinstalled):
    def wait_for_stored_record():
        wait_until(lambda: installation.get_status().get("last_cut") == 2, "node 0 has the record of node 2")

    installation.initialize(3, checkpoint_interval="off")
    with tarfile.open(Path(__file__).parent / "fixtures/format-1.tar.gz") as archive:
        archive.extractall(installation.directory)
    for node in range(3):
        (installation.directory / f"node{node}/disk").rename(installation.get_disk(node))
        path = installation.get_directory(node) / "node.toml"
        path.write_text(re.sub(r"(?m)^cluster_id = .*$", 'cluster_id = "format-fixture"', path.read_text()))
        if not is_reinstalled:
            (installation.get_directory(node) / "creation_token").unlink(missing_ok=True)
    with installation.unmount_disks(2, 1, 0, after_first_mount=wait_for_stored_record):
        if is_reinstalled:
            for _ in range(3):  # The empty cluster's term overtakes that of the stored one.
                installation.cut_power()
                installation.start_nodes(0, 1, 2)
                installation.wait_for_active_nodes(3)
        else:
            installation.check_nodes_wait_for_disks(0, 1, 2)
    installation.cut_power()
    installation.start_nodes(0, 1, 2)
    installation.wait_for_active_nodes(3)
    assert installation.run("logs", "greeting").stdout == "hello\n"
    installation.run("verify", "--cut", 1)  # It is pinned.


@pytest.mark.parametrize("pattern", ["seal", "fragments-*"])
def test_files_without_permission_stop_the_power_on(cluster, tmp_path, pattern):
    cluster.create(3, checkpoint_interval="off")
    (tmp_path / "input").write_bytes(CONTENTS)
    cluster.run("import", "data", tmp_path / "input")
    cluster.run("down")
    fragments = read_fragments(cluster.directory)
    paths = list(cluster.directory.glob(f"node*/disk/{pattern}"))
    for path in paths:
        path.chmod(0)
    # In the user namespace, root has no capability to override permissions either.
    command = ["unshare", "--map-user=1", "--map-group=1", get_program("floe"), "up", "--cluster", cluster.directory]
    result = subprocess.run(command, env=make_environment(), capture_output=True, text=True, timeout=120)
    for path in paths:
        path.chmod(0o600)
    assert result.returncode == 1 and "Permission denied" in result.stderr, result.stderr
    assert read_fragments(cluster.directory) == fragments
    cluster.power_on()
    cluster.run("verify")


def test_three_unreadable_seals_hold_the_power_on_until_they_are_readable(installation):
    installation.create(4, 4)
    installation.run("freeze")
    installation.cut_power()
    shutil.copytree(installation.get_disk(0), installation.directory / "old")
    installation.start_nodes(0, 1, 2, 3)
    installation.wait_for_active_nodes(4)
    installation.save_and_cut_power()
    shutil.rmtree(installation.get_disk(0))
    (installation.directory / "old").rename(installation.get_disk(0))
    seals = {installation.get_disk(node) / "seal": installation.directory / f"seal{node}" for node in (1, 2, 3)}
    for seal, saved_seal in seals.items():
        seal.rename(saved_seal)
        seal.symlink_to(seal.name)  # ELOOP.
    installation.start_nodes(0, 1, 2, 3)
    wait_until(lambda: "may have newer cuts" in installation.get_status().get("reason", ""), "node 0 waits")
    for seal, saved_seal in seals.items():
        saved_seal.rename(seal)
    installation.check_region("data")


def test_node_stores_nothing_beneath_the_mount_point_of_its_disk(cluster, tmp_path):
    cluster.create(1)
    cluster.run("down")
    disk = cluster.directory / "node0" / "disk"
    shutil.move(disk, tmp_path / "device")
    disk.mkdir()
    floe = [get_program("floe"), "--cluster", cluster.directory]
    with create_mount_namespace() as run_command:
        for _ in range(2):
            run_command("mount", "--bind", tmp_path / "device", disk)
            run_command(*floe, "up")
            run_command(*floe, "down")
            run_command("umount", disk)
            result = cluster.run("node", "--config", disk.with_name("node.toml"), exit_code=1)
            assert "is not mounted" in result.stderr
            assert not list(disk.iterdir())
