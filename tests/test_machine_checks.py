"""What `floe doctor` says about the machine, and which versions of etcd a node can run."""

import json
import os
import shutil
import subprocess

import pytest

from harness.processes import get_program, run_floe

# etcd 3.7 has removed the experimental flags, and 3.8 removes --max-snapshots.
NEW_ETCD_SCRIPT = """#!/bin/bash
for argument; do
  case $argument in
    --experimental-* | --max-snapshots*) echo "flag provided but not defined: ${argument#-}" >&2; exit 2 ;;
  esac
done
exec %s "${@/#--peer-skip/--experimental-peer-skip}"
"""


def install_program(directory, name, script):
    """Returns the environment in which `script` is the program `name`."""
    (directory / name).write_text(script)
    (directory / name).chmod(0o755)
    return {"PATH": f"{directory}:{os.environ['PATH']}"}


def get_result(output, name):
    return next(check["result"] for check in json.loads(output)["checks"] if check["name"] == name)


def test_cluster_runs_on_an_etcd_without_experimental_flags(cluster, tmp_path):
    environment = install_program(tmp_path, "etcd", NEW_ETCD_SCRIPT % shutil.which("etcd"))
    run_floe("--cluster", cluster.directory, "up", "--nodes=3", environment=environment)
    assert cluster.run_json("checkpoint")["result"] == "completed"


@pytest.mark.parametrize("mode, expected_result", [("rw", "ok"), ("ro", "error")])
def test_doctor_checks_that_shared_memory_is_writable(mode, expected_result):
    script = f'mount -t tmpfs -o {mode} none /dev/shm && exec "$0" --json doctor'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, get_program("floe")]
    assert get_result(subprocess.run(command, stdout=subprocess.PIPE).stdout, "shared memory") == expected_result


@pytest.mark.parametrize("true_query, expected_result",
                         [("none", "ok"), ("is-active", "warning"), ("is-enabled", "warning")])
def test_doctor_warns_of_the_etcd_service(tmp_path, true_query, expected_result):
    environment = install_program(tmp_path, "systemctl", f'#!/bin/sh\n[ "$*" = "{true_query} etcd.service" ]\n')
    output = run_floe("--json", "doctor", environment=environment, exit_code=None).stdout
    assert get_result(output, "etcd service") == expected_result
