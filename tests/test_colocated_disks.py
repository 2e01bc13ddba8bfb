"""The dedicated disks of several nodes on one machine."""

from test_failed_disks import create_with_dedicated_disk
from test_task_files import start_shell_job


def test_failed_disk_of_another_node_is_no_unsynced_file_of_a_task(cluster, tmp_path):
    disk_directory = create_with_dedicated_disk(cluster, tmp_path, node_count=5, node=3)
    start_shell_job(cluster, "", node=4)
    (cluster.get_node_directory(3) / "fail-syncs").touch()
    assert f"{disk_directory}/" not in cluster.run_json("checkpoint")["unsynced_files"]
    cluster.run("detach", 4, "--deadline=50s")
