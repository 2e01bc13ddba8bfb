"""The observer believes no size that a file server's client has cached."""

import os

import pytest

from harness.file_machines import FileMachines

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts file systems")


@pytest.mark.parametrize("command", [": > out/log", "rm out/log", "truncate -s 1 out/log"])
def test_restore_brings_back_the_records_that_another_machine_has_appended(installation, command):
    with FileMachines(installation, 2) as machines:
        machines.mount_nfs()
        (machines.server_directory / "out").mkdir()
        machines.power_on()
        machines.start_job(2)
        machines.run_commands(": > out/log")
        machines.run_commands("echo record >> out/log", task_index=1)
        machines.save_checkpoint()
        machines.run_commands(command)
        job = machines.restore_checkpoint()
        assert (job["state"], job["untruncated_files"]) == ("running", [])
        assert machines.read_files() == {"out/log": "record\n"}
