"""The memory that a host touches ahead of its periodic checkpoints."""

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
