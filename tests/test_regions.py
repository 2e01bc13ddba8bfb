"""Regions and the calls on them, with bad input, against real nodes."""

import socket

from harness import wait_until
from harness.workload import run_workload, start_workload

INVALID_ARGUMENT, NOT_FOUND, NO_SPACE, UNAVAILABLE, ROLLED_BACK, DISCONNECTED = range(1, 7)


def run_failing_workload(cluster, node, mode, **options):
    report = start_workload(cluster, node, mode, **options).wait(exit_code=1)
    return report["status"], report["error"]


def test_bad_calls_name_their_cause_and_lose_nothing(cluster):
    cluster.create(2, disk_size="64MiB")
    run_workload(cluster, 0, "fill", size="1MiB")
    for mode, options, expected_status, expected_text in [
        ("open", {"region": "missing"}, NOT_FOUND, "missing"),
        ("delete", {"region": "missing"}, NOT_FOUND, "missing"),
        ("open", {"size": 4096}, INVALID_ARGUMENT, "1048576"),
        ("open", {"region": "x" * 300, "size": 1}, INVALID_ARGUMENT, "300"),
        ("open", {"region": "large", "size": "1GiB"}, NO_SPACE, "does not fit"),
        ("open", {"region": "large", "size": 2**64 - 1}, NO_SPACE, "does not fit"),
        ("fill", {"first_page": 256, "page_count": 1, "calls": True}, INVALID_ARGUMENT, "region"),
        ("verify", {"first_page": 2**40, "page_count": 1, "calls": True}, INVALID_ARGUMENT, "region"),
    ]:
        status, error = run_failing_workload(cluster, 1, mode, **options)
        assert status == expected_status and expected_text in error, error
    start_workload(cluster, 1, "fill", first_page=256, page_count=1).wait(exit_code=-7)

    for message in (b"\xff" * 64, bytes(64), b"GET / HTTP/1.1\r\n\r\n" * 8):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(cluster.get_socket(0)))
            connection.sendall(message)
    assert run_workload(cluster, 0, "verify")["filled_page_count"] == 256


def test_calls_that_time_out_have_no_effect(cluster):
    cluster.create(3)
    run_workload(cluster, 2, "fill", size="1MiB")
    run_workload(cluster, 1, "open")
    cluster.pause_nodes(2)
    for mode in ("verify", "fill"):
        assert run_failing_workload(cluster, 1, mode, seed=2, calls=True, timeout_ms=100)[0] == UNAVAILABLE
    cluster.resume_nodes(2)
    cluster.run("freeze")
    assert run_failing_workload(cluster, 2, "fill", seed=2, calls=True, timeout_ms=0)[0] == UNAVAILABLE
    cluster.run("thaw")
    assert run_workload(cluster, 1, "verify")["filled_page_count"] == 256


def test_calls_report_the_death_of_their_node(cluster):
    cluster.create(1)
    writer = start_workload(cluster, 0, "dirty", size="1MiB", calls=True)
    writer.wait_for_count(1)
    cluster.cut_power()
    assert writer.wait(exit_code=1)["status"] == DISCONNECTED


def test_recreated_region_is_zero_on_every_node(cluster):
    cluster.create(3)
    run_workload(cluster, 0, "fill", size="4MiB")
    cluster.run("checkpoint")
    reader = start_workload(cluster, 2, "verify")
    assert reader.wait()["filled_page_count"] == 1024
    cluster.pause_nodes(2)
    deletion = start_workload(cluster, 1, "delete")
    wait_until(lambda: cluster.get_status()["nodes"][2]["state"] == "unreachable", "node 2 is unreachable")
    cluster.resume_nodes(2)
    if deletion.wait(exit_code=None).get("status") == UNAVAILABLE:
        run_workload(cluster, 1, "delete")
    for node in (1, 2, 0):
        assert run_workload(cluster, node, "verify", size="4MiB")["zero_page_count"] == 1024
    cluster.run("restore")
    assert run_workload(cluster, 2, "verify")["filled_page_count"] == 1024


def test_export_under_load_is_one_instant(cluster, tmp_path):
    cluster.create(3, checkpoint_interval="off")
    writer = start_workload(cluster, 1, "dirty", size="8MiB", pattern="uniform", rate=20000)
    writer.wait_for_count(2000)
    cluster.run("export", "workload", tmp_path / "image")
    cluster.run("import", "copy", tmp_path / "image")
    assert run_workload(cluster, 2, "verify", region="copy", pattern="uniform")["versions"][0] >= 2000
    assert cluster.get_status()["last_cut"] is None

    cluster.run("freeze")
    cluster.run("export", "copy", tmp_path / "frozen")
    assert (tmp_path / "frozen").read_bytes() == (tmp_path / "image").read_bytes()
    assert "frozen" in cluster.run_json("import", "new", tmp_path / "image", exit_code=1)["error"]


def test_delete_removes_the_live_region_and_keeps_it_in_cuts(cluster, tmp_path):
    cluster.create(2, checkpoint_interval="off")
    (tmp_path / "input").write_text("bytes")
    cluster.run("import", "region", tmp_path / "input")
    cut = cluster.run_json("freeze")["cut"]
    assert "frozen" in cluster.run("delete", "region", exit_code=1).stderr
    cluster.run("thaw")
    assert cluster.run("export", "region", "/dev/stdout").stdout == "bytes"

    assert cluster.run_json("delete", "region") == {"region": "region"}
    assert cluster.get_status()["regions"] == []
    assert 'no region named "region"' in cluster.run("delete", "region", exit_code=1).stderr
    assert cluster.run("export", "region", "/dev/stdout", "--cut", cut).stdout == "bytes"
