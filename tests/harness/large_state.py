"""Clients with many writable pages, and a measurement of the delays of their node's event loop."""

import socket
import subprocess
import threading
import time
from pathlib import Path

from harness.cluster import LocalCluster
from harness.processes import get_program


class LargeWriters:
    """`client_count` processes of floe-large-writer on `node`, which have `page_count` pages together."""

    def __init__(self, cluster: LocalCluster, node: int, page_count: int, stride: int, client_count: int) -> None:
        self.cluster = cluster
        self.arguments = [(page_count, stride, index, client_count) for index in range(client_count)]
        self.processes = self.start_processes(node, "write")

    def start_processes(self, node: int, mode: str) -> list["subprocess.Popen[str]"]:
        program = get_program("floe-large-writer")
        return [self.cluster.start_client(node, program, mode, *arguments) for arguments in self.arguments]

    def wait_for_pass(self, pass_number: int) -> None:
        for process in self.processes:
            assert process.stdout is not None and process.stderr is not None
            while (line := process.stdout.readline()) and int(line) < pass_number:
                pass
            assert line, process.stderr.read()

    def kill(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def verify(self, node: int) -> list[int]:
        """Asserts that the pages of each writer are as they were at one instant, and returns its whole passes."""
        pass_counts = []
        for process in self.start_processes(node, "verify"):
            output, errors = process.communicate()
            assert process.returncode == 0, errors
            pass_counts.append(int(output))
        return pass_counts


class DelayMeter:
    """Within `with`, measures how long `node` takes to close an empty connection, which any generation does."""

    def __init__(self, cluster: LocalCluster, node: int) -> None:
        self.longest_seconds = 0.0
        self.longest_processor_seconds = 0.0  # Of the event loop, in one delay. Other load changes it little.
        self._statistics_path = Path(f"/proc/{cluster.get_process_group(node)}/schedstat")
        self._path = str(cluster.get_socket(node))
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._measure_delays)

    def __enter__(self) -> "DelayMeter":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopping.set()
        self._thread.join()

    def _read_processor_seconds(self) -> float:
        return int(self._statistics_path.read_text().split()[0]) / 1e9

    def _measure_delays(self) -> None:
        while not self._is_stopping.wait(0.005):
            start_time = time.monotonic()
            start_processor_seconds = self._read_processor_seconds()
            with socket.socket(socket.AF_UNIX) as connection:
                connection.connect(self._path)
                connection.shutdown(socket.SHUT_WR)
                connection.recv(1)
            self.longest_seconds = max(self.longest_seconds, time.monotonic() - start_time)
            processor_seconds = self._read_processor_seconds() - start_processor_seconds
            self.longest_processor_seconds = max(self.longest_processor_seconds, processor_seconds)
