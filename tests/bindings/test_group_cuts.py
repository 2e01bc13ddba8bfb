"""A cut is an id and a group: pins, backups, restores and disk space, while the groups' cuts differ."""

import os
import random
import signal

import pytest

from harness.cluster import LocalCluster
from harness.groups import Notebook, list_processes, start_bands, wait_for_progress
from harness.processes import get_program, wait_until

MIB = 1 << 20


@pytest.fixture
def import_region(cluster, tmp_path):
    def import_random_bytes(name, group, size=MIB):
        contents = random.Random(name).randbytes(size)
        (tmp_path / "input").write_bytes(contents)
        cluster.run("import", name, tmp_path / "input", "--group", group)
        return contents

    return import_random_bytes


@pytest.fixture
def export_region(cluster, tmp_path):
    def export_bytes(name, *options):
        cluster.run("export", name, tmp_path / "output", *options)
        return (tmp_path / "output").read_bytes()

    return export_bytes


def save_cut(cluster, group=None):
    return cluster.run_json("checkpoint", *(["--group", group] if group else []))["cut"]


def list_regions(cluster):
    return sorted(region["name"] for region in cluster.get_status()["regions"])


def get_last_cut(cluster, group):
    return next(entry["last_cut"] for entry in cluster.get_status()["groups"] if entry["name"] == group)


def measure_fragment_files(cluster):
    return {path: path.stat().st_size for path in cluster.directory.glob("node*/disk/fragments-*.data")}


def cut_power_and_lose_fragments(cluster, kept_sizes):
    cluster.cut_power()
    for path in measure_fragment_files(cluster):
        os.truncate(path, kept_sizes.get(path, 0))


def test_commands_refuse_a_cut_that_has_expired_for_a_group(cluster, import_region, tmp_path):
    """L723"""
    cluster.create(2, checkpoint_interval="off")
    import_region("forcing", "default")
    import_region("field", "ocean")
    cut = save_cut(cluster)
    save_cut(cluster, "ocean")
    ocean_cut = save_cut(cluster, "ocean")
    for command in (["backup", tmp_path / "backup", "--cut", cut], ["verify", "--cut", cut], ["pin", cut]):
        result = cluster.run(*command, exit_code=1)
        assert f"cut {cut} has expired for group ocean" in result.stdout + result.stderr
        cluster.run(*command, "--group", "ocean", exit_code=1)
        cluster.run(*command, "--group", "default")
    cluster.run("unpin", cut)
    assert cluster.run_json("backup", tmp_path / "ocean", "--cut", ocean_cut)["omitted_groups"] == ["default"]


def test_backup_names_a_group_that_has_no_cut(cluster, import_region, tmp_path):
    cluster.create(1, checkpoint_interval="off")
    import_region("forcing", "default")
    save_cut(cluster)
    import_region("field", "ocean")
    assert "and all of group ocean" in cluster.run("status").stdout
    assert "and not group ocean" in cluster.run("backup", tmp_path / "backup").stdout


def test_pin_of_the_last_cut_is_in_the_callers_group(installation, cluster):
    """L730"""
    cluster.create(2, checkpoint_interval="off")
    model, notebook = Notebook(installation, cluster, 0, "ocean"), Notebook(installation, cluster, 1, "notes")
    model.fill(1)
    assert model.run("floe.pin_cut()") == "NotFoundError"
    cut = save_cut(cluster)
    for _ in range(2):
        notes_cut = notebook.run("result = client.checkpoint()")
    assert model.run("result = floe.pin_cut()") == cut
    assert notebook.run(f"floe.pin_cut({cut})") == "NotFoundError"
    assert model.run(f"result = floe.pin_cut({notes_cut})") == notes_cut
    for value in (2, 3):
        model.fill(value)
        model.run("client.checkpoint()")
    assert model.run(f"result = int(floe.read_array('ocean', dtype=np.uint64, cut={cut})[0])") == 1


def test_restore_of_a_cut_that_lacks_a_group_is_refused(cluster, import_region):
    """L732"""
    cluster.create(2, checkpoint_interval="off")
    import_region("forcing", "default")
    cut = save_cut(cluster)
    import_region("field", "ocean")
    for _ in range(2):
        assert "and not group ocean" in cluster.run("restore", "--cut", cut, exit_code=1).stderr
        save_cut(cluster, "ocean")
    import_region("draft", "default")
    cluster.run("down")
    cluster.power_on(cut=cut)
    assert list_regions(cluster) == ["field", "forcing"]


@pytest.mark.parametrize("options", [[], ["--empty"]])
def test_restore_empties_a_group(cluster, import_region, options):
    cluster.create(2, checkpoint_interval="off")
    import_region("forcing", "default")
    import_region("field", "ocean")
    save_cut(cluster, None if options else "default")
    assert cluster.run_json("restore", "--group", "ocean", *options)["cut"] is None
    assert list_regions(cluster) == ["forcing"]
    cluster.cut_power()
    cluster.power_on()
    assert list_regions(cluster) == ["forcing"]


@pytest.mark.parametrize("is_group_named", [False, True])
def test_power_on_takes_an_older_cut_for_a_damaged_group(cluster, import_region, export_region, is_group_named):
    """L729"""
    cluster.create(3, checkpoint_interval="off")
    contents = {"notes": import_region("notes", "notes"), "ocean": import_region("ocean", "ocean")}
    older_cut = save_cut(cluster, None if is_group_named else "notes")
    contents["winds"] = import_region("winds", "ocean")
    save_cut(cluster, "ocean")
    sizes = measure_fragment_files(cluster)
    import_region("draft", "notes")
    save_cut(cluster, "notes")
    cut_power_and_lose_fragments(cluster, sizes)
    assert f"`floe up --cut {older_cut} --group notes`" in cluster.run("up", exit_code=1).stderr
    cluster.run("up", "--cut", older_cut, *(["--group", "notes"] if is_group_named else []))
    for _ in range(2):
        assert {name: export_region(name) for name in list_regions(cluster)} == contents
        cluster.cut_power()
        cluster.power_on()


def test_power_on_recovers_from_two_damaged_groups(cluster, import_region, export_region):
    """L729. Group `b` has no whole cut."""
    cluster.create(3, checkpoint_interval="off")
    contents = {"ocean": import_region("ocean", "ocean"), "a": import_region("a", "a")}
    older_cut = save_cut(cluster)
    sizes = measure_fragment_files(cluster)
    for group in "ab":
        import_region(f"new_{group}", group)
        save_cut(cluster, group)
    cut_power_and_lose_fragments(cluster, sizes)
    assert "`floe up --empty --group b`" in cluster.run("up", "--cut", older_cut, "--group", "a", exit_code=1).stderr
    cluster.run("up", "--empty", "--group", "b")
    assert {name: export_region(name) for name in list_regions(cluster)} == contents


def test_power_on_refuses_cuts_whose_regions_have_one_name(cluster, import_region, export_region):
    cluster.create(1, checkpoint_interval="off")
    import_region("field", "a")
    older_cut = save_cut(cluster, "a")
    cluster.run("pin", older_cut)
    cluster.run("delete", "field")
    save_cut(cluster, "a")
    contents = import_region("field", "b", 2 * MIB)
    cluster.run("down")
    assert "has the name or the address" in cluster.run("up", "--cut", older_cut, exit_code=1).stderr
    cluster.power_on()
    assert export_region("field") == contents


def test_paused_job_keeps_its_group_checkpointed(cluster, import_region, tmp_path):
    """L731"""
    cluster.create(2, checkpoint_interval="1s")
    import_region("draft", "notes")
    path = tmp_path / "log"
    path.write_text("header\n")
    options = ("--name", "job", "--tasks", 1, "--append-file", path, "--background")
    cluster.run("run", *options, "--", get_program("floe-bands"), "--region", "bands", "--pages", 8)
    cluster.wait_for_step("job", 2)
    save_cut(cluster)
    cluster.run("restore", "--paused")
    path.write_text("header\nrecord\n")
    for _ in range(2):
        cut = get_last_cut(cluster, "default")
        wait_until(lambda: get_last_cut(cluster, "default") != cut, "the paused job gets a checkpoint")
    cluster.cut_power()
    assert cluster.power_on()["jobs"][0]["state"] == "paused"


def test_backup_restores_the_later_of_two_jobs_with_one_name(cluster, tmp_path):
    """W735"""
    cluster.create(2, checkpoint_interval="off")
    for group in ("debug", "production"):
        cluster.run("run", "--group", group, "--name", "model", "--tasks", 1, "--", "echo", group)
        save_cut(cluster, group)
    cluster.run("backup", tmp_path / "backup")
    with LocalCluster() as target:
        target.create(2)
        target.run("restore", "--from", tmp_path / "backup")
        assert target.run("logs", "model").stdout == "production\n"


def test_last_good_cut_is_not_abandoned_for_the_group(cluster):
    """W737"""
    cluster.create(2, checkpoint_interval="off")
    start_bands(cluster, "ocean", "0")
    good_cut = save_cut(cluster)
    wait_for_progress(cluster, "ocean")
    save_cut(cluster)
    cluster.run("restore", "--group", "ocean", "--cut", good_cut)
    wait_for_progress(cluster, "ocean")
    os.kill(list_processes(cluster, "ocean")[0][1], signal.SIGKILL)
    assert cluster.run_json("wait", "ocean", exit_code=1)["last_good_cut"] == good_cut


def test_pinned_cut_is_restored_after_another_group_has_created_a_region(cluster, import_region, export_region):
    """H742"""
    cluster.create(1, checkpoint_interval="off")
    contents = import_region("field", "ocean")
    cut = save_cut(cluster, "ocean")
    cluster.run("pin", cut)
    cluster.run("delete", "field")
    save_cut(cluster, "ocean")
    import_region("draft", "notes")
    cluster.run("restore", "--group", "ocean", "--cut", cut)
    assert export_region("field") == contents


def test_regions_that_a_restore_brings_back_count_against_the_disks(cluster, import_region, tmp_path):
    """H740"""
    cluster.create(3, checkpoint_interval="off", disk_size="64MiB")
    import_region("field", "ocean", 18 * MIB)
    cut = save_cut(cluster, "ocean")
    cluster.run("delete", "field")
    refusal = cluster.run("import", "table", tmp_path / "input", "--group", "tables", exit_code=1).stderr
    assert "the deleted regions of group ocean" in refusal
    save_cut(cluster, "ocean")
    import_region("table", "tables", 18 * MIB)
    assert "do not fit" in cluster.run("restore", "--group", "ocean", "--cut", cut, exit_code=1).stderr


def test_backup_is_restored_in_place_of_deleted_regions(cluster, import_region, export_region, tmp_path):
    """H740"""
    cluster.create(3, checkpoint_interval="off", disk_size="100MiB")
    contents = import_region("state", "default", 32 * MIB)
    save_cut(cluster)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("delete", "state")
    for name in ("second", "third"):
        import_region(name, "default", 32 * MIB)
        save_cut(cluster)
        cluster.run("delete", name)
    cluster.run("restore", "--from", tmp_path / "backup")
    assert export_region("state") == contents


def test_status_names_the_automatic_rollback_of_a_group(cluster):
    cluster.create(4, checkpoint_interval="off", node_timeout="4s")
    start_bands(cluster, "ocean", "2,3")
    wait_for_progress(cluster, "ocean")
    cluster.kill_nodes(3)
    notice = "rolled group ocean back automatically after the failure of node 3"
    wait_until(lambda: cluster.run_json("status", exit_code=None).get("reason") == notice, "the status has the notice")
    cluster.run("restore", "--group", "ocean")
    assert cluster.get_status()["reason"] == ""
