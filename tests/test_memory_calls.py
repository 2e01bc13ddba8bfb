"""Each memory system call on a region, and each memory setting of the kernel, gives the right result or a refusal."""

import contextlib
import errno
import json
import mmap
import os
import resource
import select
import signal
import subprocess
from pathlib import Path

import pytest

from harness.processes import get_build_directory, get_program, make_environment, wait_until
from harness.workload import PAGE_SIZE

PAGE_COUNT = 1024
REGION_SIZE = PAGE_COUNT * PAGE_SIZE
CHUNK_SIZE = 512 * PAGE_SIZE
REPLY_TIMEOUT_SECONDS = 60

PROT_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
MAP_FIXED_ANONYMOUS = 0x10 | mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
MADV_COLD, MADV_PAGEOUT, MADV_POPULATE_READ, MADV_POPULATE_WRITE, MADV_DONTNEED_LOCKED, MADV_COLLAPSE = range(20, 26)
MADV_GUARD_INSTALL = 102
MCL_CURRENT, MCL_FUTURE, MCL_ONFAULT = 1, 2, 4
MLOCK_ONFAULT = 1
MPOL_LOCAL = 4
MREMAP_MAYMOVE, MREMAP_FIXED = 1, 2
MS_SYNC = 4
SHM_REMAP = 0o40000
SPACE_ADDRESS = 0x2000_0000_0000
LEASE_ADDRESS = 0x4000_0000_0000


class MemoryClient:
    """Controls tests/programs/memory_calls.cc."""

    def __init__(self, cluster, node, size=REGION_SIZE, *lock_flags):
        self.process = cluster.start_client(node, get_program("floe-memory-calls"), size, *lock_flags)
        self.address = self.read_reply()

    def has_reply(self, timeout):
        return bool(select.select([self.process.stdout], [], [], timeout)[0])

    def read_reply(self):
        assert self.has_reply(REPLY_TIMEOUT_SECONDS), "the client does not reply"
        line = self.process.stdout.readline()
        assert line, self.process.communicate()
        return int(line)

    def send_command(self, *words):
        print(*words, file=self.process.stdin, flush=True)

    def run_command(self, *words):
        self.send_command(*words)
        return self.read_reply()

    def call_on_pages(self, name, pages, *arguments):
        return self.run_command(name, self.address + pages.start * PAGE_SIZE, len(pages) * PAGE_SIZE, *arguments)

    def store_value(self, value, pages=range(PAGE_COUNT)):
        assert self._access_pages("store", value, pages) == len(pages)

    def count_value(self, value, pages=range(PAGE_COUNT)):
        return self._access_pages("count", value, pages)

    def _access_pages(self, name, value, pages):
        return self.run_command(name, self.address + pages.start * PAGE_SIZE, len(pages), pages.step * PAGE_SIZE, value)


def is_frame_file(descriptor_path):
    with contextlib.suppress(FileNotFoundError):
        return "floe-frames" in os.readlink(descriptor_path)
    return False


def start_clients(cluster):
    cluster.create(2, checkpoint_interval="off")
    return MemoryClient(cluster, 0), MemoryClient(cluster, 1)


def check_coherence(client, peer, pages=range(PAGE_COUNT)):
    """Takes `pages` of `client` through every transition between absent, read-only and writable."""
    for value, (writer, reader) in enumerate([(client, peer), (client, peer), (peer, client), (peer, client)], 100):
        writer.store_value(value, pages)
        assert reader.count_value(value, pages) == len(pages)


@pytest.mark.parametrize(
    "calls",
    [
        pytest.param([("mbind", MPOL_LOCAL)], id="mbind"),
        pytest.param([("mlock2", MLOCK_ONFAULT)], id="mlock2"),
        pytest.param([("mprotect", PROT_READ_WRITE | mmap.PROT_EXEC)], id="mprotect"),
        pytest.param([("mprotect", 0), ("mprotect", PROT_READ_WRITE)], id="mprotect-and-back"),
        pytest.param([("madvise", mmap.MADV_RANDOM)], id="random"),
        pytest.param([("madvise", mmap.MADV_HUGEPAGE)], id="hugepage"),
        pytest.param([("madvise", mmap.MADV_DONTNEED), ("madvise", mmap.MADV_WILLNEED)], id="dontneed"),
        pytest.param([("msync", MS_SYNC), ("madvise", MADV_COLD), ("madvise", MADV_PAGEOUT)], id="pageout"),
    ],
)
def test_call_on_part_of_a_region_keeps_it_coherent(cluster, calls):
    client, peer = start_clients(cluster)

    def apply_calls(pages):
        for name, *arguments in calls:
            result = client.call_on_pages(name, pages, *arguments)
            if name == "mbind" and result in (-errno.ENOSYS, -errno.EPERM):
                pytest.skip("mbind is not available")
            assert result == 0

    for page in range(3, 40, 2):
        apply_calls(range(page, page + 1))
    client.store_value(1)
    apply_calls(range(100, 301))
    assert peer.count_value(1) == PAGE_COUNT
    apply_calls(range(451, 700))
    assert client.count_value(1) == PAGE_COUNT
    check_coherence(client, peer)

    client.store_value(2)
    cluster.run("checkpoint")
    apply_calls(range(800, 900))
    client.store_value(3)
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    assert MemoryClient(cluster, 1).count_value(3) == PAGE_COUNT


@pytest.mark.parametrize("call", [("madvise", MADV_POPULATE_READ), ("madvise", MADV_POPULATE_WRITE), ("mlock",)])
def test_populating_goes_through_the_node(cluster, call):
    client, peer = start_clients(cluster)
    peer.store_value(1)
    # The call fails in a process whose userfaultfd may not handle the kernel's faults.
    assert client.call_on_pages(call[0], range(100, 700), *call[1:]) in (0, -errno.EFAULT, -errno.ENOMEM)
    assert client.count_value(1) == PAGE_COUNT
    check_coherence(client, peer)


def test_read_only_part_follows_remote_writes(cluster):
    client, peer = start_clients(cluster)
    assert client.call_on_pages("mprotect", range(100, 700), mmap.PROT_READ) == 0
    for value in (1, 2):
        peer.store_value(value)
        assert client.count_value(value) == PAGE_COUNT
    assert client.run_command("store", client.address + 100 * PAGE_SIZE, 1, 0, 3) == -signal.SIGSEGV


def test_munmap_of_a_part_affects_only_that_part_of_that_process(cluster):
    client, peer = start_clients(cluster)
    client.store_value(1)
    assert client.call_on_pages("munmap", range(100, 301)) == 0
    assert peer.count_value(1) == PAGE_COUNT
    assert client.count_value(1) == -signal.SIGSEGV
    check_coherence(client, peer, range(100))
    check_coherence(client, peer, range(301, PAGE_COUNT))


@pytest.mark.parametrize(
    "call",
    [
        pytest.param(("madvise", mmap.MADV_REMOVE), id="remove"),
        pytest.param(("madvise", mmap.MADV_DOFORK), id="dofork"),
        pytest.param(("madvise", MADV_COLLAPSE), id="collapse"),
        pytest.param(("madvise", MADV_GUARD_INSTALL), id="guard"),
        pytest.param(("mremap", 2 * REGION_SIZE, MREMAP_MAYMOVE), id="mremap"),
        pytest.param(("remap_file_pages", 0, 1), id="remap_file_pages"),
        pytest.param(("mmap", PROT_READ_WRITE, MAP_FIXED_ANONYMOUS, -1), id="mmap"),
        pytest.param(("mseal",), id="mseal"),
    ],
)
def test_call_that_would_bypass_the_node_is_refused(cluster, call):
    client, peer = start_clients(cluster)
    client.store_value(1)
    assert client.call_on_pages(call[0], range(PAGE_COUNT), *call[1:]) == -errno.EINVAL
    assert client.count_value(1) == peer.count_value(1) == PAGE_COUNT
    check_coherence(client, peer)


def test_calls_on_other_memory_are_refused_only_if_they_reach_the_space(cluster):
    client, _ = start_clients(cluster)
    client.store_value(1)
    address = client.run_command("mmap", 0, PAGE_SIZE, PROT_READ_WRITE, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS, -1)
    assert client.run_command("madvise", address, PAGE_SIZE, mmap.MADV_REMOVE) == 0
    assert client.run_command("mmap", address, PAGE_SIZE, PROT_READ_WRITE, MAP_FIXED_ANONYMOUS, -1) == address
    address = client.run_command("mremap", address, PAGE_SIZE, CHUNK_SIZE, MREMAP_MAYMOVE)
    assert address > 0

    flags = MREMAP_MAYMOVE | MREMAP_FIXED
    assert client.run_command("mremap", address, PAGE_SIZE, PAGE_SIZE, flags, client.address) == -errno.EINVAL
    segment_id = client.run_command("shmget", 0, PAGE_SIZE, 0o600)
    attach_result = client.run_command("shmat", segment_id, client.address, SHM_REMAP)
    assert client.run_command("shmctl", segment_id, 0) == 0  # IPC_RMID
    assert attach_result == -errno.EINVAL
    for offset, iovec_field in ((0, client.address), (8, REGION_SIZE)):
        client.run_command("store", address + offset, 1, 0, iovec_field)
    descriptor = client.run_command("pidfd_open", client.process.pid)
    assert client.run_command("process_madvise", descriptor, address, 1, mmap.MADV_REMOVE) == -errno.EINVAL
    assert client.count_value(1) == PAGE_COUNT


def test_removal_through_io_uring_is_refused(cluster):
    client, peer = start_clients(cluster)
    client.store_value(1)
    result = client.call_on_pages("ring_madvise", range(1), mmap.MADV_REMOVE)
    if result in (-errno.ENOSYS, -errno.EPERM):
        pytest.skip("io_uring is not available")
    assert result < 0
    assert client.count_value(1) == peer.count_value(1) == PAGE_COUNT


def test_removal_that_bypasses_the_library_fails_only_accesses_to_that_page(cluster):
    client, peer = start_clients(cluster)
    client.store_value(1)
    (path,) = filter(is_frame_file, Path(f"/proc/{cluster.get_process_group(0)}/fd").iterdir())
    with path.open("r+b") as file, mmap.mmap(file.fileno(), PAGE_SIZE, offset=client.address - SPACE_ADDRESS) as page:
        page.madvise(mmap.MADV_REMOVE)
    assert client.count_value(1) == -signal.SIGBUS
    assert peer.count_value(1) == PAGE_COUNT - 1
    peer.store_value(2)
    check_coherence(client, peer)
    assert cluster.run_json("freeze")["result"] == "completed"


@pytest.mark.parametrize("call", ["mlock", "mlock2", "mlockall", "munmap"])
def test_client_of_a_dropped_node_reads_no_stale_page(cluster, call):
    cluster.create(3, node_timeout="3s", checkpoint_interval="off")
    cluster.run("up", "--node", 3, "--battery")
    writer, reader = MemoryClient(cluster, 0), MemoryClient(cluster, 3)
    writer.store_value(1)
    assert reader.count_value(1) == PAGE_COUNT
    if call != "mlockall":
        assert reader.call_on_pages(call, range(8)) == 0
    elif reader.run_command(call, MCL_CURRENT | MCL_FUTURE) != 0:
        pytest.skip("mlockall needs `ulimit -l unlimited`")

    cluster.pause_nodes(3)
    writer.store_value(2)
    assert cluster.get_status()["generation"] == 1
    reader.send_command("count", reader.address + 8 * PAGE_SIZE, 1, 0, 1)
    assert not reader.has_reply(timeout=1)
    cluster.kill_nodes(3)
    assert reader.read_reply() == -signal.SIGBUS


def test_connection_after_mlockall_works_or_names_the_limit(cluster):
    probe, peer = start_clients(cluster)
    if probe.run_command("mlockall", MCL_CURRENT | MCL_ONFAULT) == 0:
        check_coherence(MemoryClient(cluster, 0, REGION_SIZE, MCL_CURRENT | MCL_FUTURE), peer)
    else:
        process = cluster.start_client(0, get_program("floe-memory-calls"), REGION_SIZE, MCL_FUTURE)
        assert "`ulimit -l` must be unlimited" in process.communicate(timeout=REPLY_TIMEOUT_SECONDS)[1]


def test_client_that_cannot_be_fenced_is_killed(cluster):
    cluster.create(1, node_timeout="3s")
    client = MemoryClient(cluster, 0)
    client.store_value(1)
    assert client.run_command("deny_madvise") == 0
    cluster.pause_nodes(0)
    assert client.process.wait(REPLY_TIMEOUT_SECONDS) == -signal.SIGKILL


def test_client_cannot_change_the_lease(cluster):
    client, _ = start_clients(cluster)
    assert client.run_command("mprotect", LEASE_ADDRESS, PAGE_SIZE, PROT_READ_WRITE) == -errno.EACCES
    assert client.run_command("madvise", LEASE_ADDRESS, PAGE_SIZE, mmap.MADV_REMOVE) == -errno.EACCES


def test_locked_page_is_accessible_once_its_region_exists(cluster, tmp_path):
    client, _ = start_clients(cluster)
    pages = range(2 * PAGE_COUNT, 2 * PAGE_COUNT + 1)  # In the next region that is created.
    assert client.call_on_pages("mlock2", pages, MLOCK_ONFAULT) == 0
    assert client.count_value(0, pages) == -signal.SIGBUS
    (tmp_path / "data").write_bytes(b"\xff" * 2 * REGION_SIZE)
    cluster.run("import", "next", tmp_path / "data")
    wait_until(lambda: client.count_value(-1, pages) == 1, "the poison is cleared", REPLY_TIMEOUT_SECONDS)


def test_access_ends_with_the_node_if_the_space_cannot_be_replaced(cluster):
    client, _ = start_clients(cluster)
    client.store_value(1)
    assert client.call_on_pages("munmap", range(1, 2)) == 0
    resource.prlimit(client.process.pid, resource.RLIMIT_AS, (0, 0))
    cluster.kill_nodes(0)
    wait_until(lambda: client.count_value(1, range(1)) == -signal.SIGSEGV, "the client revokes its mapping")

    def is_access_blocked():
        client.send_command("count", client.address + 2 * PAGE_SIZE, 1, 0, 1)
        return not client.has_reply(timeout=2) or client.read_reply() < 0

    wait_until(is_access_blocked, "the page after the unmapped one is inaccessible", REPLY_TIMEOUT_SECONDS)


@contextlib.contextmanager
def create_mount_namespace(*mount_arguments):
    """Runs `mount` in a private namespace, and yields the id of the process that holds it."""
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount "$@" && echo && read _', "sh"]
    with subprocess.Popen([*command, *mount_arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline(), "cannot create a mount namespace"
        yield holder.pid


@contextlib.contextmanager
def create_cluster_on_tmpfs(cluster, monkeypatch, mount_point, mount_options):
    """Yields the directory of a private tmpfs that holds the frames of the cluster's one node."""
    with create_mount_namespace("-t", "tmpfs", "-o", mount_options, "frames", mount_point) as process_id:
        directory = f"/proc/{process_id}/root{mount_point}"
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(get_build_directory() / "lib/libframes_in_directory.so"))
            patch.setenv("FRAME_DIRECTORY", directory)
            cluster.create(1, checkpoint_interval="off")
        yield directory


@pytest.mark.skipif(not os.path.exists("/sys/kernel/mm/transparent_hugepage"), reason="the kernel has no huge pages")
@pytest.mark.parametrize("policy", ["always", "within_size"])
def test_frames_take_the_accounted_memory_with_huge_pages_for_shmem(cluster, monkeypatch, tmp_path, policy):
    with create_cluster_on_tmpfs(cluster, monkeypatch, tmp_path, f"huge={policy}") as directory:
        client = MemoryClient(cluster, 0, 64 * CHUNK_SIZE)
        pages = range(0, 64 * 512, 512)
        client.store_value(1, pages)
        (tmp_path / "data").write_bytes(b"x" * PAGE_SIZE)
        cluster.run("import", "written", tmp_path / "data")
        assert client.count_value(1, pages) == len(pages)

        def is_accounted():
            usage = os.statvfs(directory)
            return len(pages) < usage.f_blocks - usage.f_bfree <= cluster.get_status()["nodes"][0]["owned_pages"]

        wait_until(is_accounted, "the node reports every allocated frame", REPLY_TIMEOUT_SECONDS)


@pytest.mark.parametrize("mount_options", ["size=8m", "size=8m,huge=always"])
def test_node_keeps_its_dirty_pages_while_the_kernel_refuses_frames(cluster, monkeypatch, tmp_path, mount_options):
    with create_cluster_on_tmpfs(cluster, monkeypatch, tmp_path, mount_options) as directory:
        client = MemoryClient(cluster, 0)
        client.store_value(1, range(100))
        with open(f"{directory}/filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, 5 << 20)
            client.send_command("store", client.address + 100 * PAGE_SIZE, PAGE_COUNT - 100, PAGE_SIZE, 1)
            wait_until(lambda: "cannot allocate page frames" in cluster.format_logs(), "the node reports the shortage")
            filler.truncate(0)
        assert client.read_reply() == PAGE_COUNT - 100
        assert client.count_value(1) == PAGE_COUNT
        assert cluster.run_json("freeze")["result"] == "completed"


def test_strict_overcommit_is_refused_at_the_start(cluster, tmp_path):
    (tmp_path / "policy").write_text("2\n")
    with create_mount_namespace("--bind", tmp_path / "policy", "/proc/sys/vm/overcommit_memory") as process_id:

        def run_in_namespace(*arguments):
            prefix = ["nsenter", "--preserve-credentials", "--user", "--mount", "--target", str(process_id)]
            command = [*prefix, f"--wd={tmp_path}", get_program("floe"), "--cluster", cluster.directory, *arguments]
            result = subprocess.run(command, capture_output=True, text=True, env=make_environment(), timeout=300)
            assert result.returncode == 1
            return result

        assert "sysctl vm.overcommit_memory=0" in run_in_namespace("up", "--nodes", "1").stderr
        checks = json.loads(run_in_namespace("doctor", "--json").stdout)["checks"]
        assert [check["result"] for check in checks if "overcommit_memory" in check["detail"]] == ["error"]
