"""Ranks on several machines, each with its own network, host name, /dev/shm and /tmp, communicate over TCP."""

import subprocess

import pytest

from harness import get_program, wait_until
from harness.cluster import LocalCluster
from harness.mpi import CHECKOUT, MPI_ENVIRONMENT, select_implementation
from harness.namespaces import NamespacedMachines
from harness.processes import CommandError, get_build_directory, make_environment
from test_mpi_restart_files import SHARED_MODEL


# The arguments are the host name, the hosts file, the directories that stay shared, "--" and the command.
ISOLATE_MACHINE = """hostname "$1"; mount --bind "$2" /etc/hosts; mount -t tmpfs none /dev/shm; mkdir /dev/shm/tmp
shift 2
for path; do
  shift
  case $path in --) break;; /tmp/*) mkdir -p "/dev/shm$path"; mount --bind "$path" "/dev/shm$path";; esac
done
mount --rbind /dev/shm/tmp /tmp; exec "$@" """


class SeparateMachines(NamespacedMachines):
    def __init__(self, node_count, shared_directories):
        super().__init__(node_count)
        self._shared_directories = shared_directories
        hosts = "".join(f"{self.get_host(node)} machine{node}\n" for node in range(node_count))
        (self.directory / "names").write_text(f"127.0.0.1 localhost\n{hosts}")

    def get_command_prefix(self, node):
        arguments = [f"machine{node}", self.directory / "names", self.get_directory(node), *self._shared_directories]
        command = ["unshare", "--mount", "--uts", "--ipc", "sh", "-ec", ISOLATE_MACHINE, "sh", *arguments, "--"]
        return [*super().get_command_prefix(node), *map(str, command)]


class MachineCluster:
    """The part of LocalCluster that a RingJob uses, through node 0."""

    run_json, get_status = LocalCluster.run_json, LocalCluster.get_status
    get_job, wait_for_step = LocalCluster.get_job, LocalCluster.wait_for_step

    def __init__(self, machines, directory, environment):
        self.machines, self.working_directory, self.environment = machines, directory, environment

    def run(self, *arguments, exit_code=0, timeout=None):
        command = [get_program("floe"), "--cluster", self.machines.get_directory(0), *arguments]
        result = subprocess.run(
            list(map(str, command)), capture_output=True, text=True, cwd=self.working_directory, env=self.environment
        )
        if exit_code not in (None, result.returncode):
            raise CommandError(result)
        return result


@pytest.fixture
def cluster(tmp_path, tmp_path_factory, implementation):
    variables = {**MPI_ENVIRONMENT, **select_implementation(implementation, tmp_path)}
    # UCX identifies a machine by its kernel and its devices, which these machines share.
    variables.update(UCX_TLS="tcp,self", UCX_NET_DEVICES="all")
    variables.update(OMPI_MCA_plm_rsh_num_concurrent="1")  # As its default is for more than 128 machines.
    with SeparateMachines(4, [tmp_path_factory.getbasetemp(), CHECKOUT, get_build_directory()]) as machines:
        machines.initialize(4, checkpoint_interval="off", node_timeout="5s")
        for node in range(4):
            machines.start(node)
        machines.wait_for_active_nodes(4)
        yield MachineCluster(machines, tmp_path, make_environment(variables))


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@pytest.mark.parametrize("mode", ["shared", "drift"])
def test_job_survives_the_loss_of_the_machine_of_mpirun(cluster, ring, implementation, mode):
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
    # Over TCP, MPI_Finalize of MPICH 4.0.2 often hangs, also without Floe.
    assert ring.finish(must_exit=implementation == "openmpi")["stderr"] == ""


def test_signal_save_merges_the_shared_files_of_all_machines(cluster, model):
    """L766."""
    model.start(f"REPLACES_DIRECTORY = False{SHARED_MODEL}", "--on=1-3", signal="USR1", rank_count=4)
    steps = [model.wait_for_start(1)]
    for count in 2, 3, 4:
        cluster.run("checkpoint")
        steps.append(model.wait_for_start(count))
    assert steps == sorted(set(steps))
    model.finish()


@pytest.mark.xfail(strict=True, raises=CommandError, reason="H943: a suspended rank keeps the locks that it has taken")
def test_job_that_locks_a_file_survives_a_partition(cluster, model):
    code = "import fcntl; lock = open('.cache/lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    model.start(code, "--on=3", rank_count=1)
    model.wait_for_start(1)
    cluster.run("checkpoint")
    subprocess.run([*cluster.machines.bridge_prefix, "ip", "link", "set", "port3", "down"], check=True)
    wait_until(lambda: cluster.get_status()["generation"] > 1, "the automatic rollback")
    (model.directory / "stop").touch()
    cluster.run("wait", "model")
