"""Ranks on several machines, each with a network namespace of its own, communicate over TCP."""

import subprocess

import pytest

from harness import get_program
from harness.cluster import LocalCluster
from harness.mpi import MPI_ENVIRONMENT, select_implementation
from harness.namespaces import NamespacedMachines
from harness.processes import CommandError, make_environment


class MachineCluster:
    """The part of LocalCluster that a RingJob uses, through node 0."""

    run_json, get_status = LocalCluster.run_json, LocalCluster.get_status
    get_job, wait_for_step = LocalCluster.get_job, LocalCluster.wait_for_step

    def __init__(self, machines, directory, environment):
        self.machines, self._directory, self._environment = machines, directory, environment

    def run(self, *arguments, exit_code=0, timeout=None):
        command = [get_program("floe"), "--cluster", self.machines.get_directory(0), *arguments]
        result = subprocess.run(
            list(map(str, command)), capture_output=True, text=True, cwd=self._directory, env=self._environment
        )
        if exit_code not in (None, result.returncode):
            raise CommandError(result)
        return result


@pytest.fixture
def cluster(tmp_path, implementation):
    variables = {**MPI_ENVIRONMENT, **select_implementation(implementation, tmp_path)}
    # Over TCP, MPI_Finalize of MPICH 4.0.2 often hangs, also without Floe. So only its launch crosses the network.
    variables.update(HYDRA_IFACE="eth0", UCX_TLS="sm,self")
    with NamespacedMachines(4) as machines:
        machines.initialize(4, checkpoint_interval="off", node_timeout="5s")
        for node in range(4):
            machines.start(node)
        machines.wait_for_active_nodes(4)
        yield MachineCluster(machines, tmp_path, make_environment(variables))


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@pytest.mark.parametrize("mode", ["shared", "drift"])
def test_job_survives_the_loss_of_the_machine_of_mpirun(cluster, ring, mode):
    ring.start("--on=1-3", mode=mode, rank_count=4)
    ring.wait_for_progress()
    cluster.run("checkpoint")
    saved_step = ring.wait_for_events("save", 1)
    ring.wait_for_progress()
    cluster.machines.cut_power(1)
    assert ring.wait_for_events("start", 2) == saved_step
    ring.wait_for_progress()
    assert cluster.run_json("pause", "ring")["state"] == "paused"
    cluster.run("resume", "ring")
    ring.wait_for_events("start", 3)
    assert ring.finish()["stderr"] == ""
