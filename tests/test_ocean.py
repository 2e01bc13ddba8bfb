"""floe-ocean as a job, and its message-passing peer, against --reference."""

import re
import socket
import subprocess
from pathlib import Path

import pytest

from harness import get_program, wait_until
from harness.mpi import IsolatedCluster
from harness.step_gate import INCLUDE_DIRECTORY, StepGate

RELIEF = Path("/usr/share/ferret-vis/data/etopo120.cdf")
WINDS = RELIEF.with_name("coads_climatology.cdf")
CLIMATOLOGY = RELIEF.with_name("levitus_climatology.cdf")

# Delays each exchange while the file "slow" exists. Steps 100 to 300 then take longer than a test may.
SLOW_EXCHANGE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <floe/floe.h>
#include <unistd.h>
floe_status floe_exchange(const floe_task* task, const floe_transfer* sends, size_t send_count,
                          const floe_transfer* receives, size_t receive_count) {
  if (access("slow", F_OK) == 0) usleep(task->step_index < 100 ? 60000 : 3000000);
  return ((typeof(&floe_exchange))dlsym(RTLD_NEXT, "floe_exchange"))(task, sends, send_count, receives, receive_count);
}
"""


def make_command(output_path, refinement, step_count, level_count=0):
    options = [f"--levels={level_count}", f"--climatology={CLIMATOLOGY}"] if level_count else []
    return [get_program("floe-ocean"), f"--relief={RELIEF}", f"--winds={WINDS}", f"--steps={step_count}",
            f"--refine={refinement}", f"--output={output_path}", *options]


def make_slow_command(directory, step_count):
    """The three-dimensional model, which is slow until the file "slow" is removed."""
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{INCLUDE_DIRECTORY}", "-xc", "-", "-o", directory / "slow.so"],
                   input=SLOW_EXCHANGE, text=True, check=True)
    (directory / "slow").touch()
    return ["env", f"--chdir={directory}", f"LD_PRELOAD={directory / 'slow.so'}",
            *make_command(directory / "job.nc", 1, step_count, 5)]


def parse_digest(output):
    (digest,) = re.findall(r"sha256=(\w+)", output)
    return digest


def run_reference(*arguments):
    return parse_digest(subprocess.check_output([*make_command(*arguments), "--reference"], text=True))


@pytest.mark.parametrize("refinement, step_count", [(1, 5001), (5, 1500), (2, 0)])
def test_job_equals_the_reference_after_cuts_and_a_detach(cluster, tmp_path, refinement, step_count):
    cluster.create(4)
    gate = StepGate(tmp_path, step_count // 2)
    command = [*gate.command_prefix, *make_command(tmp_path / "job.nc", refinement, step_count)]
    cluster.run("run", "--name=ocean", "--tasks=7", "--background", "--", *command)
    cluster.run("checkpoint")
    cluster.wait_for_step("ocean", step_count // 20)
    cluster.run("checkpoint")
    cluster.run("detach", 3)
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    cluster.run("checkpoint")
    assert step_count == 0 or cluster.get_job("ocean")["step_index"] < step_count
    gate.open()
    expected_digest = run_reference(tmp_path / "reference.nc", refinement, step_count)
    cluster.run("wait", "ocean")
    assert parse_digest(cluster.run("logs", "ocean").stdout) == expected_digest
    assert (tmp_path / "job.nc").read_bytes() == (tmp_path / "reference.nc").read_bytes()


@pytest.mark.parametrize("task_count, refinement, run_options", [
    (1, 1, []), (2, 2, []), (7, 1, ["--replace-processes"]), (12, 3, []),
])
def test_three_dimensional_job_equals_the_reference(cluster, tmp_path, task_count, refinement, run_options):
    cluster.create(3)
    command = make_command(tmp_path / "job.nc", refinement, 4, 5)
    output = cluster.run("run", "--name=ocean", f"--tasks={task_count}", *run_options, "--", *command).stdout
    assert parse_digest(output) == run_reference(tmp_path / "reference.nc", refinement, 4, 5)
    assert (tmp_path / "job.nc").read_bytes() == (tmp_path / "reference.nc").read_bytes()


def test_three_dimensional_job_survives_a_power_cut_two_lost_disks_a_detach_and_a_death(cluster, tmp_path):
    step_count = 300
    cluster.create(7, checkpoint_interval="1h", node_timeout="10s")
    command = make_slow_command(tmp_path, step_count)  # The job must not end before the last fault.
    cluster.run("run", "--name=ocean", "--tasks=7", "--no-balance", "--background", "--", *command)
    cluster.wait_for_step("ocean", 5)
    assert cluster.run_json("freeze", "--alarm")["redundancy"] == 2
    cluster.cut_power()
    cluster.wipe_disks(0, 4)
    cluster.power_on()
    cluster.wait_for_step("ocean", cluster.get_job("ocean")["step_index"] + 2)
    cluster.run("detach", 6)
    cluster.run("checkpoint")
    cluster.wait_for_step("ocean", cluster.get_job("ocean")["step_index"] + 2)
    generation = cluster.get_status()["generation"]
    cluster.kill_nodes(5)
    (tmp_path / "slow").unlink()
    expected_digest = run_reference(tmp_path / "reference.nc", 1, step_count, 5)
    wait_until(lambda: cluster.get_status()["generation"] > generation, "the cluster rolls back", timeout=120)
    cluster.run("wait", "ocean")
    assert parse_digest(cluster.run("logs", "ocean").stdout) == expected_digest
    assert (tmp_path / "job.nc").read_bytes() == (tmp_path / "reference.nc").read_bytes()


@pytest.mark.parametrize("source_count, target_count", [(5, 2), (1, 4)])
def test_three_dimensional_job_continues_from_a_backup(cluster, make_cluster, tmp_path, source_count, target_count):
    cluster.create(source_count, checkpoint_interval="off")
    cluster.run("run", "--name=ocean", "--tasks=7", "--background", "--", *make_slow_command(tmp_path, 300))
    cluster.wait_for_step("ocean", 5)
    cluster.run("checkpoint")
    cluster.run("backup", tmp_path / "backup")
    cluster.cut_power()
    target = make_cluster()
    target.create(target_count)
    target.run("restore", "--from", tmp_path / "backup")
    target.wait_for_step("ocean", target.get_job("ocean")["step_index"] + 2)
    assert {task["node"] for task in target.run_json("tasks", "ocean")["tasks"]} == set(range(target_count))
    (tmp_path / "slow").unlink()
    expected_digest = run_reference(tmp_path / "reference.nc", 1, 300, 5)
    target.run("wait", "ocean")
    assert parse_digest(target.run("logs", "ocean").stdout) == expected_digest
    assert (tmp_path / "job.nc").read_bytes() == (tmp_path / "reference.nc").read_bytes()


@pytest.mark.parametrize("rank_count, refinement", [(2, 1), (6, 2)])
def test_mpi_twin_equals_the_reference(tmp_path, rank_count, refinement):
    with IsolatedCluster(tmp_path) as namespace:
        arguments = [get_program("mpi_baroclinic_ocean"), RELIEF, WINDS, CLIMATOLOGY, 5, refinement, 4]
        output = namespace.run_program("mpirun.openmpi", "--bind-to", "none", "-n", rank_count, *arguments).stdout
    assert parse_digest(output) == run_reference(tmp_path / "reference.nc", refinement, 4, 5)


def test_freeze_flushes_one_time_level(cluster, tmp_path):
    cluster.create(3)
    cluster.run("run", "--name=ocean", "--tasks=5", "--background", "--", *make_command(tmp_path / "job.nc", 2, 10**9))
    cluster.wait_for_step("ocean", 10)
    cluster.run("freeze")
    frozen_step_index = cluster.get_job("ocean")["step_index"]
    cluster.run("thaw")
    cluster.wait_for_step("ocean", frozen_step_index + 10)
    level_size = 152 * 3 * 4096  # 3 pages for each row.
    # A sequential write fault also dirties some pages beyond the level.
    assert level_size <= cluster.run_json("freeze")["flushed_bytes"] < 1.5 * level_size


@pytest.mark.parametrize("refinement", [1, 3])
def test_tcp_peer_equals_the_reference(tmp_path, refinement):
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        command = [get_program("tcp_peer"), f"--hosts=127.0.{refinement}.2,127.0.{refinement}.3", "--ranks-per-host=2",
                   f"--first-port={reservation.getsockname()[1]}"]
        peers = [subprocess.Popen([*command, f"--host-index={index}", "ocean", RELIEF, WINDS, "31", str(refinement)],
                                  stdout=subprocess.PIPE, text=True) for index in (1, 0)]
        output = "".join(peer.communicate()[0] for peer in peers)
    assert parse_digest(output) == run_reference(tmp_path / "reference.nc", refinement, 31)


def test_job_removes_the_temporary_files_of_its_earlier_processes(cluster, tmp_path):
    cluster.create(1)
    (tmp_path / "job.nc.job-0.1.tmp").touch()
    launcher = ["sh", "-c", 'touch "$0/job.nc.job-$FLOE_JOB_ID.1.tmp" && exec "$@"', tmp_path]
    cluster.run("run", "--name=ocean", "--tasks=1", "--", *launcher, *make_command(tmp_path / "job.nc", 1, 2))
    assert [path.name for path in tmp_path.glob("*.tmp")] == ["job.nc.job-0.1.tmp"]
