"""The disk space and the memory that manifests need."""

import pytest

from harness.large_state import LargeWriters
from harness.processes import read_memory_size

MIB = 1 << 20


def test_restore_refuses_jobs_whose_output_does_not_fit(make_cluster, cluster, tmp_path):
    source = make_cluster()
    source.create(1, checkpoint_interval="off", memory="1GiB")
    for index in range(5):
        source.run("run", f"--name=job{index}", "--tasks=1", "--background", "--", "seq", 600000)
        source.run("wait", f"job{index}")
    source.run("checkpoint")
    source.run("backup", tmp_path / "backup")

    cluster.create(1, disk_size="16MiB")
    assert "too small for the jobs" in cluster.run("restore", "--from", tmp_path / "backup", exit_code=1).stderr
    (tmp_path / "image").write_bytes(b"a" * MIB)
    cluster.run("import", "image", tmp_path / "image")
    assert cluster.run_json("freeze")["result"] == "completed"


@pytest.mark.xfail(reason="H719: cuts and sweeps build whole lists of extents", raises=AssertionError, strict=False)
def test_scattered_pages_stay_within_the_documented_memory(cluster):
    page_count = 1 << 20
    cluster.create(1, checkpoint_interval="off", memory="16MiB")
    writers = LargeWriters(cluster, 0, page_count, 2, 1)
    writers.wait_for_pass(1)
    writers.kill()
    cluster.run("checkpoint")
    cluster.run("checkpoint")  # It waits for the sweep of the first to list its roots.
    page_table_size = 2 * page_count * 15
    assert read_memory_size(cluster.get_process_group(0), "VmHWM") <= 96 * MIB + page_table_size
