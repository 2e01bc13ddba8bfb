"""A detach and exports compete for the same disks."""

import pytest

from harness.workload import run_workload


@pytest.mark.xfail(reason="H111: a node's copies for a detach queue behind its exports' reads", strict=False)
def test_exports_do_not_make_a_detach_miss_its_deadline(cluster):
    cluster.create(6, disk_rate="2MB/s", checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="12MiB")
    cluster.run("checkpoint")
    exports = [cluster.start("export", "workload", "/dev/null") for _ in range(3)]
    detach = cluster.start("detach", 4, "--deadline=20s")
    while detach.poll() is None:
        exports.pop(0).wait()
        exports.append(cluster.start("export", "workload", "/dev/null"))
    assert detach.returncode == 0
