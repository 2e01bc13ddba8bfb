"""The cores of nodes and of their tasks."""

import os
import tempfile

import pytest

from harness import wait_until

CALLER_CORES = os.sched_getaffinity(0)
# The end of a task would give its cores to the others, so each waits until all have printed.
PRINT_CORES = """
import os, sys, time
print(*os.sched_getaffinity(0))
os.mkdir(os.path.join(sys.argv[1], os.environ["FLOE_TASK_INDEX"]))
while len(os.listdir(sys.argv[1])) < int(sys.argv[2]):
    time.sleep(0.01)
"""

pytestmark = pytest.mark.skipif(len(CALLER_CORES) < 4, reason="needs 4 cores")


def list_task_cores(cluster, task_count, *run_options):
    command = ["/usr/bin/python3", "-c", PRINT_CORES, tempfile.mkdtemp(dir=cluster.directory), task_count]
    output = cluster.run("run", "--name", "cores", "--tasks", task_count, *run_options, "--", *command).stdout
    return [set(map(int, line.split())) for line in output.splitlines()]


def list_node_cores(cluster):
    return [os.sched_getaffinity(cluster.get_process_group(node)) for node in cluster.list_started_nodes()]


def is_partition(shares, cores):
    return sorted(core for share in shares for core in share) == sorted(cores)


def start_sleeping_task(cluster, name):
    """Returns the process id of the task."""
    cluster.run("run", "--name", name, "--tasks", 1, "--background", "--", "sh", "-c", "echo $$; exec sleep 600")
    wait_until(lambda: cluster.run("logs", name).stdout != "", f"job {name} prints its process id")
    return int(cluster.run("logs", name).stdout)


def test_nodes_keep_their_own_cores_across_a_join_and_a_power_on(cluster):
    cluster.create(3, cores_per_node=1)
    cluster.run("up", "--node", 7)
    node_cores = list_node_cores(cluster)
    assert [len(cores) for cores in node_cores] == [1] * 4
    assert len(set.union(*node_cores) & CALLER_CORES) == 4
    cluster.run("down")
    cluster.power_on()
    assert list_node_cores(cluster) == node_cores


def test_too_few_cores_are_refused(cluster):
    result = cluster.run("up", "--nodes", 2, "--cores-per-node", len(CALLER_CORES), exit_code=1)
    assert f"needs {2 * len(CALLER_CORES)} free cores" in result.stderr
    assert not list(cluster.directory.iterdir())


def test_tasks_divide_the_cores_of_their_node(cluster):
    cluster.create(2, cores_per_node=2, checkpoint_interval="off")
    node_cores = list_node_cores(cluster)
    assert is_partition(list_task_cores(cluster, 4), set.union(*node_cores))
    assert list_task_cores(cluster, 1, "--on", 1) == [node_cores[1]]
    assert list_task_cores(cluster, 3, "--on", 1) == [node_cores[1]] * 3


def test_tasks_are_bound_only_while_no_other_node_shares_the_cores(cluster):
    cluster.create(1, checkpoint_interval="off")
    assert is_partition(list_task_cores(cluster, 4), CALLER_CORES)
    cluster.run("up", "--node", 1)
    assert list_task_cores(cluster, 4) == [CALLER_CORES] * 4


def test_running_task_makes_room_for_another_job(cluster):
    cluster.create(1, cores_per_node=4, checkpoint_interval="off")
    [node_cores] = list_node_cores(cluster)
    process_ids = [start_sleeping_task(cluster, name) for name in ("first", "second")]
    wait_until(lambda: is_partition(map(os.sched_getaffinity, process_ids), node_cores), "the shares are disjoint")
    cluster.run("cancel", "second")
    wait_until(lambda: os.sched_getaffinity(process_ids[0]) == node_cores, "the first task has all cores again")
