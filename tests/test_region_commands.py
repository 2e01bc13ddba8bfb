"""`floe import` and `floe export` leave no partial result that looks complete, and `floe delete` respects jobs."""

import os
import random
import signal

import pytest

from harness import wait_until
from harness.workload import run_workload, start_workload, start_workload_job

CONTENTS = random.Random(1).randbytes(1 << 20) * 64


def list_regions(cluster):
    return {region["name"]: region for region in cluster.get_status()["regions"]}


def set_disk_rates(cluster, rate):
    for node in range(3):
        cluster.set_rates(node, disk_rate=rate)


@pytest.fixture
def stopped_import(cluster, tmp_path):
    """A `floe import` that SIGSTOP has stopped after it created its region. Paging to slow disks holds it back."""
    cluster.create(3, memory="16MiB", disk_rate="3MB/s", checkpoint_interval="off")
    (tmp_path / "input").write_bytes(CONTENTS)
    process = cluster.start("import", "data", tmp_path / "input")
    wait_until(lambda: cluster.get_status()["dirty_bytes"], "the import has written pages")
    process.send_signal(signal.SIGSTOP)
    set_disk_rates(cluster, "500MB/s")
    return process


def assert_incomplete(cluster, tmp_path):
    assert "incomplete" in cluster.run("export", "data", tmp_path / "output", exit_code=1).stderr
    for node in range(3):
        assert "incomplete" in str(start_workload(cluster, node, "open", region="data").wait(exit_code=1))
    assert list_regions(cluster)["data"]["incomplete"]
    assert "incomplete" in cluster.run("status").stdout


def assert_imported(cluster, tmp_path):
    assert not list_regions(cluster)["data"]["incomplete"]
    run_workload(cluster, 2, "open", region="data")
    cluster.run("export", "data", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == CONTENTS


def continue_process(process):
    process.send_signal(signal.SIGCONT)
    errors = process.communicate(timeout=120)[1]
    return process.returncode, errors


def test_outage_during_an_import_leaves_an_incomplete_region(cluster, stopped_import, tmp_path):
    cut = cluster.run_json("freeze")["cut"]
    cluster.cut_power()
    stopped_import.kill()
    cluster.power_on()
    assert_incomplete(cluster, tmp_path)

    cluster.run("import", "data", tmp_path / "input")
    assert "incomplete" in cluster.run("export", "data", tmp_path / "output", "--cut", cut, exit_code=1).stderr
    cluster.run("down")
    cluster.power_on()
    assert_imported(cluster, tmp_path)


def test_killed_import_is_replaced_by_the_next(cluster, stopped_import, tmp_path):
    stopped_import.kill()
    assert_incomplete(cluster, tmp_path)
    cluster.run("import", "data", tmp_path / "input")
    assert_imported(cluster, tmp_path)


def test_running_import_is_neither_replaced_nor_deleted(cluster, stopped_import, tmp_path):
    cut = cluster.run_json("checkpoint")["cut"]
    assert "being imported" in cluster.run("import", "data", tmp_path / "input", exit_code=1).stderr
    assert "being imported" in cluster.run("delete", "data", exit_code=1).stderr
    assert continue_process(stopped_import)[0] == 0
    assert_imported(cluster, tmp_path)
    cluster.run("restore", "--cut", cut)
    assert_incomplete(cluster, tmp_path)


def test_failed_import_keeps_a_newer_region_of_the_same_name(cluster, stopped_import, tmp_path):
    cluster.run("delete", "--force", "data")
    cluster.run("import", "data", tmp_path / "input")
    assert continue_process(stopped_import)[0] == 1
    assert_imported(cluster, tmp_path)


def test_import_fails_if_its_file_grows(cluster, stopped_import, tmp_path):
    with open(tmp_path / "input", "ab") as file:
        file.write(b"more")
    exit_code, errors = continue_process(stopped_import)
    assert exit_code == 1 and "was modified" in errors
    assert list_regions(cluster) == {}


def test_killed_export_keeps_the_earlier_file(cluster, tmp_path):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="64MiB")
    cut = cluster.run_json("checkpoint")["cut"]
    set_disk_rates(cluster, "3MB/s")
    (tmp_path / "output").write_text("earlier")
    process = cluster.start("export", "workload", tmp_path / "output", "--cut", cut)
    wait_until(lambda: any(map(os.path.getsize, tmp_path.glob(".floe-export-*"))), "the export has written bytes")
    process.kill()
    assert process.wait() == -signal.SIGKILL
    assert (tmp_path / "output").read_text() == "earlier"


def start_endless_job(cluster, name, **options):
    start_workload_job(cluster, name, 3, "dirty", steps=10**6, count=1, step_seconds=0.02, **options)
    cluster.wait_for_step(name, 2)


@pytest.mark.parametrize("is_created_by_job", [False, True])
def test_delete_refuses_the_region_of_a_job_until_it_ends(cluster, is_created_by_job):
    cluster.create(3, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", region="unused", size="1MiB")
    if not is_created_by_job:
        run_workload(cluster, 0, "fill", size="1MiB")
    start_endless_job(cluster, "model", size="1MiB")
    assert "running job model" in cluster.run("delete", "workload", exit_code=1).stderr
    cluster.run("delete", "unused")
    cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 2)

    cluster.run("pause", "model")
    cluster.run("down")
    cluster.power_on()
    assert "paused job model" in cluster.run("delete", "workload", exit_code=1).stderr
    cluster.run("cancel", "model")
    cluster.run("delete", "workload")
    assert list_regions(cluster) == {}


def test_only_force_deletes_a_region_whose_job_has_outlived_many_others(cluster):
    cluster.create(3, checkpoint_interval="off")
    start_endless_job(cluster, "model", size="1MiB")
    for index in range(12):
        start_workload_job(cluster, f"short{index}", 1, "fill", steps=1)
        cluster.run("wait", f"short{index}")
    assert "is used by running job model;" in cluster.run("delete", "workload", exit_code=1).stderr
    cluster.run("delete", "--force", "workload")
    assert list_regions(cluster) == {}


def test_drop_keeps_the_pages_of_a_region_that_a_job_opened_after_the_last_cut(cluster):
    cluster.create(6, checkpoint_interval="off", node_timeout="5s")
    run_workload(cluster, 5, "fill", size="2MiB", page_count=256)
    cluster.run("checkpoint")
    start_workload_job(cluster, "job", 1, "fill", "--on", 0, steps=1, first_page=256, page_count=1)
    cluster.run("wait", "job")
    cluster.kill_nodes(5)
    assert run_workload(cluster, 0, "verify", page_count=256)["filled_page_count"] == 256
    assert cluster.get_status()["generation"] == 1
