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
