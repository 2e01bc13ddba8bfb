"""Writers that dirty pages as fast as they can, and a count of their dirty pages that does not ask Floe."""

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

import numpy as np
import numpy.typing as npt

from harness.cluster import LocalCluster
from harness.processes import Argument
from harness.workload import PAGE_SIZE, DeferredWorkloadProcess, run_workload, start_workload

Words = npt.NDArray[np.uint64]
Readers = dict[int, DeferredWorkloadProcess]
SEED = 1


class Writers:
    """One plain client on each node of `page_counts`, which writes its own range of a new region in a cycle."""

    def __init__(
        self, cluster: LocalCluster, page_counts: dict[int, int], is_single_pass: bool = False, **options: Argument
    ) -> None:
        self.cluster = cluster
        self.first_pages: dict[int, int] = {}
        self.ranges: dict[int, dict[str, Argument]] = {}
        first_page = 0
        for node, page_count in page_counts.items():
            self.first_pages[node] = first_page
            self.ranges[node] = {"first_page": first_page, "page_count": page_count, "seed": SEED}
            first_page += page_count
        run_workload(cluster, 0, "open", size=first_page * PAGE_SIZE)
        self.processes = {}
        for node, page_count in page_counts.items():
            limit: dict[str, Argument] = {"count": page_count} if is_single_pass else {}
            self.processes[node] = start_workload(cluster, node, "dirty", **self.ranges[node], **limit, **options)

    def get_counts(self) -> dict[int, int]:
        """Returns the number of acknowledged writes of each node."""
        return {node: process.get_count() for node, process in self.processes.items()}

    def is_running(self) -> bool:
        return any(process.process.poll() is None for process in self.processes.values())

    def kill(self) -> dict[int, int]:
        """Ends the writers, also while they are stalled, and returns their final counts."""
        for process in self.processes.values():
            process.process.kill()
            process.wait(exit_code=None)
        return self.get_counts()

    def prepare_readers(self, **options: Argument) -> Readers:
        """Returns a process for each writer's node. The cluster may be down."""
        return {
            node: DeferredWorkloadProcess(self.cluster, node, "verify", **page_range, **options)
            for node, page_range in self.ranges.items()
        }

    def verify(self, counts: dict[int, int], readers: Optional[Readers] = None) -> None:
        """Asserts that every byte is as after `counts` writes. The write that was in progress may be present too."""
        readers = readers or self.prepare_readers()
        for reader in readers.values():
            reader.start()
        for node, reader in readers.items():
            version = reader.wait()["versions"][0]
            assert version - counts[node] in (0, 1), f"node {node} made {counts[node]} writes, not {version}"


def get_segment_sizes(cluster: LocalCluster) -> dict[Path, int]:
    """Returns the size of each file of fragments. No sweep may be running."""
    return {path: path.stat().st_size for path in cluster.directory.glob("node*/disk/fragments-*.data")}


def mix_bits(values: Words) -> Words:
    """The function of src/base/hash.h."""
    values = values + np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


def read_block_heads(path: Path, size: int) -> Words:
    """Returns the first two words of each disk block in the first `size` bytes of the file."""
    return np.fromfile(path, np.uint64, size // 8).reshape(-1, PAGE_SIZE // 8)[:, :2].copy()


def count_stored_pages(blocks: list[Words], first_page: int, page_count: int) -> int:
    """Counts the distinct sequential writes to a range among `blocks`, which are results of `read_block_heads`."""
    versions, words = np.concatenate([np.empty((0, 2), np.uint64), *blocks]).T
    seed_key = mix_bits(np.array([SEED], np.uint64))
    pages = np.uint64(first_page) + (versions - np.uint64(1)) % np.uint64(max(page_count, 1))
    keys = mix_bits(mix_bits(seed_key ^ pages) ^ versions)
    return len(np.unique(versions[mix_bits(keys + np.uint64(1)) == words]))


@dataclass
class DirtySample:
    node: int
    dirty_bytes: int
    limit_bytes: int


def sample_dirty_bytes(writers: Writers) -> list[DirtySample]:
    """Samples, until single-pass `writers` end, the bytes acknowledged to each minus those found on any disk.

    A limit can rise and fall between two statuses, so each sample reads the counts before a status and the disks after
    it. The limit is the highest that was reported until the next status: a lowered one may be below the dirty bytes,
    and a busy node reports late. The cluster needs `compression = false`: one zero page makes a stripe compressible,
    and its other pages are then not found.
    """
    cluster = writers.cluster
    statuses = [cluster.get_status()]
    snapshots: list[tuple[dict[int, int], dict[Path, int]]] = []
    while not snapshots or writers.is_running():
        counts = writers.get_counts()
        statuses.append(cluster.get_status())
        snapshots.append((counts, get_segment_sizes(cluster)))
        time.sleep(0.05)
    statuses.append(cluster.get_status())

    blocks = {path: read_block_heads(path, size) for path, size in snapshots[-1][1].items()}
    samples = []
    for index, (counts, sizes) in enumerate(snapshots):
        stored_blocks = [blocks[path][: size // PAGE_SIZE] for path, size in sizes.items()]
        for node, count in counts.items():
            stored_count = count_stored_pages(stored_blocks, writers.first_pages[node], count)
            limit = max(status["nodes"][node]["dirty_limit_bytes"] for status in statuses[: index + 3])
            samples.append(DirtySample(node, (count - stored_count) * PAGE_SIZE, limit))
    return samples
