"""Damaged, old and foreign disks: exact restores, repair, and truthful reports."""

import random
import shutil
import signal
import sys

import pytest

from harness import get_build_directory, wait_until
from harness.workload import run_workload

NODE_COUNT = 6
REGION_SIZE = (6 << 20) + 123
FLOE_UNAVAILABLE = 4

# Reads each page of "data" with floe_read, prints the statuses and saves the pages, then loads from an unreadable one.
READER_PROGRAM = """
import ctypes, sys
library = ctypes.CDLL(sys.argv[1])
client, region, page = ctypes.c_void_p(), (ctypes.c_size_t * 2)(), ctypes.create_string_buffer(4096)
assert library.floe_connect(None, ctypes.byref(client)) == 0
assert library.floe_open_region(client, b"data", ctypes.c_size_t(0), region) == 0
statuses = []
with open(sys.argv[2], "wb") as output:
    for offset in range(0, region[1] - 4096, 4096):
        statuses.append(library.floe_read(client, ctypes.c_void_p(region[0] + offset), page, ctypes.c_size_t(4096), -1))
        output.write(page)
print(*statuses, flush=True)
ctypes.string_at(region[0] + 4096 * statuses.index(max(statuses)), 1)
"""


def truncate_file(path):
    with open(path, "r+b") as file:
        file.truncate(path.stat().st_size // 2)


def corrupt_file(path):
    """Inverts one byte in every page."""
    with open(path, "r+b") as file:
        for offset in range(17, path.stat().st_size, 4096):
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 0xFF]))


def corrupt_pages(path):
    """Corrupts the stored pages and leaves the headers, so that only a read of the pages finds the damage."""
    contents = path.read_bytes() if path.match("fragments-*.data") else b""
    with open(path, "r+b") as file:
        for offset in range(0, len(contents), 4096):
            if not contents.startswith(b"FLOEFRAG", offset):
                file.seek(offset + 17)
                file.write(bytes([contents[offset + 17] ^ 0xFF]))


def make_file_unreadable(path):
    """Makes `stat` and `open` fail, for root too."""
    path.unlink()
    path.symlink_to(path.name)


def delete_file(path):
    path.unlink()


def delete_fragment_file(path):
    if path.match("fragments-*"):
        path.unlink()


def list_fullest_disks(cluster, count):
    """Returns the `count` nodes that hold the most fragment bytes. A disk that measures slow is given no fragments."""

    def count_fragment_bytes(node):
        return sum(path.stat().st_size for path in cluster.get_disk_directory(node).glob("fragments-*.data"))

    return sorted(sorted(range(NODE_COUNT), key=count_fragment_bytes)[-count:])


def damage_disks(cluster, nodes, damage_file, pattern="*"):
    for node in nodes:
        for path in sorted(cluster.get_disk_directory(node).rglob(pattern)):
            if path.is_file():
                damage_file(path)


def corrupt_running_disks(cluster, nodes):
    cluster.pause_nodes(*nodes)  # No scrub may repair a part of the damage first.
    damage_disks(cluster, nodes, corrupt_pages, "fragments-*.data")
    cluster.resume_nodes(*nodes)


def copy_disk(source, destination):
    """The node of `source` must be powered off: a running one creates and renames files."""
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)


def import_region(cluster, name, size=REGION_SIZE):
    path = cluster.directory / "input"
    path.write_bytes(random.Random(name).randbytes(size))
    cluster.run("import", name, path)


def check_region(cluster, name, size=REGION_SIZE):
    path = cluster.directory / "output"
    cluster.run("export", name, path)
    is_equal = path.read_bytes() == random.Random(name).randbytes(size)
    assert is_equal, f"region {name} differs from its import"


def freeze_and_cut_power(cluster):
    report = cluster.run_json("freeze")
    assert (report["result"], report["redundancy"]) == ("completed", 2)
    cluster.cut_power()
    return report["cut"]


def create_saved_cluster(cluster):
    """Leaves the cluster powered off, with the region "data" in its last cut."""
    cluster.create(NODE_COUNT, checkpoint_interval="off")
    import_region(cluster, "data")
    return freeze_and_cut_power(cluster)


def wait_until_repaired(cluster):
    def is_repaired():
        report = cluster.run_json("verify")
        return (report["redundancy"], report["damaged_fragment_count"]) == (2, 0)

    wait_until(is_repaired, "the last cut has two parities again")


def has_scrub_found_damage(cluster, node):
    return "the scrub found damage" in (cluster.get_node_directory(node) / "log").read_text()


def check_loss_of_other_disks(cluster, nodes, *names):
    """Shows that a repair is real: the regions need the repaired disks once `nodes` are wiped."""
    cluster.cut_power()
    cluster.wipe_disks(*nodes)
    cluster.power_on()
    for name in names:
        check_region(cluster, name)


@pytest.mark.parametrize(
    "damage_file",
    [truncate_file, corrupt_file, corrupt_pages, make_file_unreadable, delete_file, delete_fragment_file],
)
def test_two_damaged_disks_are_read_around_and_repaired(cluster, damage_file):
    cut = create_saved_cluster(cluster)
    nodes = list_fullest_disks(cluster, 4)
    damage_disks(cluster, nodes[::2], damage_file)
    assert cluster.power_on()["last_cut"] == cut
    check_region(cluster, "data")
    wait_until_repaired(cluster)
    check_loss_of_other_disks(cluster, nodes[1::2], "data")


def test_scrub_repairs_pages_that_no_one_reads(cluster):
    create_saved_cluster(cluster)
    [node] = list_fullest_disks(cluster, 1)
    damage_disks(cluster, [node], corrupt_pages)
    cluster.power_on()
    wait_until(lambda: has_scrub_found_damage(cluster, node), "the scrub reads the corrupt fragments")
    wait_until_repaired(cluster)


def test_verify_names_the_damaged_disk(cluster):
    cluster.create(NODE_COUNT, checkpoint_interval="off")
    import_region(cluster, "data")
    cluster.run("checkpoint")
    report = cluster.run_json("verify")
    assert (report["restorable"], report["redundancy"], report["problems"]) == (True, 2, [])
    [node] = list_fullest_disks(cluster, 1)
    corrupt_running_disks(cluster, [node])
    report = cluster.run_json("verify")
    if has_scrub_found_damage(cluster, node):  # Its first pass raced `verify`. The next one is a minute later.
        assert report["restorable"]
        wait_until_repaired(cluster)
        corrupt_running_disks(cluster, [node])
        report = cluster.run_json("verify")
    assert (report["restorable"], report["redundancy"]) == (True, 1)
    assert report["damaged_fragment_count"] > 0
    assert all(problem.startswith(f"node {node}: ") and "corrupt" in problem for problem in report["problems"])


def test_failed_syncs_count_for_nothing(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/libfailing_sync.so"))
        cluster.create(NODE_COUNT, checkpoint_interval="off")
    for node in (0, 3):
        (cluster.get_node_directory(node) / "fail-syncs").touch()
    import_region(cluster, "data")
    freeze_and_cut_power(cluster)
    assert "Input/output error" in (cluster.get_node_directory(3) / "log").read_text()
    damage_disks(cluster, [0, 3], delete_fragment_file)  # Nothing that they were given is durable.
    check_loss_of_other_disks(cluster, [1, 4], "data")


def test_old_copies_of_two_disks_catch_up(cluster, tmp_path):
    create_saved_cluster(cluster)
    for node in (0, 3):
        copy_disk(cluster.get_disk_directory(node), tmp_path / str(node))
    cluster.power_on()
    import_region(cluster, "newer")
    cut = freeze_and_cut_power(cluster)
    for node in (0, 3):
        copy_disk(tmp_path / str(node), cluster.get_disk_directory(node))
    assert cluster.power_on()["last_cut"] == cut
    wait_until(lambda: cluster.run_json("checkpoint")["redundancy"] == 2, "a cut reports two parities")
    check_loss_of_other_disks(cluster, [1, 4], "data", "newer")


def test_disk_of_another_node_or_cluster_is_refused_by_name(make_cluster, tmp_path):
    cluster, other_cluster = make_cluster(), make_cluster()
    create_saved_cluster(cluster)
    other_cluster.create(3)
    other_cluster.run("down")
    disk = cluster.get_disk_directory(2)
    copy_disk(disk, tmp_path / "disk")
    for foreign_disk, owner in [(cluster.get_disk_directory(1), 1), (other_cluster.get_disk_directory(2), 2)]:
        copy_disk(foreign_disk, disk)
        error = cluster.run_json("up", exit_code=1)["error"]
        assert "node 2 exited" in error and f"the disk belongs to node {owner} of cluster" in error
    copy_disk(tmp_path / "disk", disk)
    cluster.power_on()
    check_region(cluster, "data")


@pytest.mark.parametrize("damage_file", [None, delete_file, delete_fragment_file, truncate_file, corrupt_file])
def test_failed_power_on_names_three_lost_disks_and_loses_nothing(cluster, tmp_path, damage_file):
    """A `damage_file` of None leaves the three nodes absent."""
    cluster.create(NODE_COUNT, checkpoint_interval="off")
    empty_cut = cluster.run_json("checkpoint")["cut"]
    import_region(cluster, "data")
    cut = freeze_and_cut_power(cluster)
    nodes = list_fullest_disks(cluster, 3)
    for node in nodes:
        copy_disk(cluster.get_disk_directory(node), tmp_path / str(node))
    if damage_file:
        damage_disks(cluster, nodes, damage_file)
    options = [] if damage_file else ["--without", ",".join(map(str, nodes))]
    error = cluster.run_json("up", *options, exit_code=1)["error"]
    assert f"cut {cut} cannot be restored" in error and f"the older cut {empty_cut} is whole" in error
    assert all(f"node {node}: " in error for node in nodes), error

    cluster.run("down", "--force")
    for node in nodes:
        copy_disk(tmp_path / str(node), cluster.get_disk_directory(node))
    assert cluster.power_on()["last_cut"] == cut
    check_region(cluster, "data")
    wait_until_repaired(cluster)


def test_client_gets_an_error_or_sigbus_for_a_lost_page(cluster, tmp_path):
    create_saved_cluster(cluster)
    cluster.power_on()
    corrupt_running_disks(cluster, list_fullest_disks(cluster, 3))
    library_path = get_build_directory() / "lib/libfloe.so"
    reader = cluster.start_client(0, sys.executable, "-c", READER_PROGRAM, library_path, tmp_path / "pages")
    output, errors = reader.communicate()
    assert reader.returncode == -signal.SIGBUS, errors
    statuses = [int(word) for word in output.split()]
    assert set(statuses) - {0} == {FLOE_UNAVAILABLE}
    pages, expected_pages = (tmp_path / "pages").read_bytes(), random.Random("data").randbytes(REGION_SIZE)
    for offset, status in zip(range(0, len(pages), 4096), statuses):
        assert status != 0 or pages[offset:offset + 4096] == expected_pages[offset:offset + 4096]


def test_pages_that_are_corrupt_on_three_disks_are_never_served(cluster, tmp_path):
    create_saved_cluster(cluster)
    nodes = list_fullest_disks(cluster, 3)
    for node in nodes:
        copy_disk(cluster.get_disk_directory(node), tmp_path / str(node))
    cluster.power_on()
    corrupt_running_disks(cluster, nodes)

    assert "too few readable fragments" in cluster.run("export", "data", tmp_path / "output", exit_code=1).stderr
    assert not (tmp_path / "output").exists()
    report = cluster.run_json("verify", exit_code=1)
    assert (report["restorable"], report["redundancy"]) == (False, 0)
    report = cluster.run_json("checkpoint", exit_code=3)
    assert (report["result"], report["redundancy"]) == ("unknown", 0)

    cluster.cut_power()
    for node in nodes:
        copy_disk(tmp_path / str(node), cluster.get_disk_directory(node))
    cluster.power_on()
    check_region(cluster, "data")


def test_detach_does_not_hide_an_old_disk(cluster, tmp_path):
    cluster.create(NODE_COUNT, checkpoint_interval="off")
    cluster.run("checkpoint")
    cluster.pause_nodes(2)  # A running node renames files during the copy.
    shutil.copytree(cluster.get_disk_directory(2), tmp_path / "old", ignore=shutil.ignore_patterns("etcd"))
    cluster.resume_nodes(2)
    run_workload(cluster, 1, "fill", size="32MiB")
    cluster.run("down")
    cluster.wipe_disks(2)
    shutil.copytree(tmp_path / "old", cluster.get_disk_directory(2))
    path = cluster.get_node_directory(2) / "node.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith("disk_rate")]
    path.write_text("\n".join(['disk_rate = "300KB/s"', *lines, ""]))  # The repair outlasts the test.
    cluster.power_on()
    wait_until(lambda: cluster.get_status()["redundancy"] == 1, "the old disk is noticed")
    cluster.start("detach", 3)
    wait_until(lambda: cluster.get_status()["nodes"][3]["state"] == "leaving", "the detach begins")
    assert cluster.run_json("freeze", "--alarm")["redundancy"] == 1
    assert cluster.get_status()["redundancy"] == 1
