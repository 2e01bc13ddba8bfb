"""A node keeps the last cut in its memory, and a restore reloads it from there."""

from test_disk_faults import corrupt_pages

from harness.workload import run_workload

NODE_COUNT = 4
PAGE_COUNT = 12288


def test_restore_reloads_from_memory_and_verify_reads_the_disks(cluster):
    cluster.create(NODE_COUNT, checkpoint_interval="off")
    run_workload(cluster, 1, "fill", size=PAGE_COUNT * 4096)
    run_workload(cluster, 1, "dirty", count=PAGE_COUNT, pattern="sequential")
    cluster.run("checkpoint")
    run_workload(cluster, 1, "dirty", count=100, pattern="sequential")
    cluster.run("restore")
    for node in range(NODE_COUNT):
        for path in cluster.get_disk_directory(node).glob("fragments-*.data"):
            corrupt_pages(path)

    assert run_workload(cluster, 2, "verify", pattern="sequential")["versions"] == [PAGE_COUNT]
    assert not cluster.run_json("verify", exit_code=1)["restorable"]
