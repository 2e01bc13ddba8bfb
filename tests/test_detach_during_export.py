"""A detach and exports compete for the same disks."""

import functools
import time

from harness.workload import run_workload


def test_exports_do_not_make_a_detach_miss_its_deadline(cluster):
    cluster.create(6, disk_rate="2MB/s", checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="16MiB")
    cluster.run("checkpoint")
    start_export = functools.partial(cluster.start, "export", "workload", "/dev/null")
    exports = [start_export() for _ in range(8)]
    detach = cluster.start("detach", 4, "--deadline=20s")
    while detach.poll() is None:
        exports = [export if export.poll() is None else start_export() for export in exports]
        time.sleep(0.1)
    assert detach.returncode == 0
