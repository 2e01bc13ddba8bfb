"""The memory that a host touches ahead of its periodic checkpoints, and of a reload."""

from pathlib import Path

from harness.processes import get_program, wait_until

PAGE_COUNT = 140_000  # 547 MiB, of which a quarter is four arenas of 32 MiB.
EXPECTED_SIZE = 128 << 20


def read_discardable_size(process_id):
    lines = Path(f"/proc/{process_id}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("LazyFree:"))


def test_only_the_host_of_a_large_job_keeps_touched_memory_that_the_kernel_may_reclaim(cluster):
    cluster.create(3, memory="2GiB")
    command = (get_program("floe-large-writer"), "task", PAGE_COUNT, 1)
    cluster.run("run", "--name", "job", "--tasks", 1, "--on", 1, "--background", "--", *command)
    # The kernel counts small pages in batches, so the last few may be missing.
    wait_until(lambda: read_discardable_size(cluster.get_process_group(1)) > 0.9 * EXPECTED_SIZE, "prefaulted memory")
    assert read_discardable_size(cluster.get_process_group(2)) == 0


def test_node_touches_its_share_of_a_job_while_it_waits_and_frees_that_for_its_frames(cluster):
    cluster.create(3, memory="2GiB", checkpoint_interval="off")
    command = (get_program("floe-large-writer"), "task", PAGE_COUNT, 1)
    cluster.run("run", "--name", "job", "--tasks", 1, "--on", 1, "--background", "--", *command)
    wait_until(lambda: cluster.get_status()["nodes"][1]["resident_bytes"] >= PAGE_COUNT * 4096, "the job's frames")
    cluster.run("freeze")
    cluster.cut_power()

    def start_node(node):
        return cluster.start("node", "--config", cluster.get_node_directory(node) / "node.toml")

    host = start_node(1)
    wait_until(lambda: read_discardable_size(host.pid) > PAGE_COUNT * 4096 / 3, "the reserve")
    start_node(0)
    start_node(2)
    # The cut cache keeps up to 64 MiB.
    wait_until(lambda: read_discardable_size(host.pid) <= 64 << 20, "the release of the reserve")
