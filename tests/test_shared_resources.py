"""Other nodes, etcd, other programs and jobs use the same file systems, time and memory as a freeze."""

import time
from pathlib import Path

import pytest

from harness import get_program, wait_until
from harness.namespaces import create_mount_namespace
from harness.workload import run_workload, start_workload
from test_failed_disks import kill_etcd_member


@pytest.fixture
def run_in_namespace():
    with create_mount_namespace() as run_command:
        yield run_command


def power_on(cluster, run_in_namespace):
    run_in_namespace(get_program("floe"), "--cluster", cluster.directory, "up", "--timeout", "40s")


@pytest.fixture
def create_on_tmpfs(cluster, run_in_namespace, tmp_path):
    """Returns a function that creates the cluster with all its disks on one tmpfs, which is mounted at `tmp_path`."""

    def create_cluster(node_count, mount_options, is_overlay=False):
        cluster.create(node_count, checkpoint_interval="off", deadline="30s")
        cluster.run("down", "--force")
        run_in_namespace("mount", "-t", "tmpfs", "-o", mount_options, "none", tmp_path)
        for node in range(node_count):
            run_in_namespace("cp", "-RT", cluster.get_disk_directory(node), tmp_path / str(node))
            run_in_namespace("rm", "-rf", tmp_path / str(node) / "etcd")
            source = tmp_path / str(node)
            mount_arguments = ["--bind", source]
            if is_overlay:
                run_in_namespace("mkdir", f"{source}.lower", f"{source}.work")
                layers = f"lowerdir={source}.lower,upperdir={source},workdir={source}.work"
                mount_arguments = ["-t", "overlay", "-o", layers, "none"]
            run_in_namespace("mount", *mount_arguments, cluster.get_disk_directory(node))
        power_on(cluster, run_in_namespace)

    return create_cluster


@pytest.fixture
def create_with_separate_disk(cluster, create_on_tmpfs, run_in_namespace, tmp_path):
    """Returns a function that creates the cluster with the disk of node 0 on its own tmpfs."""

    def create_cluster(node_count, mount_options="size=384m"):
        create_on_tmpfs(node_count, "size=2g")
        cluster.run("down")
        run_in_namespace("mount", "-t", "tmpfs", "-o", mount_options, "none", cluster.get_disk_directory(0))
        run_in_namespace("cp", "-aT", tmp_path / "0", cluster.get_disk_directory(0))
        power_on(cluster, run_in_namespace)

    return create_cluster


def fill_separate_disk(cluster, run_in_namespace, free_mebibytes):
    """Never leaves less space on the way: etcd would exit, and its replacement would take the rest."""
    script = f'fallocate --length=$(($(df --output=avail -B1 "$0" | tail -1) - {free_mebibytes << 20})) "$0/other"'
    run_in_namespace("sh", "-c", script, cluster.get_disk_directory(0))


@pytest.mark.parametrize("kills_etcd", [False, True])
def test_alarm_keeps_a_disk_whose_reserve_fits_the_flush(
    cluster, create_with_separate_disk, run_in_namespace, kills_etcd
):
    create_with_separate_disk(3)
    run_workload(cluster, 1, "fill", size="24MiB")
    fill_separate_disk(cluster, run_in_namespace, free_mebibytes=120)
    if kills_etcd:
        kill_etcd_member(cluster, 0)
    cluster.set_rates(2, disk_rate="5MB/s")  # The flush outlasts the delay of an exclusion.
    cluster.run("freeze", "--alarm")
    assert "gets no fragments" not in cluster.format_logs(line_count=1000)  # The redundancy on tmpfs is always 0.


def test_freeze_saves_the_output_of_a_nearly_full_home(cluster, create_with_separate_disk, run_in_namespace):
    create_with_separate_disk(1)
    expected_output = cluster.run("run", "--name=a", "--tasks=1", "--", "seq", 2000).stdout
    fill_separate_disk(cluster, run_in_namespace, free_mebibytes=100)
    time.sleep(2)  # Spans a heartbeat, which recomputes the output limit. No status field shows that limit.
    cluster.run("freeze")
    cluster.cut_power()
    run_in_namespace("rm", cluster.get_disk_directory(0) / "other")
    power_on(cluster, run_in_namespace)
    assert cluster.run("logs", "a").stdout == expected_output


def test_region_is_rewritable_after_the_restore_of_an_older_cut(cluster):
    cluster.create(4, disk_size="64MiB", checkpoint_interval="off")
    run_workload(cluster, 0, "fill", size="39MiB", seed=1)
    older_cut = cluster.run_json("checkpoint")["cut"]
    run_workload(cluster, 0, "fill", seed=2)
    cluster.run("freeze")
    cluster.run("restore", "--yes", "--cut", older_cut)
    assert "error" not in start_workload(cluster, 0, "fill", seed=3, calls=True, timeout_ms=8000).wait(exit_code=None)


def test_freeze_completes_without_a_full_disk(cluster, create_with_separate_disk, run_in_namespace):
    create_with_separate_disk(3)
    run_workload(cluster, 1, "fill", size="24MiB")
    script = 'cat /dev/zero > "$0"; truncate --size=-1M "$0"'
    run_in_namespace("sh", "-c", script, cluster.get_disk_directory(0) / "other")
    assert cluster.run_json("freeze", "--deadline=8s", exit_code=None)["result"] == "completed"


@pytest.mark.parametrize("node_count", [2, 3])
def test_freeze_completes_without_a_disk_that_has_no_free_inode(
    cluster, create_with_separate_disk, run_in_namespace, node_count
):
    create_with_separate_disk(node_count, "size=384m,nr_inodes=256")
    run_workload(cluster, 1, "fill", size="24MiB")  # More than one segment file of that disk.
    other_directory = cluster.get_disk_directory(0) / "other"
    run_in_namespace("mkdir", other_directory)
    run_in_namespace("sh", "-c", 'cd "$0" && ! touch $(seq 256) 2> /dev/null', other_directory)
    assert cluster.run_json("freeze", "--alarm", exit_code=None)["result"] == "completed"
    cluster.cut_power()
    run_in_namespace("rm", "-r", other_directory)
    power_on(cluster, run_in_namespace)
    assert run_workload(cluster, 1, "verify")["filled_page_count"] == 24 * 256


def test_idle_home_is_dropped_after_a_detach_and_a_space_shortage(cluster, create_on_tmpfs, run_in_namespace, tmp_path):
    create_on_tmpfs(6, "size=2g")
    run_workload(cluster, 5, "fill", size="16MiB")
    cluster.run("detach", 5)
    script = 'fallocate --length=$(($(df --output=avail -m "$0" | tail -1) - 16))M "$0/other"'
    run_in_namespace("sh", "-c", script, tmp_path)
    time.sleep(4)  # The duration of the shortage.
    run_in_namespace("rm", tmp_path / "other")
    cluster.kill_nodes(4)
    wait_until(lambda: cluster.get_status()["nodes"][4]["state"] != "active", "node 4 is silent", timeout=30)
    assert cluster.run_json("freeze", "--alarm", "--deadline=10s", exit_code=None)["result"] == "completed"


@pytest.mark.parametrize("is_overlay", [False, True])
def test_nodes_divide_the_free_space_of_their_file_system(cluster, create_on_tmpfs, is_overlay):
    create_on_tmpfs(4, "size=1g", is_overlay)
    report = start_workload(cluster, 0, "open", size="256MiB").wait(exit_code=None)  # Three copies take 1.5 GiB.
    assert "does not fit" in report.get("error", "")
    run_workload(cluster, 0, "fill", size="32MiB")
    cluster.run("freeze", "--alarm")


def test_pinned_cuts_leave_room_for_etcd(cluster, create_on_tmpfs, run_in_namespace):
    create_on_tmpfs(1, "size=256m")
    run_workload(cluster, 0, "fill", size="32MiB")
    for seed in range(6):
        cluster.run("pin", cluster.run_json("checkpoint")["cut"])
        if "error" in start_workload(cluster, 0, "fill", seed=seed, calls=True, timeout_ms=3000).wait(exit_code=None):
            break
    cut = cluster.run_json("freeze")["cut"]
    cluster.cut_power()
    power_on(cluster, run_in_namespace)
    assert cluster.get_status()["last_cut"] == cut


def test_freeze_needs_no_free_inode(cluster, create_on_tmpfs, run_in_namespace, tmp_path):
    create_on_tmpfs(1, "size=512m,nr_inodes=256")
    run_workload(cluster, 0, "fill", size="1MiB", seed=1)
    cluster.run("checkpoint")
    run_workload(cluster, 0, "fill", seed=2)
    run_in_namespace("mkdir", tmp_path / "other")
    run_in_namespace("sh", "-c", 'cd "$0" && ! touch $(seq 256) 2> /dev/null', tmp_path / "other")
    cluster.run("freeze", "--alarm")
    cluster.cut_power()
    run_in_namespace("rm", "-r", tmp_path / "other")
    power_on(cluster, run_in_namespace)
    assert run_workload(cluster, 0, "verify", seed=2)["filled_page_count"] == 256


@pytest.mark.parametrize("options", [{"disk_rate": "2MB/s"}, {"disk_size": "48MiB"}], ids=["time", "space"])
def test_output_of_many_jobs_does_not_defeat_the_freeze(cluster, options):
    cluster.create(3, deadline="20s", checkpoint_interval="off", **options)
    for index in range(16):
        cluster.run("run", "--name", f"job{index}", "--tasks", 1, "--", "seq", 580_000)
    run_workload(cluster, 0, "fill", size="64KiB")
    assert cluster.run_json("freeze", "--alarm")["truncated_output_jobs"]
    cluster.cut_power()
    cluster.power_on()
    assert run_workload(cluster, 1, "verify")["filled_page_count"] == 16
    assert cluster.run("logs", "job0").stdout.endswith("579999\n580000\n")


def test_cut_on_small_disks_holds_all_kept_output(cluster):
    cluster.create(3, disk_size="48MiB", checkpoint_interval="off")
    output_size = len(cluster.run("run", "--name=job", "--tasks=1", "--", "seq", 400_000).stdout)
    cluster.run("freeze")
    cluster.run("restore")
    assert len(cluster.run("logs", "job").stdout) == output_size


def test_oom_killer_prefers_the_processes_of_a_job(cluster):
    cluster.create(1)
    assert cluster.run("run", "--name=a", "--tasks=1", "--", "cat", "/proc/self/oom_score_adj").stdout == "1000\n"
    node_score = Path(f"/proc/{cluster.get_process_group(0)}/oom_score_adj").read_text()
    assert node_score == Path("/proc/self/oom_score_adj").read_text()
