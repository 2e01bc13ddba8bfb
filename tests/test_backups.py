"""`floe backup`, `floe restore --from` and `floe verify --from`, also under faults."""

import hashlib
import json
import shutil
import stat
import struct

import pytest

from harness import LocalCluster, run_floe, wait_until
from harness.workload import start_workload_job

IMAGE = hashlib.shake_128(b"image").digest(24 << 20)
# At the slow rate, 4 disks need 12 s to read the image, and twice that to write it.
SLOW_RATE, FAST_RATE = "500kB/s", "1GB/s"


def import_image(cluster, name, image, *options):
    path = cluster.directory / "image"
    path.write_bytes(image)
    cluster.run("import", name, path, *options)


def export_image(cluster, name):
    cluster.run("export", name, cluster.directory / "image")
    return (cluster.directory / "image").read_bytes()


def set_disk_rates(cluster, rate, nodes=range(4)):
    for node in nodes:
        cluster.set_rates(node, disk_rate=rate)


def list_data_files(directory):
    return sorted(directory.glob("floe-data-*"), key=lambda path: path.stat().st_size)


def verify_backup(directory, exit_code=0):
    return json.loads(run_floe("--json", "verify", "--from", directory, exit_code=exit_code).stdout)


def finish_command(process, exit_code=0):
    output, errors = process.communicate(timeout=120)
    assert process.returncode == exit_code, output + errors
    return json.loads(output), errors


def assert_empty(cluster):
    status = cluster.get_status()
    assert (status["state"], status["regions"], status["jobs"], status["last_cut"]) == ("running", [], [], None)


def assert_restores_image(make_cluster, directory):
    target = make_cluster()
    target.create(1)
    target.run("restore", "--from", directory)
    assert export_image(target, "image") == IMAGE


def start_slow_backup(cluster, directory):
    set_disk_rates(cluster, SLOW_RATE)
    process = cluster.start("--json", "backup", directory)
    wait_until(lambda: list(directory.glob("floe-data-*")), "the first data file exists")
    return process


@pytest.fixture(scope="module")
def backup(tmp_path_factory):
    """Two backups of one cut of the region "image". Returns the directory of the first."""
    directory = tmp_path_factory.mktemp("backups")
    with LocalCluster() as source:
        source.create(3, checkpoint_interval="off")
        import_image(source, "image", IMAGE)
        source.run("checkpoint")
        for name in ("first", "second"):
            source.run("backup", directory / name)
    return directory / "first"


@pytest.fixture
def slow_backup(cluster, tmp_path):
    """The process of a backup into `tmp_path`/backup that has written its first file."""
    cluster.create(4, checkpoint_interval="off", node_timeout="5s", disk_rate="10MB/s")
    import_image(cluster, "image", IMAGE)
    cluster.run("checkpoint")
    return start_slow_backup(cluster, tmp_path / "backup")


@pytest.fixture
def slow_restore(cluster, backup):
    """The process of a restore that has stored its first pages."""
    cluster.create(4, checkpoint_interval="off", node_timeout="5s", disk_rate=SLOW_RATE)
    process = cluster.start("--json", "restore", "--from", backup)
    wait_until(lambda: sum_used_bytes(cluster) > 1 << 20, "the first pages are stored")
    return process


def sum_used_bytes(cluster):
    return sum(node["disk_used_bytes"] for node in cluster.get_status()["nodes"])


def wait_for_free_disks(cluster):
    """A sweep follows each checkpoint."""
    wait_until(lambda: cluster.run("checkpoint") and sum_used_bytes(cluster) < 1 << 20, "the disks hold no page", 30)


def test_groups_return_at_their_addresses_on_clusters_of_other_sizes(cluster, make_cluster, tmp_path):
    images = {"sparse": IMAGE[:5000] + bytes(20 << 20) + IMAGE[:3], "numbers": struct.pack("<9000d", *range(9000))}
    cluster.create(3, checkpoint_interval="off")
    assert cluster.run_json("backup", tmp_path / "none", exit_code=1)["reason"] == "the cluster has no completed cut"
    for name in ("deleted", "sparse"):
        import_image(cluster, name, images["sparse"])
    cluster.run("delete", "deleted")
    cluster.run("run", "--name=greeting", "--tasks=1", "--", "/bin/echo", "hello")
    cluster.run("checkpoint")
    import_image(cluster, "numbers", images["numbers"], "--group=notes")
    cut = cluster.run_json("checkpoint", "--group=notes")["cut"]
    regions = cluster.get_status()["regions"]
    import_image(cluster, "later", b"later")

    directory = tmp_path / "new" / "backup"
    report = cluster.run_json("backup", directory)
    assert report.pop("seconds") > 0
    size = sum(path.stat().st_size for path in list_data_files(directory))
    assert report == {"result": "completed", "cut": cut, "bytes": size, "reason": ""} and size < 100_000
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()} == {0o600}
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    assert [(group["regions"], group["jobs"]) for group in verify_backup(directory)["groups"]] == [
        (["sparse"], ["greeting"]), (["numbers"], []),
    ]
    (tmp_path / "notes").mkdir(0o755)
    cluster.run("backup", tmp_path / "notes", "--group=notes")
    assert stat.S_IMODE((tmp_path / "notes").stat().st_mode) == 0o700
    assert [group["name"] for group in verify_backup(tmp_path / "notes")["groups"]] == ["notes"]

    for node_count in (1, 5):
        target = make_cluster()
        target.create(node_count)
        target.run("restore", "--from", directory)
        target.cut_power()
        target.wipe_disks(*range(node_count // 2))
        assert target.power_on()["regions"] == regions
        assert {name: export_image(target, name) for name in images} == images
        assert target.run("logs", "greeting").stdout == "hello\n"
        target.run("verify")


def test_restore_needs_an_empty_cluster_with_room(make_cluster, cluster, backup):
    small = make_cluster()
    small.create(1, disk_size="64MiB")
    assert "too small" in small.run("restore", "--from", backup, exit_code=1).stderr

    cluster.create(3, checkpoint_interval="off")
    import_image(cluster, "other", b"other", "--group=other")
    cluster.run("run", "--name=job", "--tasks=1", "--", "/bin/true")
    cluster.run("checkpoint")
    assert 'has region "other"' in cluster.run("restore", "--from", backup, exit_code=1).stderr
    cluster.run("delete", "other")
    assert "has job 'job'" in cluster.run("restore", "--from", backup, exit_code=1).stderr
    cluster.run("remove", "job")
    cluster.run("restore", "--from", backup, "--cut=1", exit_code=2)
    cluster.run("restore", "--from", backup)
    # The last cut of the group "other" had a region at the same address.
    assert [region["name"] for region in cluster.get_status()["regions"]] == ["image"]
    assert export_image(cluster, "image") == IMAGE


def test_backup_overwrites_no_other_files(cluster, backup, tmp_path):
    cluster.create(1)
    cluster.run("checkpoint")
    (tmp_path / "thesis").touch()
    assert "not empty" in cluster.run_json("backup", tmp_path, exit_code=1)["reason"]
    assert "already holds a backup" in cluster.run_json("backup", backup, exit_code=1)["reason"]
    assert "cut 7 is not" in cluster.run_json("backup", tmp_path / "new", "--cut=7", exit_code=1)["reason"]
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["new", "thesis"]
    verify_backup(backup)


def flip_bit(path, _):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


DAMAGES = {
    "flipped bit": flip_bit,
    "truncation": lambda path, _: path.write_bytes(path.read_bytes()[:-1]),
    "absence": lambda path, _: path.unlink(),
    "other contents": lambda path, _: path.write_text("text"),
    "other backup": lambda path, backup: shutil.copy(list_data_files(backup.with_name("second"))[-1], path),
    "other file": lambda path, backup: shutil.copy(list_data_files(backup)[-2], path),
}


def test_damaged_partial_or_foreign_backup_is_refused_with_the_name_of_the_file(cluster, backup, tmp_path):
    cluster.create(3, checkpoint_interval="off")
    for name in ("catalog", list_data_files(backup)[-1].name):
        for damage, apply_damage in DAMAGES.items():
            directory = shutil.copytree(backup, tmp_path / "copy")
            apply_damage(directory / name, backup)
            (problem,) = verify_backup(directory, exit_code=1)["problems"]
            assert str(directory / name) in problem, damage
            assert problem in cluster.run("restore", "--from", directory, exit_code=1).stderr
            assert_empty(cluster)
            shutil.rmtree(directory)
    cluster.run("restore", "--from", backup)
    assert export_image(cluster, "image") == IMAGE


def test_backup_outlasts_the_expiry_of_its_cut(cluster, make_cluster, slow_backup, tmp_path):
    assert "no complete backup" in verify_backup(tmp_path / "backup", exit_code=1)["problems"][0]
    cluster.run("delete", "image")
    while 1 in [cut["id"] for cut in cluster.run_json("cuts")["cuts"]]:
        cluster.run("checkpoint")
    assert slow_backup.poll() is None
    set_disk_rates(cluster, FAST_RATE)
    report, progress = finish_command(slow_backup)
    assert report["cut"] == 1 and "backing up [" in progress
    assert_restores_image(make_cluster, tmp_path / "backup")
    wait_for_free_disks(cluster)


def test_alarm_overtakes_a_backup(cluster, make_cluster, slow_backup, tmp_path):
    assert cluster.run_json("freeze", "--alarm")["result"] == "completed"
    assert slow_backup.poll() is None
    set_disk_rates(cluster, FAST_RATE)
    finish_command(slow_backup)
    assert_restores_image(make_cluster, tmp_path / "backup")


@pytest.mark.parametrize("node", [0, 3], ids=["leader and coordinator", "worker"])
def test_backup_survives_the_death_of_a_node(cluster, make_cluster, slow_backup, tmp_path, node):
    cluster.kill_nodes(node)
    set_disk_rates(cluster, FAST_RATE, set(range(4)) - {node})
    report, _ = finish_command(slow_backup)
    assert report["bytes"] == sum(path.stat().st_size for path in list_data_files(tmp_path / "backup"))
    assert_restores_image(make_cluster, tmp_path / "backup")


def test_backup_starts_again_after_a_rollback(cluster, make_cluster, tmp_path):
    cluster.create(4, checkpoint_interval="off", node_timeout="3s", disk_rate="10MB/s")
    import_image(cluster, "image", IMAGE)
    start_workload_job(cluster, "job", 4, "dirty", size="1MiB", steps=10**6, count=1, step_seconds=0.01)
    cluster.wait_for_step("job", 1)
    cluster.run("checkpoint")
    process = start_slow_backup(cluster, tmp_path / "backup")
    cluster.kill_nodes(3)
    wait_until(lambda: cluster.get_status()["generation"] > 1, "the cluster rolls back")
    set_disk_rates(cluster, FAST_RATE, range(3))
    assert "starting the backup again" in finish_command(process)[1]
    assert_restores_image(make_cluster, tmp_path / "backup")


def test_backup_ends_with_its_command(cluster, slow_backup, tmp_path):
    slow_backup.kill()
    wait_until(lambda: not list((tmp_path / "backup").iterdir()), "the files are removed")
    set_disk_rates(cluster, FAST_RATE)
    cluster.run("delete", "image")
    wait_for_free_disks(cluster)
    assert not list((tmp_path / "backup").iterdir())


@pytest.mark.parametrize("fault", ["command killed", "power cut", "alarm"])
def test_interrupted_restore_leaves_nothing(cluster, backup, slow_restore, fault):
    if fault == "command killed":
        slow_restore.kill()
    elif fault == "power cut":
        cluster.cut_power()
        assert "unknown" in finish_command(slow_restore, exit_code=3)[0]["error"]
        cluster.power_on()
    else:
        assert cluster.run_json("freeze", "--alarm")["result"] == "completed"
        assert "frozen" in finish_command(slow_restore, exit_code=1)[0]["error"]
        cluster.run("thaw")
    set_disk_rates(cluster, FAST_RATE)
    wait_for_free_disks(cluster)
    assert cluster.get_status()["regions"] == []
    cluster.run("restore", "--from", backup)
    assert export_image(cluster, "image") == IMAGE


def test_restore_survives_checkpoints_and_the_death_of_a_node(cluster, slow_restore):
    cluster.run("checkpoint")
    cluster.kill_nodes(3)
    set_disk_rates(cluster, FAST_RATE, range(3))
    finish_command(slow_restore)
    assert export_image(cluster, "image") == IMAGE
