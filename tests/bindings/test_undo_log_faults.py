"""A rollback is exact, or pauses the job, when undo logs are lost, unwritable or on a caching file server."""

import errno
import os
import random
import re
import shutil
import subprocess

import pytest

from harness import wait_until
from harness.file_machines import FileMachines

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts file systems")


@pytest.fixture
def machine(installation):
    with FileMachines(installation, 1) as machines:
        yield machines


@pytest.fixture
def nfs_machines(installation):
    with FileMachines(installation, 2) as machines:
        machines.mount_nfs()
        yield machines


def append_across_checkpoint(machines):
    machines.power_on()
    machines.start_job()
    machines.run_commands("echo 1 >> log")
    machines.save_checkpoint()
    machines.run_commands("echo 2 >> log")


def assert_exact(machines, job, expected_files):
    assert (job["state"], job["untruncated_files"], machines.read_files()) == ("running", [], expected_files)


def fill_disk(directory):
    """Leaves neither a block nor an inode."""
    subprocess.run(f"cat /dev/zero > {directory}/.floe-filler; sync -f {directory}", shell=True, capture_output=True)
    with pytest.raises(OSError) as failure:
        for index in range(10**6):
            (directory / f".floe-filler{index}").write_text("filler")
    assert failure.value.errno == errno.ENOSPC


def find_last_log(machines):
    return max(machines.server_directory.glob(".floe-undo-*/*-*"), key=lambda path: int(path.name.split("-")[0]))


def flip_bit(path):
    contents = bytearray(path.read_bytes())
    contents[contents.index(b"/work/")] ^= 1
    path.write_bytes(contents)


LOG_LOSSES = {
    "log_directory": lambda machines: shutil.rmtree(find_last_log(machines).parent),
    "both_directories": lambda machines: list(map(shutil.rmtree, machines.server_directory.glob(".[fi]*-undo-*"))),
    "one_log": lambda machines: find_last_log(machines).unlink(),
    "emptied_log": lambda machines: find_last_log(machines).write_text(""),
    "flipped_bit": lambda machines: flip_bit(find_last_log(machines)),
    "writable_log": lambda machines: find_last_log(machines).chmod(0o666),
    "foreign_directory": lambda machines: os.chown(find_last_log(machines).parent, 61702, -1),
}


@pytest.mark.parametrize("loss", LOG_LOSSES)
def test_job_whose_logs_are_lost_is_paused_until_the_user_accepts_its_files(machine, loss):
    append_across_checkpoint(machine)
    LOG_LOSSES[loss](machine)
    job = machine.restore_checkpoint()
    assert job["state"] == "paused" and re.search(f"{machine.working_directory}/[.a-z]*floe-undo-", job["reason"])
    machine.run("resume", "--accept-program", "job")
    machine.run_commands("true")
    assert f"{machine.working_directory}/" in machine.get_job()["untruncated_files"]
    assert machine.read_files() == {"log": "1\n2\n"}


@pytest.mark.parametrize("loss", ["log_directory", "one_log"])
def test_task_recreates_its_deleted_log_at_its_next_change(machine, loss):
    append_across_checkpoint(machine)
    LOG_LOSSES[loss](machine)
    machine.run_commands("echo 3 >> log")
    assert_exact(machine, machine.restore_checkpoint(), {"log": "1\n"})


def test_job_is_paused_if_a_file_that_its_recreated_log_refers_to_is_lost(machine):
    subprocess.run(["truncate", "--size=300M", machine.server_directory / "large"], check=True)
    append_across_checkpoint(machine)
    machine.run_commands("rm large")
    LOG_LOSSES["log_directory"](machine)
    machine.run_commands("echo 3 >> log")
    job = machine.restore_checkpoint()
    assert job["state"] == "paused" and f"{machine.working_directory}/large" in job["reason"]


def test_job_waits_for_an_undo_directory_that_is_mounted_late(machine):
    undo_directory = machine.directory / "undo"
    machine.mount_disk(undo_directory)
    machine.set_undo_directory(undo_directory)
    append_across_checkpoint(machine)
    machine.cut_power()
    machine.forget_later_commands()
    machine.unmount_disk(undo_directory)
    machine.power_on()
    assert machine.wait_for_rollback()["state"] == "paused"
    machine.mount_disk(undo_directory)
    wait_until(lambda: machine.get_job()["state"] == "running", "the job resumes")
    assert_exact(machine, machine.wait_for_rollback(), {"log": "1\n"})


def test_logs_are_found_after_undo_directory_has_changed(machine):
    for name in ["first", "second"]:
        (machine.directory / name).mkdir()
    machine.set_undo_directory(machine.directory / "first")
    append_across_checkpoint(machine)
    machine.cut_power()
    machine.forget_later_commands()
    machine.set_undo_directory(machine.directory / "second")
    machine.power_on()
    assert_exact(machine, machine.wait_for_rollback(), {"log": "1\n"})


def test_writeback_error_that_another_program_has_seen_is_named(machine):
    backing, output = machine.directory / "backing", machine.directory / "output"
    machine.run_on_machine(0, "sh", "-ec", f"""
        mkdir {backing} {output}; mount -t tmpfs -o size=8m none {backing}
        mkfs.ext4 -q -b4096 -O ^has_journal -E lazy_itable_init=0,nodiscard {backing}/image 64M
        mount -o loop,errors=continue {backing}/image {output}
    """)
    machine.power_on()
    machine.start_job()
    machine.run_commands(f"head -c 16M /dev/zero > {output}/result")
    users = [*machine.get_command_prefix(0), "find", "/proc", "-maxdepth", "3", "-path", "*/fd/*", "-lname", output]
    wait_until(lambda: subprocess.run(users, capture_output=True).stdout, "the node watches the file system")
    assert subprocess.run([*machine.get_command_prefix(0), "sync", "-f", output], capture_output=True).returncode != 0
    machine.run_on_machine(0, "mount", "-o", "remount,size=80m", backing)
    subprocess.run([*machine.get_command_prefix(0), "sync", "-f", output], capture_output=True)
    assert f'"{output}/"' in machine.run("--json", "checkpoint").stdout


def test_logs_go_to_the_working_directory_while_undo_directory_is_full(machine):
    undo_directory = machine.directory / "undo"
    machine.mount_disk(undo_directory, 8)
    machine.set_undo_directory(undo_directory)
    (machine.server_directory / "log").write_text("1\n")
    machine.power_on()
    machine.start_job()
    machine.save_checkpoint()
    fill_disk(machine.get_machine_path(undo_directory))
    machine.run_commands("echo 2 >> log")
    assert_exact(machine, machine.restore_checkpoint(), {"log": "1\n"})


def test_job_whose_log_had_no_room_anywhere_is_paused(machine):
    machine.run_on_machine(0, "mount", "-t", "tmpfs", "-o", "size=1m", "none", machine.working_directory)
    machine.server_directory = machine.get_machine_path(machine.working_directory)
    (machine.server_directory / "log").write_text("1\n")
    machine.power_on()
    machine.start_job()
    machine.save_checkpoint()
    subprocess.run("cat /dev/zero > filler", shell=True, cwd=machine.server_directory, capture_output=True)
    machine.run_commands("echo 2 >> log")  # The file's last block has room.
    (machine.server_directory / "filler").unlink()
    job = machine.restore_checkpoint()
    assert (job["state"], job["untruncated_files"]) == ("paused", [f"{machine.working_directory}/"])


def test_power_loss_leaves_no_file_that_was_created_after_the_cut(machine):
    disks = [machine.working_directory, machine.working_directory / "scratch"]
    for disk in disks:
        machine.mount_disk(disk)
    machine.power_on()
    machine.start_job()
    machine.save_checkpoint()
    machine.run_commands("for i in 1 2 3 4 5 6 7 8; do echo 1 >> scratch/$i; sync scratch/$i; done")
    machine.lose_unsynced_writes(*disks)
    machine.forget_later_commands()
    machine.power_on()
    assert machine.wait_for_rollback()["state"] == "running"
    assert [name for name in machine.read_files() if ".floe-" not in name] == []


def test_log_leaves_half_of_the_free_space_to_the_job(machine):
    machine.mount_disk(machine.working_directory, 64)
    (machine.server_directory / "state").write_bytes(b"1" * (36 << 20))
    machine.power_on()
    machine.start_job()
    machine.save_checkpoint()
    machine.run_commands("dd if=/dev/zero of=state bs=1M count=36 conv=notrunc", "head -c 6M /dev/zero > result")
    job = machine.restore_checkpoint()
    assert (job["state"], job["untruncated_files"]) == ("paused", [f"{machine.working_directory}/state"])


def test_rollback_that_has_no_room_for_the_bytes_that_it_replaces_destroys_none(machine):
    machine.mount_disk(machine.working_directory)
    machine.power_on()
    machine.start_job()
    machine.run_commands("echo 1 > log")
    machine.save_checkpoint()
    machine.run_commands("yes | head -c 16M >> log")
    assert machine.restore_checkpoint()["state"] == "paused"
    assert (machine.server_directory / "log").stat().st_size == 2 + (16 << 20)


def test_other_nfs_clients_see_the_files_of_the_rollback(nfs_machines):
    nfs_machines.power_on()
    nfs_machines.start_job(2)
    nfs_machines.run_commands("mkdir out; echo 1 > out/old; echo 1 > out/log", task_index=1)
    nfs_machines.save_checkpoint()
    nfs_machines.run_commands("rm out/old; echo 2 > out/new; echo 2 >> out/log", task_index=1)
    nfs_machines.restore_checkpoint()
    nfs_machines.run_commands("test -e out/old && test ! -e out/new && test $(stat -c %s out/log) = 2", task_index=1)


def test_each_rollback_deletes_a_new_file_of_another_nfs_client(nfs_machines):
    nfs_machines.power_on()
    nfs_machines.start_job(2)
    nfs_machines.run_commands("mkdir out", task_index=1)
    nfs_machines.save_checkpoint()
    for _ in range(2):
        nfs_machines.run_commands("echo 1 >> out/log", task_index=1)
        assert_exact(nfs_machines, nfs_machines.restore_checkpoint(), {})


def test_rollback_finds_logs_that_its_nfs_client_has_cached_as_absent(nfs_machines):
    for name in ["undo", "out"]:
        (nfs_machines.server_directory / name).mkdir()
    nfs_machines.set_undo_directory(nfs_machines.working_directory / "undo")
    nfs_machines.power_on()
    nfs_machines.start_job(2)
    nfs_machines.save_checkpoint()
    nfs_machines.restore_checkpoint()
    nfs_machines.run_commands("echo 1 >> out/log", task_index=1)
    nfs_machines.restore_checkpoint()
    assert "out/log" not in nfs_machines.read_files()


def test_writes_of_a_node_on_the_file_server_are_undone_by_a_client(installation):
    with FileMachines(installation, 2) as machines:
        machines.mount_nfs(server_node=1)
        undo_directory = machines.directory / "undo"
        undo_directory.symlink_to(f"/dev/shm/{machines.directory.name}")  # It is on another device than the files.
        os.mkdir(undo_directory.readlink())
        try:
            machines.set_undo_directory(undo_directory)
            machines.power_on()
            machines.start_job(2)
            machines.run_commands("echo 1 >> log")
            machines.save_checkpoint()
            machines.run_commands("echo 2 >> log")
            machines.run_commands("echo 3 >> log", task_index=1)
            assert_exact(machines, machines.restore_checkpoint(), {"log": "1\n"})
        finally:
            shutil.rmtree(undo_directory.readlink())


def draw_command(generator):
    """Each word that it writes is unique. Only appends go to `log`."""
    first, second = generator.sample(["a", "b", "c", "d/e"], 2)
    word = f"w{generator.getrandbits(40):010x}"
    return generator.choice([
        f"echo {word} >> log", f"echo {word} >> {first}", f"echo {word} > {first}", f"echo {word} 1<> {first}",
        f"echo {word} >> {first}; sync {first}", f"echo {word} > new; mv new {first}", f"mv {first} {second}",
        f"cp --reflink=never {first} {second}", f"rm {first}", f"truncate -s '<12' {first}",
    ]) + "; true"


def list_words(files):
    return set(re.findall(r"w[0-9a-f]{10}", " ".join(files.values())))


@pytest.mark.parametrize("seed", range(4))
def test_random_programs_keep_every_byte_and_run_on_only_with_the_files_of_the_cut(machine, seed):
    generator = random.Random(seed)
    machine.mount_disk(machine.working_directory)
    machine.power_on()
    machine.start_job()
    machine.run_commands("mkdir d; for name in log a b c d/e; do echo first > $name; done")
    faults = ["none", "foreign_writer", "foreign_writer", "full_disk", "power_loss", "lost_logs"]
    for fault in generator.sample(faults, len(faults)):
        machine.save_checkpoint()
        cut_files = machine.read_files()
        machine.run_commands("echo later >> log", *(draw_command(generator) for _ in range(5)))
        if fault == "foreign_writer":
            changed_names = sorted(name for name, text in machine.read_files().items() if text != cut_files.get(name))
            with (machine.server_directory / generator.choice(changed_names)).open("a") as file:
                print(f"w{generator.getrandbits(40):010x}", file=file)
        machine.run_commands(*(draw_command(generator) for _ in range(5)))
        if fault == "full_disk":
            fill_disk(machine.server_directory)
        elif fault == "lost_logs":
            LOG_LOSSES[generator.choice(["log_directory", "both_directories", "one_log", "emptied_log"])](machine)
        elif fault == "power_loss":
            machine.lose_unsynced_writes(machine.working_directory)
            machine.forget_later_commands()
        words = list_words(machine.read_files())
        if fault == "power_loss":
            machine.power_on()
        job = machine.wait_for_rollback() if fault == "power_loss" else machine.restore_checkpoint()
        if fault == "full_disk":
            for path in machine.server_directory.glob(".floe-filler*"):
                path.unlink()
            machine.run("resume", "job", exit_code=None)
            job = machine.wait_for_rollback()
        assert words <= list_words(machine.read_files(omitted_prefixes=[".floe-undo-"])), fault
        files = machine.read_files()
        wrong_names = {name for name in {*files, *cut_files} if files.get(name) != cut_files.get(name)}
        wrong_names = {name for name in wrong_names if not re.search(r"\.floe-\d+$", name)}
        if fault == "lost_logs":
            assert job["state"] == "paused" and f"{machine.working_directory}/" in job["reason"]
        elif fault == "foreign_writer":
            for name in wrong_names:
                path = str(machine.working_directory / name)
                assert path in job["untruncated_files"]
                # The job runs on only with a file that it and the other program have both just extended.
                assert path in job["reason"] or files[name].startswith(cut_files.get(name, ""))
        else:
            assert (job["state"], wrong_names) == ("running", set()), (fault, job["reason"])
        while job["state"] == "paused":
            machine.run("resume", "--accept-program", "job")
            job = machine.wait_for_rollback()


def append_first_after_checkpoint(machine):
    (machine.server_directory / "log").write_text("1\n")
    machine.power_on()
    machine.start_job()
    machine.save_checkpoint()
    machine.run_commands("echo 2 >> log")
    version = int(next(machine.get_machine_path(machine.directory).glob("*/.floe-undo-*/*-*")).name.split("-")[0])
    seal = machine.get_directory(0) / "disk" / "seal"
    wait_until(lambda: version.to_bytes(8, "little") in seal.read_bytes(), "the cluster record has the log's version")


def test_loss_of_the_logs_and_the_index_is_noticed_if_the_cut_precedes_the_first_change(machine):
    append_first_after_checkpoint(machine)
    LOG_LOSSES["both_directories"](machine)
    assert machine.restore_checkpoint()["state"] == "paused"
    machine.run("resume", "--accept-program", "job")
    machine.run_commands("true")
    machine.save_checkpoint()
    assert machine.restore_checkpoint()["state"] == "running"


def test_job_waits_for_a_late_undo_directory_if_the_cut_precedes_the_first_change(machine):
    undo_directory = machine.directory / "undo"
    machine.mount_disk(undo_directory)
    machine.set_undo_directory(undo_directory)
    append_first_after_checkpoint(machine)
    machine.cut_power()
    machine.forget_later_commands()
    machine.unmount_disk(undo_directory)
    machine.power_on()
    assert machine.wait_for_rollback()["state"] == "paused"
    machine.mount_disk(undo_directory)
    wait_until(lambda: machine.get_job()["state"] == "running", "the job resumes")
    assert_exact(machine, machine.wait_for_rollback(), {"log": "1\n"})


def test_files_of_an_ended_job_are_restored_if_they_are_mounted_after_the_restore(machine):
    machine.mount_disk(machine.working_directory)
    machine.power_on()
    machine.start_job()
    running_cut = machine.save_checkpoint()
    machine.run("pin", running_cut)
    machine.run_commands("echo 1 > result")
    machine.run("cancel", "job")
    machine.forget_later_commands()
    machine.save_checkpoint()
    machine.cut_power()
    shutil.copytree(machine.get_directory(0), machine.directory / "before_restore", ignore=lambda *_: ["socket"])
    machine.power_on()
    machine.run("restore", "--cut", running_cut)
    machine.wait_for_rollback()
    machine.cut_power()  # With the earlier disk, it is as if that restore had not committed.
    shutil.rmtree(machine.get_directory(0))
    (machine.directory / "before_restore").rename(machine.get_directory(0))
    machine.unmount_disk(machine.working_directory)
    machine.power_on()
    machine.mount_disk(machine.working_directory)
    wait_until(lambda: machine.read_files() == {"result": "1\n"}, "the file is that of the last cut")
    assert machine.get_job()["untruncated_files"] == []
