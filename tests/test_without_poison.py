"""Nodes and clients on a kernel without UFFDIO_POISON, such as that of RHEL 9.5."""

import signal

import pytest

from harness.processes import get_build_directory
from harness.workload import PAGE_SIZE
from test_memory_calls import PAGE_COUNT, REPLY_TIMEOUT_SECONDS, MemoryClient, check_coherence, start_clients

NEXT_REGION_PAGES = range(2 * PAGE_COUNT, 2 * PAGE_COUNT + 1)


@pytest.fixture(autouse=True)
def mask_poison(monkeypatch):
    library = get_build_directory() / "lib/libmasked_poison.so"
    assert library.exists()
    monkeypatch.setenv("LD_PRELOAD", str(library))


def test_memory_is_coherent_until_a_restore(cluster):
    client, peer = start_clients(cluster)
    check_coherence(client, peer)
    cluster.run("checkpoint")
    cluster.run("restore")
    assert client.count_value(0, range(1)) == -signal.SIGBUS


def test_access_raises_sigbus_until_its_region_exists(cluster, tmp_path):
    client, peer = start_clients(cluster)
    for _ in range(20):
        assert client.count_value(0, NEXT_REGION_PAGES) == -signal.SIGBUS
    (tmp_path / "data").write_bytes(b"\xff" * 2 * PAGE_COUNT * PAGE_SIZE)
    cluster.run("import", "next", tmp_path / "data")
    assert client.count_value(-1, NEXT_REGION_PAGES) == 1
    check_coherence(client, peer)


def test_blocked_sigbus_ends_the_process(cluster):
    cluster.create(1)
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGBUS])
    try:
        client = MemoryClient(cluster, 0)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
    with pytest.raises(AssertionError):
        client.count_value(0, NEXT_REGION_PAGES)
    assert client.process.wait(REPLY_TIMEOUT_SECONDS) == -signal.SIGBUS
