"""A node that was once named in --without still counts for a power-on that needs it."""

from harness.membership import list_nodes
from harness.processes import wait_until
from test_power_on_progress import check_power_on, create_filled_cluster, start_nodes, wait_for_status


def test_power_on_continues_when_the_nodes_of_a_failed_restore_without_them_start(cluster):
    create_filled_cluster(cluster, 8)
    cluster.run("down")
    start_nodes(cluster, *range(5))
    wait_for_status(cluster, state="restoring")
    assert "cannot be restored" in cluster.run("restore", "--without", "5-7", exit_code=1).stderr
    start_nodes(cluster, 5, 6, 7)
    check_power_on(cluster)


def test_up_starts_a_rejoined_node_that_is_the_last_member(cluster):
    create_filled_cluster(cluster, 2)
    cluster.run("checkpoint")
    cluster.pause_nodes(1)
    cluster.run("restore", "--without", 1)
    cluster.resume_nodes(1)
    wait_until(lambda: list_nodes(cluster, "active") == [0, 1], "node 1 rejoins")
    wait_for_status(cluster, redundancy=1)
    cluster.run("checkpoint")
    cluster.kill_nodes(0)
    cluster.run("restore", "--without", 0)
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    check_power_on(cluster)
