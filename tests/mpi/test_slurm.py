"""Jobs under a Slurm whose daemons share the cluster's network namespace, which has only `lo`."""

import contextlib
import shlex
import socket
import subprocess

import pytest

from harness import get_program, wait_until
from harness.processes import make_environment

NODE_COUNT = 4


class Slurm:
    """Has a host hI at the address of each node I."""

    def __init__(self, cluster, directory, stack):
        self._cluster, self._directory = cluster, directory
        hosts = "".join(
            f"NodeName=h{node['id']} NodeHostname={socket.gethostname()} NodeAddr={node['address'].split(':')[0]} "
            f"Port={6820 + node['id']} CPUs=1\n"
            for node in cluster.get_status()["nodes"]
        )
        (directory / "state").mkdir()
        (directory / "slurm.conf").write_text(
            f"ClusterName=test\nSlurmctldHost={socket.gethostname().split('.')[0]}(127.0.0.1)\n"
            "AuthType=auth/none\nCredType=cred/none\nProctrackType=proctrack/linuxproc\nMpiDefault=none\n"
            "SlurmdParameters=config_overrides\nKillWait=120\nReturnToService=2\nMailProg=/bin/true\n"
            "AuthInfo=cred_expire=5\nSchedulerParameters=batch_sched_delay=0,sched_interval=1\n"
            f"StateSaveLocation={directory}/state\nSlurmdSpoolDir={directory}/spool-%n\n"
            f"SlurmctldPidFile={directory}/slurmctld.pid\nSlurmdPidFile={directory}/%n.pid\n"
            f"{hosts}PartitionName=all Nodes=ALL Default=YES State=UP\n"
        )
        cluster.environment["SLURM_CONF"] = str(directory / "slurm.conf")
        # Slurm passes AI_ADDRCONFIG to getaddrinfo, which then needs an address other than 127.0.0.1.
        cluster.run_program("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
        cluster.environment.update(OMPI_MCA_oob_tcp_if_include="lo", OMPI_MCA_btl="self,vader")
        for command in [["slurmctld"], *(["slurmd", f"-Nh{node}"] for node in range(NODE_COUNT))]:
            command = [*cluster.prefix, f"/usr/sbin/{command[0]}", "-D", *command[1:]]
            daemon = stack.enter_context(subprocess.Popen(command, env=make_environment(cluster.environment)))
            stack.callback(daemon.terminate)
        stack.callback(wait_until, lambda: not self.run("squeue", "--noheader"), "every allocation has ended")
        stack.callback(self.run, "scancel", "--partition=all")
        wait_until(lambda: self.run("sinfo", "--noheader", "--format=%D %t") == f"{NODE_COUNT} idle", "Slurm runs")

    def run(self, *command):
        return self._cluster.run_program(*command).stdout.strip()

    def submit(self, hosts, *arguments):
        command = shlex.join(map(str, [get_program("floe"), "--cluster", self._cluster.directory, *arguments]))
        options = ["--parsable", "--requeue", "--open-mode=append", f"--output={self._directory}/output"]
        return self.run("sbatch", *options, f"--nodelist={hosts}", "--nodes=2", f"--wrap=exec {command}")

    def wait_for_end(self):
        wait_until(lambda: not self.run("squeue", "--noheader", "--states=running,completing"), "the script ends")

    def read_output(self):
        return (self._directory / "output").read_text()


@pytest.fixture
def slurm(cluster, tmp_path_factory):
    cluster.create(NODE_COUNT, checkpoint_interval="off")
    with contextlib.ExitStack() as stack:
        yield Slurm(cluster, tmp_path_factory.mktemp("slurm"), stack)


def list_task_nodes(cluster, name):
    return [task["node"] for task in cluster.run_json("tasks", name)["tasks"]]


def wait_for_state(cluster, name, state):
    wait_until(lambda: {job["name"]: job["state"] for job in cluster.get_status()["jobs"]}.get(name) == state, state)


def test_requeued_script_resumes_an_mpi_job_on_its_new_hosts(cluster, ring, slurm):
    ring.rank_count, ring.mode = 4, ""
    options = ["--name=ring", "--ranks=4", "--state-size=16KiB"]
    job_id = slurm.submit("h0,h1", "mpirun", *options, "--", ring.program, ring.directory, 4096)
    ring.wait_for_events("start", 1)
    ring.wait_for_progress()
    assert list_task_nodes(cluster, "ring") == [0, 0, 1, 1]
    slurm.run("scontrol", "requeuehold", job_id)
    slurm.wait_for_end()
    paused = ring.get_status()
    assert paused["state"] == "paused"
    slurm.run("scontrol", "update", f"JobId={job_id}", "ReqNodeList=h2,h3", "StartTime=now")
    slurm.run("scontrol", "release", job_id)
    assert ring.wait_for_events("start", 2) == paused["step_index"]
    assert list_task_nodes(cluster, "ring") == [2, 2, 3, 3]
    output = ring.finish()["stdout"]
    slurm.wait_for_end()
    lines = [line for line in slurm.read_output().splitlines() if line.startswith(("step ", "saving ", "result "))]
    assert lines == output.splitlines()


@pytest.mark.parametrize("options", [(), ("--signal=KILL", "--batch")], ids=["TERM", "KILL"])
def test_job_does_not_survive_scancel(cluster, slurm, options):
    command = ["run", "--name=model", "--tasks=2", "--", get_program("floe-neighbor-job"), "--steps=1000000000"]
    job_id = slurm.submit("h1,h2", *command)
    wait_for_state(cluster, "model", "running")
    cluster.wait_for_step("model", 5)
    assert list_task_nodes(cluster, "model") == [1, 2]
    slurm.submit("h0,h3", *command)
    wait_until(lambda: "exists and has not finished" in slurm.read_output(), "a second allocation is refused")
    slurm.run("scancel", *options, job_id)
    wait_for_state(cluster, "model", "paused")
    step_index = cluster.get_job("model")["step_index"]
    slurm.submit("h0,h3", *command)
    cluster.wait_for_step("model", step_index + 5)
    assert list_task_nodes(cluster, "model") == [0, 3]
