"""A silent node delays only the operations that need it."""

from harness.workload import run_workload, start_workload


def test_an_idle_laptop_detaches_beside_a_silent_node(cluster):
    cluster.create(4, node_timeout="60s")
    cluster.run("up", "--node", 4, "--battery")
    cluster.pause_nodes(3)
    assert cluster.run("detach", 4, "--deadline=15s", exit_code=None).returncode == 0


def test_a_silent_laptop_blocks_no_export_of_another_region(cluster):
    cluster.create(3, node_timeout="3s", deadline="8s")
    cluster.run("up", "--node", 3, "--battery")
    run_workload(cluster, 0, "fill", region="other", size="1MiB")
    start_workload(cluster, 3, "dirty", size=4096).wait_for_count(1)
    cluster.pause_nodes(3)
    assert cluster.run("export", "other", "/dev/null", exit_code=None, timeout=20).returncode == 0


def test_an_export_fails_soon_after_the_loss_of_a_laptop_with_its_page(cluster):
    cluster.create(3, node_timeout="3s")
    cluster.run("up", "--node", 3, "--battery")
    start_workload(cluster, 3, "dirty", region="data", size=4096).wait_for_count(1)
    cluster.pause_nodes(3)
    assert "did not answer" in cluster.run("export", "data", "/dev/null", exit_code=1, timeout=25).stderr


def test_a_freeze_that_drops_a_node_reports_what_it_flushed(cluster):
    cluster.create(7, checkpoint_interval="off")
    cluster.run("checkpoint")
    run_workload(cluster, 0, "fill", size="4MiB")
    cluster.kill_nodes(6)
    assert cluster.run_json("freeze", "--alarm")["flushed_bytes"] >= 4 << 20
