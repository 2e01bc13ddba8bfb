"""An MPI job continues from a backup on another cluster."""

from harness.mpi import IsolatedCluster


def test_job_continues_from_a_backup_on_a_smaller_cluster(cluster, ring, tmp_path):
    cluster.create(4, checkpoint_interval="off")
    ring.start("--on=2,3", mode="shared")
    ring.wait_for_progress()
    cluster.run("checkpoint")
    saved_step = ring.get_saved_step()
    cluster.run("backup", "backup")
    cluster.run("checkpoint")  # It flushes later records, which the restore must remove.
    cluster.cut_power()
    with IsolatedCluster(tmp_path, cluster.environment) as ring.cluster:
        ring.cluster.create(2, checkpoint_interval="off")
        ring.cluster.run("restore", "--from=backup")
        assert ring.wait_for_events("start", 2) == saved_step
        ring.wait_for_progress()
        ring.cluster.run("restore")
        assert ring.wait_for_events("start", 3) == saved_step
        ring.finish()
