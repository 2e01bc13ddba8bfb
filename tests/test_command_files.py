"""Commands neither replace nor hide files of others, and notice changes to their input."""

import mmap
import os
import stat
import subprocess
import tempfile
import time
import tomllib

import pytest

from harness.machines import Machines
from harness.processes import get_build_directory, get_program, run_floe, wait_until


@pytest.fixture
def lab(tmp_path):
    """A directory of `floe init`."""
    (tmp_path / "hosts").write_text("node[1-3] rack=A\n")
    run_floe("init", "--hosts", tmp_path / "hosts", "--out", tmp_path / "lab")
    return tmp_path / "lab"


def test_invite_refuses_an_existing_output_path_and_issues_no_id(lab, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "link").symlink_to("missing")
    for path in (lab / "authority/ca.key", tmp_path / "pipe", tmp_path / "link"):
        inode = path.lstat().st_ino
        assert "File exists" in run_floe("invite", "--cluster", lab, "laptop", "--out", path, exit_code=1).stderr
        assert path.lstat().st_ino == inode
    assert not (lab / "node3").exists()


def test_invite_writes_its_key_to_no_file_that_was_created_in_advance(lab, tmp_path):
    path = tmp_path / "laptop.toml"
    script = 'umask 0; : > "$0.$$"; ln "$0.$$" "$0.link"; exec "$@" --out "$0"'
    subprocess.run(["sh", "-c", script, path, get_program("floe"), "invite", "--cluster", lab, "laptop"], check=True)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert (tmp_path / "laptop.toml.link").read_text() == ""


def test_invite_spells_a_rack_as_the_host_file_does(lab, tmp_path):
    run_floe("invite", "--cluster", lab, "laptop", "--rack", "A", "--out", tmp_path / "node.toml")
    racks = [tomllib.loads((directory / "node.toml").read_text())["rack"] for directory in (lab / "node0", tmp_path)]
    assert racks == ["a", "a"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write to another account's directory")
def test_root_cannot_invite_or_revoke_in_the_directory_of_another_account(lab, tmp_path):
    os.chown(lab / "cluster.toml", 65534, 65534)
    for command in (["invite", "laptop", "--out", tmp_path / "node.toml"], ["revoke", "node1"]):
        assert "belongs to user id 65534" in run_floe("--cluster", lab, *command, exit_code=1).stderr


def test_up_creates_no_cluster_in_the_directory_of_an_invited_machine(lab, cluster):
    run_floe("invite", "--cluster", lab, "laptop", "--out", cluster.directory / "node.toml")
    assert "node.toml exists" in cluster.run("up", "--nodes", 1, exit_code=1).stderr
    assert os.listdir(cluster.directory) == ["node.toml"]


@pytest.mark.parametrize("redirection", ["/dev/fd/3 3>>", "/proc/self/fd/3 3>>", "/dev/stderr 2>>"])
def test_export_appends_to_the_file_of_an_inherited_descriptor(cluster, tmp_path, redirection):
    cluster.create(1)
    path = tmp_path / "archive"
    path.write_text("first")
    cluster.run("import", "data", path)
    script = f'"$0" --json export data {redirection} "$1"'
    assert cluster.start_client(0, "sh", "-c", script, get_program("floe"), path).wait() == 0
    assert path.read_text() == "firstfirst"


@pytest.mark.parametrize("path, redirection", [("/proc/$$/fd/3", ">>"), ("/proc/thread-self/fd/3", ">"),
                                               ("link", ">"), ("/dev/fd/3", ">")])
def test_export_keeps_the_other_output_of_a_descriptor(cluster, tmp_path, path, redirection):
    cluster.create(1)
    (tmp_path / "input").write_text("body")
    (tmp_path / "link").symlink_to("/dev/fd/3")
    cluster.run("import", "data", tmp_path / "input")
    script = f'cd "$1"; exec 3{redirection} archive; echo head >&3; "$0" export data {path} && echo tail >&3'
    assert cluster.start_client(0, "sh", "-c", script, get_program("floe"), tmp_path).wait() == 0
    assert (tmp_path / "archive").read_text() == "head\nbodytail\n"


def test_export_creates_the_target_of_a_symbolic_link(cluster, tmp_path):
    cluster.create(1)
    (tmp_path / "input").write_text("body")
    cluster.run("import", "data", tmp_path / "input")
    for name, target in [("link", "target"), ("loop", "loop")]:
        (tmp_path / name).symlink_to(target)
    cluster.run("export", "data", tmp_path / "link")
    assert (tmp_path / "target").read_text() == "body"
    assert "symbolic links" in cluster.run("export", "data", tmp_path / "loop", exit_code=1).stderr
    assert (tmp_path / "link").is_symlink() and (tmp_path / "loop").is_symlink()


def test_up_syncs_a_configuration_before_it_replaces_the_old_one(cluster, monkeypatch):
    cluster.create(4)
    cluster.kill_nodes(3)
    monkeypatch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/liblogging_sync.so"))
    assert f"synced {cluster.get_node_directory(3)}/node.toml." in cluster.run("up", "--node", 3).stderr


def test_import_that_a_restore_interrupts_does_not_fail_with_a_complete_region(cluster, tmp_path):
    cluster.create(3)
    (tmp_path / "input").write_bytes(os.urandom(50000))
    for round_index in range(12):
        names = [f"data-{round_index}-{index}" for index in range(6)]
        imports = {name: cluster.start("import", name, tmp_path / "input") for name in names}
        time.sleep(round_index / 100)  # Varies the phase of the imports in which the freeze begins.
        cluster.run("freeze")
        cluster.run("restore", "--yes")
        failed_names = {name for name, command in imports.items() if command.wait() == 1}
        assert not failed_names & {region["name"] for region in cluster.get_status()["regions"]
                                   if not region["incomplete"]}


@pytest.mark.parametrize("offset", [0, (32 << 20) - 8])
def test_import_refuses_a_file_that_changes_through_a_mapping(cluster, offset):
    cluster.create(1, memory="16MiB", disk_rate="8MB/s")  # The import takes seconds.
    # No writeback protects the pages of a memory file again, so later stores leave its modification time alone.
    with open(os.memfd_create("input"), "r+b") as file:
        file.write(os.urandom(32 << 20))
        file.flush()
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[offset] = 1
            command = cluster.start("import", "data", f"/proc/{os.getpid()}/fd/{file.fileno()}")
            counter = 1
            while command.poll() is None:
                counter += 1
                mapping[offset:offset + 8] = counter.to_bytes(8, "little")
    assert (command.returncode, "was modified during the import" in command.stderr.read()) == (1, True)
    assert cluster.get_status()["regions"] == []


def test_node_syncs_the_record_of_its_mount_point():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as disk_directory, Machines() as machines:
        machines.initialize(1)
        directory = machines.get_directory(0)
        (directory / "disk").symlink_to(disk_directory)
        machines.start(0, LD_PRELOAD=str(get_build_directory() / "lib/liblogging_sync.so"))
        wait_until(lambda: "listens on" in machines.read_log(0), "the node starts")
        assert f"synced {directory}/disk_mount\nsynced {directory}\n" in machines.read_log(0)


def test_node_does_not_start_on_an_old_copy_under_its_mount_point(cluster):
    cluster.create(1)
    cluster.run("down")
    record = cluster.get_node_directory(0) / "disk_mount"
    record.write_text(str(cluster.get_disk_directory(0)))
    assert "is not mounted" in cluster.run("up", exit_code=1).stderr
    record.write_text("/former/mount")
    cluster.power_on()
