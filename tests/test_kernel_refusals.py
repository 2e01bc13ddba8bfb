"""A node whose kernel refuses it memory, or cannot end one of its threads."""

import errno
import resource
import time

import pytest

from harness import get_build_directory
from harness.file_server import run_file_server
from harness.workload import run_workload
from test_task_files import create_beside_server, start_job_on_server


def test_unanswered_fsync_blocks_no_shutdown(cluster, tmp_path):
    with run_file_server(tmp_path) as server:
        create_beside_server(cluster, server, 2)
        start_job_on_server(cluster, server)
        server.stall_file.touch()
        cut = cluster.run_json("freeze")["cut"]
        cluster.run("down")
        assert cluster.power_on()["last_cut"] == cut


def test_node_outlasts_a_refusal_of_heap_memory(cluster, tmp_path):
    cluster.create(1, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", region="data", size="128MiB")
    cluster.run("export", "data", tmp_path / "expected")
    process_id = cluster.get_process_group(0)
    limits = resource.prlimit(process_id, resource.RLIMIT_DATA)
    resource.prlimit(process_id, resource.RLIMIT_DATA, (4096, limits[1]))
    checkpoint = cluster.start("checkpoint")
    time.sleep(2)  # The duration of the fault.
    resource.prlimit(process_id, resource.RLIMIT_DATA, limits)
    assert checkpoint.wait(120) == 0
    cluster.run("restore")
    cluster.run("export", "data", tmp_path / "actual")
    assert (tmp_path / "actual").read_bytes() == (tmp_path / "expected").read_bytes()


def test_node_outlasts_a_refusal_of_epoll_memory(cluster, tmp_path):
    error_file = tmp_path / "errors"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/libfailing_epoll.so"))
        patch.setenv("EPOLL_ERROR_FILE", str(error_file))
        cluster.create(1, checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="1MiB")
    error_file.write_bytes(bytes([errno.ENOMEM, errno.ENOSPC] * 3))
    assert run_workload(cluster, 0, "verify")["versions"] == [0]
    assert error_file.read_bytes() == b""
