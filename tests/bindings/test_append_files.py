"""A restore truncates the files of `floe run --append-file`."""

from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent / "file_buffers"


def start_history_job(installation, cluster, source_name, path, *options):
    source = DIRECTORY / source_name
    command = [installation.python, source] if source.suffix == ".py" else [installation.compile_program(source)]
    cluster.create(2, checkpoint_interval="1h")
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--background", *options, "--", *command, path)
    wait_for_more_steps(cluster)


def wait_for_more_steps(cluster):
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 20)


def check_one_record_for_each_step(cluster, path, header=()):
    wait_for_more_steps(cluster)
    cluster.run("freeze")
    job = cluster.get_job("job")
    assert path.read_text().split() == [*header, *map(str, range(job["step_index"]))]
    assert job["untruncated_files"] == []
    cluster.run("thaw")


@pytest.mark.parametrize("source_name", ["history.c", "history.f90", "history.py"])
def test_no_record_repeats_after_a_restore_or_a_power_cut(installation, cluster, tmp_path, source_name):
    path = tmp_path / "log"
    start_history_job(installation, cluster, source_name, path, "--append-file", path)
    cluster.run("checkpoint")
    wait_for_more_steps(cluster)
    cluster.run("restore")
    check_one_record_for_each_step(cluster, path)
    wait_for_more_steps(cluster)
    cluster.cut_power()
    cluster.power_on()
    check_one_record_for_each_step(cluster, path)


def test_restore_to_step_0_keeps_earlier_contents_and_a_resume_truncates_once(installation, cluster, tmp_path):
    path = tmp_path / "log"
    path.write_text("header\n")
    start_history_job(installation, cluster, "history.c", path, "--append-file", path)
    cluster.run("restore", "--paused")
    cluster.run("resume", "job")
    wait_for_more_steps(cluster)
    cluster.run("pause", "job")
    cluster.run("resume", "job")
    check_one_record_for_each_step(cluster, path, ["header"])


def test_directory_is_refused(installation, shared_cluster, tmp_path):
    arguments = ("--name=directory", "--tasks=1", "--append-file", tmp_path, "--", "true")
    result = installation.run_job(shared_cluster.directory, *arguments, exit_code=None)
    assert result.returncode != 0 and "is not a regular file" in result.stderr
