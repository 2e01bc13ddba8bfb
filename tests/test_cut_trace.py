"""The log lines that show where the time of a slow cut went."""

import re

from harness.dirty_load import Writers


def test_slow_freeze_logs_its_phases_and_the_flush_of_each_writer(cluster):
    cluster.create(4, disk_rate="2MB/s", checkpoint_interval="off")
    for process in Writers(cluster, {3: 2048}, is_single_pass=True).processes.values():
        process.wait()
    cluster.run("freeze")

    writer_log = (cluster.get_node_directory(3) / "log").read_text()
    assert re.search(r"flushed \d+ MB as \d+ MB in .* last holders: node \d", writer_log)
    assert re.search(r"saved 8 MB of the cut of epoch \d+ in", writer_log)
    assert re.search(r"the phases of cut \d+ took .* flushing at .* committing at", cluster.format_logs())
