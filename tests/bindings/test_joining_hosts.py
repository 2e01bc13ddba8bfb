"""A node that joins beside a running job, and dies before a task has stepped on it."""

from harness import wait_until


def test_freeze_completes_without_a_new_host_that_has_run_no_step(cluster, jobs):
    cluster.create(4, node_timeout="3s", checkpoint_interval="off")
    jobs.start_job("job", "--tasks=10")
    cluster.run("checkpoint")
    jobs.create_files("node4.hung")
    cluster.run("up", "--node", 4)
    wait_until(lambda: cluster.get_status()["nodes"][4]["task_count"] > 0, "a task starts on node 4")
    cluster.kill_nodes(4)
    assert cluster.run_json("freeze", "--alarm", "--deadline=15s", exit_code=None)["result"] == "completed"
    cluster.run("thaw")
    jobs.wait_for_progress("job")
    assert 4 not in jobs.list_task_nodes("job")
    assert cluster.get_status()["generation"] == 1


def test_thaw_keeps_the_generation_without_a_new_host_that_the_freeze_left_out(cluster, jobs):
    cluster.create(4, node_timeout="15s", checkpoint_interval="off")
    cluster.run("up", "--node", 4, "--battery")
    jobs.start_job("job", "--tasks=10")
    jobs.create_files("node5.hung")
    cluster.kill_nodes(4)  # A silent reader postpones the view change that would make node 5 a home.
    cluster.run("up", "--node", 5)
    jobs.wait_for_file("is_hung")
    cluster.get_status()  # The leader now has a report with the tasks of node 5.
    cluster.kill_nodes(5)
    assert cluster.run_json("freeze", "--alarm", "--deadline=60s")["result"] == "completed"
    wait_until(lambda: cluster.run("thaw", exit_code=None).returncode == 0, "the cluster thaws")
    jobs.wait_for_progress("job")
    assert cluster.get_status()["generation"] == 1
