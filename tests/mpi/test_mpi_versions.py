"""What newer MPI libraries need of Floe. Debian has none of them, so mocks imitate the behaviour in question."""

import subprocess
import sys

from harness import wait_until

# Prints whether the command that it was given in place of rsh outlives the request for a daemon.
HYDRA_MOCK = """[ "$1" != --version ] || exec echo HYDRA
while [ "$1" != -launcher-exec ]; do shift; done
timeout 1 "$2" floe-host-1 true; echo "shell status $?"; exit 1"""
# Its network makes progress only in a probe of MPI_COMM_WORLD.
MPICH_MOCK = """#include <stdio.h>
int PMPI_Initialized(int* flag) { *flag = 1; return 0; }
int PMPI_Finalized(int* flag) { *flag = 0; return 0; }
int PMPI_Is_thread_main(int* flag) { *flag = 1; return 0; }
int PMPI_Iprobe(int source, int tag, int communicator, int* flag, void* status) {
  if (communicator == 0x44000000) fclose(fopen(".cache/progress", "w"));
  return 0;
}"""
SAVING_PROGRAM = """import ctypes, itertools, os, time, floe
ctypes.CDLL("./mock.so")
for step in itertools.count():
    if floe.should_save(step):
        while os.environ["FLOE_TASK_INDEX"] == "1" and not os.path.exists(".cache/progress"):
            time.sleep(0.01)
        floe.complete_save()
    time.sleep(0.01)"""


def run_mock_launcher(cluster, script):
    """Returns what `script` prints as mpirun."""
    path = cluster.working_directory / "mpirun"
    path.unlink()
    path.write_text(f"#!/bin/sh\n{script}\n")
    path.chmod(0o755)
    cluster.create(1, checkpoint_interval="off")
    return cluster.run("mpirun", "--name=model", "--ranks=1", "--state-size=1kB", "--", "true", exit_code=1).stdout


def test_open_mpi_5_gets_the_parameters_of_prrte(cluster):
    """H782."""
    script = '[ "$1" != --version ] || exec echo "mpirun (Open MPI) 5.0.11"; echo "$@"; exit 1'
    arguments = run_mock_launcher(cluster, script)
    assert "--prtemca plm ssh " in arguments and "--prtemca plm_ssh_agent /" in arguments and "rsh" not in arguments


def test_shell_runs_until_the_ranks_have_started(cluster):
    """H782."""
    assert run_mock_launcher(cluster, HYDRA_MOCK) == "shell status 124\n"


def test_rank_that_has_saved_makes_the_network_of_mpich_progress(cluster, model):
    """H942."""
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", model.directory / "mock.so"]
    subprocess.run(command, input=MPICH_MOCK, text=True, check=True)
    cluster.create(1, checkpoint_interval="off")
    options = ["--name=model", "--ranks=2", "--state-size=1kB", "--background"]
    cluster.run("mpirun", *options, "--", sys.executable, "-c", SAVING_PROGRAM)
    wait_until(lambda: cluster.get_job("model")["step_index"] > 0, "the first step")
    cluster.run("checkpoint", "--deadline=40s")
