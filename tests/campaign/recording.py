"""Runs the recorders of a cluster, and the operator's commands that the checker must know of."""

import dataclasses
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Optional

import numpy as np

from campaign.history import (
    EVENT_FILE_NAME,
    OPERATION,
    SECOND,
    SLOT_COUNT,
    WORDS_PER_PAGE,
    Event,
    is_successful,
    is_write,
)
from harness import LocalCluster, get_program, wait_until
from harness.cluster import Json
from harness.processes import Argument, make_environment, run_floe

REGION_NAME = "campaign"
COMMAND_TIMEOUT_SECONDS = 120.0
EXIT_CODES = {"completed": 0, "failed": 1, "unknown": 3}


def format_nodes(nodes: Iterable[int]) -> str:
    return ",".join(map(str, nodes))


def format_cluster_option(cluster: LocalCluster, node: Optional[int]) -> str:
    """Returns the option with which `floe` contacts only `node`, or with None any node that answers."""
    return f"--cluster={cluster.directory if node is None else cluster.get_node_directory(node)}"


def parse_export(path: Path) -> tuple[list[int], list[int]]:
    """Returns the tag of each key and the torn pages. recorder.cc defines the layout."""
    words = np.fromfile(path, "<i8").reshape(-1, WORDS_PER_PAGE)
    pages = np.arange(len(words))[:, None]
    matches = words == words[:, :1] * (2 * np.arange(WORDS_PER_PAGE) * (pages + 1) + 1)
    matches[1::2, -SLOT_COUNT:] = True
    tags = np.zeros((len(words), SLOT_COUNT), np.int64)
    tags[:, 0] = words[:, 0]
    tags[1::2, 1:] = words[1::2, :-SLOT_COUNT:-1]
    return tags.ravel().tolist(), np.flatnonzero(~matches.all(axis=1)).tolist()


@dataclasses.dataclass
class Recorder:
    node: int
    is_read_only: bool
    log_path: Path
    process: "subprocess.Popen[bytes]"

    def has_succeeded(self, since: int, must_write: bool) -> bool:
        """Returns whether one of the latest operations started after `since` and succeeded."""
        assert self.process.poll() is None, f"the recorder of {self.log_path} exited with {self.process.returncode}"
        skipped_count = max(0, self.log_path.stat().st_size // OPERATION.itemsize - 256)
        operations = np.fromfile(self.log_path, OPERATION, offset=skipped_count * OPERATION.itemsize)
        operations = operations[is_successful(operations) & (operations["start"] > since)]
        return bool(is_write(operations).any() if must_write and not self.is_read_only else len(operations))


class Recording:
    """Writes a history to the new or empty `directory`. It owns its recorders, which `close` or `with` kills.

    The cluster must be running and must not yet have the region. Run every freeze, thaw, restore, power-on, detach and
    join through this object, and report each pause with `add_event`: the checker takes a generation that no recorded
    restore explains for an automatic rollback. Commands may run in several threads.
    """

    def __init__(self, cluster: LocalCluster, directory: Path, page_count: int = 256, seed: int = 1) -> None:
        assert page_count % 2 == 0 and page_count * SLOT_COUNT <= 2**16, f"unsupported page_count {page_count}"
        self._cluster, self._directory, self._page_count, self._seed = cluster, directory, page_count, seed
        self._recorders: list[Recorder] = []
        self._recorder_count = 0
        self.restore_count = 0  # The operator's restores and power-ons so far, whatever their results.
        self._event_lock = threading.Lock()
        self._read_only_path = directory / "read-only"
        directory.mkdir(parents=True, exist_ok=True)
        self.begin_time = time.monotonic_ns()
        generation = cluster.get_status()["generation"]
        self.add_event("begin", self.begin_time, generation=generation, key_count=page_count * SLOT_COUNT)

    def __enter__(self) -> "Recording":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self.kill_recorders({recorder.node for recorder in self._recorders})

    def add_event(self, kind: str, start: int, **fields: Any) -> None:
        """Records an Event that lasted from `start`, a value of time.monotonic_ns, until now."""
        event = Event(kind, start, time.monotonic_ns(), **fields)
        with self._event_lock, open(self._directory / EVENT_FILE_NAME, "a") as file:
            print(json.dumps(vars(event)), file=file)

    # Recorders

    def start_recorders(
        self,
        nodes: Iterable[int],
        accesses: Sequence[str] = ("api", "plain"),
        operation_rate: float = 1000,
        checkpoint_rate: float = 0,
        is_read_only: bool = False,
    ) -> None:
        """Starts on each node one recorder for each of `accesses` (api, plain or mixed). Rates are per recorder."""
        read_only_path = self._directory if is_read_only else self._read_only_path
        options = [f"--rate={operation_rate}", f"--checkpoint-rate={checkpoint_rate}"]
        for node in nodes:
            for access in accesses:
                arguments = [*options, f"--access={access}", f"--read-only-if={read_only_path}"]
                self._recorders.append(self._start_recorder(node, is_read_only, arguments))

    def _start_recorder(self, node: int, is_read_only: bool, arguments: list[str]) -> Recorder:
        self._recorder_count += 1
        log_path = self._directory / f"{self._recorder_count}.operations"
        log_path.touch(exist_ok=False)
        command = [str(get_program("campaign_recorder")), f"--log={log_path}", f"--id={self._recorder_count}"]
        command += [f"--region={REGION_NAME}", f"--pages={self._page_count}", f"--node={node}", f"--seed={self._seed}"]
        environment = make_environment({"FLOE_SOCKET": str(self._cluster.get_socket(node))})
        return Recorder(node, is_read_only, log_path, subprocess.Popen(command + arguments, env=environment))

    def signal_recorders(self, nodes: Iterable[int], signal_number: int) -> None:
        node_set = set(nodes)
        for recorder in self._recorders:
            if recorder.node in node_set:
                recorder.process.send_signal(signal_number)

    def kill_recorders(self, nodes: Iterable[int]) -> None:
        node_set = set(nodes)
        self.signal_recorders(node_set, signal.SIGKILL)
        for recorder in [recorder for recorder in self._recorders if recorder.node in node_set]:
            recorder.process.wait()
            self._recorders.remove(recorder)

    def set_read_only(self, is_read_only: bool) -> None:
        """Stops or restarts the writes of all recorders, each after its current burst of operations."""
        if is_read_only:
            self._read_only_path.touch()
        else:
            self._read_only_path.unlink(missing_ok=True)

    def is_read_only(self) -> bool:
        return self._read_only_path.exists()

    def wait_for_progress(self, nodes: Iterable[int], timeout: float = 60.0) -> None:
        """Waits until each recorder on `nodes` completes a new write, or a new read if it may not write."""
        node_set, since, must_write = set(nodes), time.monotonic_ns(), not self.is_read_only()
        for recorder in self._recorders:
            if recorder.node in node_set:
                description = f"recorder {recorder.log_path.stem} on node {recorder.node} makes progress"
                wait_until(lambda: recorder.has_succeeded(since, must_write), description, timeout)

    def scan_registers(self, node: int, timeout: float = 60.0) -> bool:
        """Reads every register through `node`, and returns whether all were available."""
        process = self._start_recorder(node, True, ["--scan-only"]).process
        try:
            return process.wait(timeout) == 0
        finally:
            process.kill()
            process.wait()

    # Commands

    def _run_command(self, *arguments: Argument, node: Optional[int] = None) -> tuple[int, Json]:
        options = [format_cluster_option(self._cluster, node), "--json"]
        result = run_floe(*options, *arguments, exit_code=None, timeout=COMMAND_TIMEOUT_SECONDS)
        return result.returncode, json.loads(result.stdout)

    def save_cut(
        self, kind: str, deadline_seconds: Optional[float] = None, is_alarm: bool = False, node: Optional[int] = None
    ) -> Json:
        """Runs `kind`, which is checkpoint or freeze, and returns its report, whatever the result."""
        start = time.monotonic_ns()
        options = [] if deadline_seconds is None else [f"--deadline={round(deadline_seconds * 1000)}ms"]
        exit_code, report = self._run_command(kind, *options, *(["--alarm"] if is_alarm else []), node=node)
        deadline = None if deadline_seconds is None else round(deadline_seconds * SECOND)
        result = report.setdefault("result", "failed")
        self.add_event(kind, start, result=result, cut=report.get("cut"), deadline=deadline)
        assert exit_code == EXIT_CODES[result], f"{kind} exited with {exit_code} and reported {report}"
        return report

    def thaw_space(self) -> Json:
        start = time.monotonic_ns()
        _, report = self._run_command("thaw")
        self.add_event("thaw", start)
        return report

    def restore_cut(self, without: Sequence[int] = (), is_power_on: bool = False, cut: Optional[int] = None) -> Json:
        """Restores `cut`, by default the last, with `floe restore` or `floe up`. A failure's report has `error`."""
        start = time.monotonic_ns()
        command = ["up", "--timeout=90s"] if is_power_on else ["restore"]
        command += [f"--without={format_nodes(without)}"] if without else []
        _, report = self._run_command(*command, *([] if cut is None else [f"--cut={cut}"]))
        self.add_restore_event(start, report, cut)
        return report

    def add_restore_event(self, start: int, report: Json, requested_cut: Optional[int] = None) -> None:
        """`report` is that of `floe restore`, or the status after a power-on."""
        self.restore_count += 1
        cut = requested_cut or (self._find_restored_cut(report) if "last_cut" in report else report.get("cut"))
        is_requested = requested_cut is not None
        self.add_event("restore", start, cut=cut, is_cut_requested=is_requested, generation=report.get("generation"))

    def _find_restored_cut(self, status: Json) -> Optional[int]:
        """Returns `last_cut` of the status after a power-on, unless a new checkpoint has already replaced it."""
        cuts = self._run_command("cuts")[1].get("cuts", [])
        older_cuts = [cut["id"] for cut in cuts if cut["generation"] < status["generation"]]
        return int(status["last_cut"]) if status["last_cut"] in older_cuts else None

    def detach_nodes(self, nodes: Sequence[int], deadline_seconds: float) -> Json:
        start = time.monotonic_ns()
        exit_code, report = self._run_command(
            "detach", format_nodes(nodes), f"--deadline={round(deadline_seconds * 1000)}ms"
        )
        detached = [node["id"] for node in report.get("nodes", []) if node["result"] == "detached"]
        self.add_event("detach", start, nodes=detached, deadline=round(deadline_seconds * SECOND))
        assert (exit_code == 0) == (len(detached) == len(nodes)), f"detach exited with {exit_code}: {report}"
        return report

    def join_nodes(self, nodes: Sequence[int], *options: str) -> Json:
        """Starts or adds `nodes` with `floe up --node`. A failure's report has `error`."""
        start = time.monotonic_ns()
        _, report = self._run_command("up", "--timeout=60s", "--node", format_nodes(nodes), *options)
        self.add_event("join", start, nodes=list(nodes))
        return report

    def export_region(self, cut: Optional[int]) -> Json:
        """Records the contents of `cut` or, with None, of the live region. A failure's report has `error`."""
        start, path = time.monotonic_ns(), self._directory / f"export-{threading.get_ident()}"
        exit_code, report = self._run_command("export", REGION_NAME, path, *([] if cut is None else [f"--cut={cut}"]))
        if exit_code == 0:
            tags, torn_pages = parse_export(path)
            os.unlink(path)
            self.add_event("export", start, cut=cut, tags=tags, torn_pages=torn_pages)
        return report
