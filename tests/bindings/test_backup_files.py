"""What the restore of a backup does with a job's files and layouts."""

import pytest

from harness import wait_until

APPEND_RECORD = "with open('log', 'a') as log: print(task.step_index, file=log)"


class RepeatedRecords(Exception):
    pass


def advance_job(cluster):
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 5)


def move_to_new_cluster(source, make_cluster, directory):
    source.cut_power()
    target = make_cluster()
    target.create(2, checkpoint_interval="off")
    target.run("restore", "--from", directory, "--paused")
    assert target.get_job("job")["state"] == "paused"
    return target


def resume_job(cluster, lacks_logs):
    """A job whose files the source's undo logs cannot restore is paused again, once."""
    cluster.run("resume", "job", exit_code=None if lacks_logs else 0)
    if lacks_logs:
        wait_until(lambda: "could not roll back" in cluster.get_job("job")["reason"], "the rollback fails")
        wait_until(lambda: cluster.get_job("job")["state"] == "paused", "the job is paused")
        cluster.run("resume", "job")


def finish_job(cluster, jobs):
    advance_job(cluster)
    jobs.create_files("job.done")
    report = cluster.run_json("wait", "job")
    return report, [int(word) for word in (jobs.directory / "log").read_text().split()]


@pytest.mark.parametrize("options", [[], ["--append-file=log"]])
def test_file_has_each_record_once_after_two_moves_and_a_rollback(cluster, make_cluster, jobs, tmp_path, options):
    cluster.create(3, checkpoint_interval="off")
    cluster.run("checkpoint")
    cluster.run("restore")  # The source has a later generation than the targets.
    setup = "array = client.open_array('array', (3, 5), 'int32', 'F')"
    step = f"assert array[2, 4] == task.step_index; array[2, 4] += 1; print(task.step_index)\n{APPEND_RECORD}"
    jobs.start_job("job", "--tasks=1", "--on=2", *options, setup=setup, step=step)
    regions = cluster.get_status()["regions"]
    for name in ("first", "second"):
        cluster.run("checkpoint")
        cluster.run("backup", tmp_path / name)
        advance_job(cluster)
        cluster = move_to_new_cluster(cluster, make_cluster, tmp_path / name)
        assert cluster.get_status()["regions"] == regions
        cluster.run("resume", "job")
        advance_job(cluster)
    cluster.run("restore")
    report, records = finish_job(cluster, jobs)
    assert records == list(range(report["step_index"] + 1)) and report["untruncated_files"] == []
    assert cluster.run("logs", "job").stdout.split() == list(map(str, records))


@pytest.mark.parametrize("has_written", [True, False])
def test_directory_is_named_if_the_undo_logs_have_expired(cluster, make_cluster, jobs, tmp_path, has_written):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", step=f"if {has_written} or exists('go'):\n    {APPEND_RECORD}")
    cluster.run("checkpoint")
    cluster.run("backup", tmp_path / "backup")
    jobs.create_files("go")
    for _ in range(5):
        advance_job(cluster)
        cluster.run("checkpoint")
    logged_step_index = cluster.get_job("job")["step_index"]
    target = move_to_new_cluster(cluster, make_cluster, tmp_path / "backup")
    resume_job(target, lacks_logs=has_written)
    target.wait_for_step("job", logged_step_index)
    report, records = finish_job(target, jobs)
    assert len(records) > len(set(records)) and report["untruncated_files"] == [f"{tmp_path}/"]


def test_second_restore_of_a_backup_names_the_directory(cluster, make_cluster, jobs, tmp_path):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", step=APPEND_RECORD)
    cluster.run("checkpoint")  # It retains the undo logs that reach back to the freeze.
    advance_job(cluster)
    cluster.run("freeze")
    cluster.run("backup", tmp_path / "backup")
    for expected_paths in ([], [f"{tmp_path}/"]):
        cluster = move_to_new_cluster(cluster, make_cluster, tmp_path / "backup")
        resume_job(cluster, lacks_logs=bool(expected_paths))
        advance_job(cluster)
        assert cluster.get_job("job")["untruncated_files"] == expected_paths


@pytest.mark.xfail(reason="W581: no undo log has the first restored job's changes", raises=RepeatedRecords, strict=True)
def test_second_restore_of_a_backup_has_each_record_once(cluster, make_cluster, jobs, tmp_path):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", step=APPEND_RECORD)
    cluster.run("freeze")
    cluster.run("backup", tmp_path / "backup")
    for lacks_logs in [False, True]:
        cluster = move_to_new_cluster(cluster, make_cluster, tmp_path / "backup")
        resume_job(cluster, lacks_logs)
        advance_job(cluster)
    _, records = finish_job(cluster, jobs)
    if len(records) > len(set(records)):
        raise RepeatedRecords


@pytest.mark.parametrize("has_power_cut", [False, True])
def test_source_that_resumes_after_a_restore_elsewhere_names_the_directory(
        cluster, make_cluster, jobs, tmp_path, has_power_cut):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", step=APPEND_RECORD)
    cluster.run("pause", "job")
    for _ in range(3):  # The source's undo logs expire.
        cluster.run("checkpoint")
    cluster.run("backup", tmp_path / "backup")
    target = make_cluster()
    target.create(1, checkpoint_interval="off")
    target.run("restore", "--from", tmp_path / "backup", "--paused")
    target.run("resume", "job")
    advance_job(target)
    target.run("pause", "job")
    if has_power_cut:
        cluster.cut_power()
        cluster.power_on()
    cluster.run("resume", "job")
    report, _ = finish_job(cluster, jobs)
    assert report["untruncated_files"] == [f"{tmp_path}/"]


@pytest.mark.parametrize("options, pattern", [([], "log.floe-*"), (["--append-file=log"], "log.floe-removed/*")])
def test_restore_keeps_a_copy_of_the_later_records(cluster, make_cluster, jobs, tmp_path, options, pattern):
    cluster.create(1, checkpoint_interval="off")
    jobs.start_job("job", "--tasks=1", *options, step=APPEND_RECORD)
    cluster.run("checkpoint")
    cluster.run("backup", tmp_path / "backup")
    advance_job(cluster)
    target = move_to_new_cluster(cluster, make_cluster, tmp_path / "backup")
    records = (tmp_path / "log").read_text()
    target.run("resume", "job")
    advance_job(target)
    (copy,) = tmp_path.glob(pattern)
    assert copy.read_text() == records
