"""The reports of commands are true, well formed and in time."""

import json

from harness.processes import run_floe
from harness.workload import run_workload


def test_doctor_fails_for_a_cluster_that_does_not_exist(tmp_path):
    report = json.loads(run_floe("--cluster", tmp_path / "missing", "--json", "doctor", exit_code=1).stdout)
    assert [check["name"] for check in report["checks"] if check["result"] == "error"] == ["cluster"]


def test_json_export_refuses_the_standard_output(cluster, tmp_path):
    cluster.create(1)
    (tmp_path / "data").write_text("contents")
    cluster.run("import", "data", tmp_path / "data")
    result = cluster.run("--json", "export", "data", "/dev/stdout", exit_code=None)
    assert result.returncode != 0 and "standard output" in json.loads(result.stdout)["error"]


def test_the_admission_of_a_detach_counts_against_the_configured_deadline(cluster):
    cluster.create(7, deadline="10s", node_timeout="60s", checkpoint_interval="off")
    run_workload(cluster, 6, "dirty", size="4KiB", count=1)  # So the detach cannot drop node 6.
    cluster.pause_nodes(6)  # The admission and the detach both wait for this node.
    [result] = cluster.run_json("detach", 5, exit_code=None)["nodes"]
    assert result["result"] != "detached" and result["seconds"] < 10.7
