"""A directory of a controller is deleted while its node runs."""

import shutil

from harness import wait_until
from test_disk_faults import check_region, import_region


def remove_directory(path):
    """Returns False if the node has created a file in `path` meanwhile."""
    shutil.rmtree(path, ignore_errors=True)
    return not path.exists()


def test_freeze_completes_without_one_deleted_disk_directory_of_three(cluster):
    cluster.create(3, checkpoint_interval="off", deadline="30s")
    node = (cluster.get_status()["leader"] + 1) % 3
    wait_until(lambda: remove_directory(cluster.get_disk_directory(node)), "the disk directory is deleted")
    import_region(cluster, "data")
    cluster.run("freeze", "--alarm")
    cluster.cut_power()
    cluster.power_on()
    check_region(cluster, "data")


def test_controllers_change_although_one_has_lost_its_credentials(cluster):
    cluster.create(6, checkpoint_interval="off")
    status = cluster.get_status()
    broken_node, leaving_node, *_ = (
        node["id"] for node in status["nodes"] if node["controller"] and node["id"] != status["leader"]
    )
    shutil.rmtree(cluster.get_node_directory(broken_node) / "credentials")
    cluster.run("detach", leaving_node, "--deadline=40s")
    assert cluster.run_json("freeze", "--alarm")["result"] == "completed"
