"""The cluster under test: the faults that can be injected into it, and what counts as its recovery."""

import concurrent.futures
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Optional

from campaign.history import SECOND
from campaign.network import Links, Network
from campaign.recording import Recording, format_cluster_option
from campaign.ups import Ups
from harness import LocalCluster, get_program, run_floe, wait_until
from harness.cluster import Json
from harness.processes import make_environment

RECOVERY_TIMEOUT_SECONDS = 60.0
CHECKPOINT_RATE_PER_CLUSTER = 0.1
# Operations a second of one recorder, and of all those of one kind: more would starve a large cluster of CPU.
MAX_OPERATION_RATE = 1000
MAX_OPERATION_RATE_PER_CLUSTER = 20_000
# The libraries that break a node's disk, by the file in its directory that makes them do so.
DISK_FAULT_LIBRARIES = {"fail-syncs": "failing_sync", "hang-syncs": "hanging_sync", "fill-disk": "full_disk"}


class Target:
    """`nodes` are those that must be active after a recovery. Unmet expectations raise AssertionError or a timeout."""

    def __init__(
        self,
        cluster: LocalCluster,
        recording: Recording,
        network: Network,
        ups: Ups,
        node_count: int,
        node_timeout: float,
        has_dedicated_cores: bool,
    ) -> None:
        self.cluster, self.recording, self._network, self.ups = cluster, recording, network, ups
        self.has_dedicated_cores = has_dedicated_cores
        self.nodes = list(range(node_count))
        self.node_timeout = node_timeout
        self.pinned_cut: Optional[int] = None
        self._next_node = node_count

    def log_message(self, message: str) -> None:
        """Prints `message` with the history's time, and with the time of day that the nodes' logs use."""
        seconds = (time.monotonic_ns() - self.recording.begin_time) / SECOND
        print(f"{time.strftime('%H:%M:%S')} {seconds:8.3f} {message}", flush=True)

    def allocate_node(self) -> int:
        self._next_node += 1
        return self._next_node - 1

    def start_recorders(self, nodes: Sequence[int]) -> None:
        operation_rate = min(MAX_OPERATION_RATE, MAX_OPERATION_RATE_PER_CLUSTER / len(self.nodes))
        self.recording.start_recorders(nodes, ["plain"], operation_rate)
        self.recording.start_recorders(nodes, ["api"], operation_rate, CHECKPOINT_RATE_PER_CLUSTER / len(self.nodes))

    def stop_writes(self) -> None:
        """Returns once the recorders only read."""
        self.log_message("the recorders stop writing")
        self.recording.set_read_only(True)
        for _ in range(20):  # Each call waits for one more operation, so every burst that may write has ended.
            self.recording.wait_for_progress(self.nodes)

    def get_status(self, node: Optional[int] = None) -> Json:
        """Returns the status, or an object with the state `unavailable` if the command fails."""
        options = [format_cluster_option(self.cluster, node), "--json"]
        status = json.loads(run_floe(*options, "status", exit_code=None, timeout=RECOVERY_TIMEOUT_SECONDS).stdout)
        return {"state": "unavailable", "nodes": [], **status}

    def format_status(self) -> str:
        status = self.get_status()
        states = {node["id"]: node["state"] for node in status["nodes"]}
        reason = status.get("reason") or status.get("unprotected_reason") or status.get("error")
        return f"{status['state']} ({reason}), nodes {states}, {status.get('jobs')}"

    # Faults

    @contextlib.contextmanager
    def pause_nodes(self, nodes: Sequence[int], includes_clients: bool) -> Iterator[None]:
        self.log_message(f"pause {nodes}, includes_clients={includes_clients}")
        start, client_nodes = time.monotonic_ns(), nodes if includes_clients else []
        self.recording.signal_recorders(client_nodes, signal.SIGSTOP)
        self.cluster.pause_nodes(*nodes)
        try:
            yield
        finally:
            self.recording.signal_recorders(client_nodes, signal.SIGCONT)
            time.sleep(0.1)  # The clients run first, on mappings that their node has had no chance to revoke.
            self.cluster.resume_nodes(*set(nodes).intersection(self.cluster.list_started_nodes()))
            self.recording.add_event("pause", start, nodes=list(nodes))
            self.log_message(f"resumed {nodes}")

    @contextlib.contextmanager
    def partition_nodes(self, nodes: Sequence[int], direction: str, isolates_each: bool = False) -> Iterator[None]:
        """Drops packets between `nodes` and the rest, and with `isolates_each` among `nodes` too.

        `direction` is inbound, outbound or both.
        """
        hosts = self._read_hosts()
        peers = [node for node in hosts if isolates_each or node not in nodes]
        outbound = {(hosts[node], hosts[peer]) for node in nodes for peer in peers if peer != node}
        inbound = {(destination, source) for source, destination in outbound}
        links = {"inbound": inbound, "outbound": outbound, "both": inbound | outbound}[direction]
        self.log_message(f"partition {nodes}, direction={direction}, isolates_each={isolates_each}")
        with self._drop_packets(links):
            yield

    @contextlib.contextmanager
    def break_link(self, first_node: int, second_node: int) -> Iterator[None]:
        hosts = self._read_hosts()
        self.log_message(f"break the link between {first_node} and {second_node}")
        with self._drop_packets({(hosts[first_node], hosts[second_node]), (hosts[second_node], hosts[first_node])}):
            yield

    def _read_hosts(self) -> dict[int, str]:
        """Reads the configuration files, since a status request would delay a fault that must race an alarm."""
        configurations = [tomllib.loads(path.read_text()) for path in self.cluster.directory.glob("node*/node.toml")]
        return {node["id"]: node["address"].partition(":")[0] for node in configurations}

    @contextlib.contextmanager
    def _drop_packets(self, links: Links) -> Iterator[None]:
        hosts, nodes = self._read_hosts(), self.cluster.list_started_nodes()
        host_by_group = {self.cluster.get_process_group(node): hosts[node] for node in nodes}
        with self._network.drop_packets(links, host_by_group):
            yield
        self.log_message("healed the partition")

    def kill_machines(self, nodes: Sequence[int]) -> None:
        """Kills the process groups of `nodes` and their clients."""
        self.log_message(f"kill the machines {nodes}")
        self.recording.signal_recorders(nodes, signal.SIGKILL)
        self.cluster.kill_nodes(*nodes)
        self.recording.kill_recorders(nodes)

    def kill_node_process(self, node: int) -> None:
        """Kills only the leader of the node's process group. Its clients, tasks and etcd member get no signal."""
        self.log_message(f"kill the node process of {node}")
        process_id = self.cluster.get_process_group(node)
        assert b"\0node\0" in Path(f"/proc/{process_id}/cmdline").read_bytes(), f"{process_id} is not `floe node`"
        os.kill(process_id, signal.SIGKILL)

    @contextlib.contextmanager
    def break_disk(self, node: int, fault: str) -> Iterator[None]:
        """`fault` is a key of DISK_FAULT_LIBRARIES."""
        self.log_message(f"{fault} on node {node}")
        trigger = self.cluster.get_node_directory(node) / fault
        trigger.touch()
        try:
            yield
        finally:
            trigger.unlink()

    def _get_disk_copy(self, node: int) -> Path:
        return self.cluster.directory / f"old-disk-{node}"

    def list_copied_disks(self) -> list[int]:
        """Returns those of `nodes` for which `replace_disk` has an old disk."""
        return [node for node in self.nodes if self._get_disk_copy(node).exists()]

    def copy_disk(self, node: int) -> None:
        """Saves a crash-consistent copy of the node's disk for `replace_disk`."""
        shutil.rmtree(self._get_disk_copy(node), ignore_errors=True)
        with self.pause_nodes([node], includes_clients=False):
            paths = [self.cluster.get_disk_directory(node), self._get_disk_copy(node)]
            subprocess.run(["cp", "--archive", "--sparse=always", *paths], check=True)

    def replace_disk(self, node: int, disk: str) -> None:
        """`disk` is same, empty or old."""
        self.log_message(f"node {node} gets disk={disk}")
        if disk != "same":
            self.cluster.wipe_disks(node)
        if disk == "old":
            self._get_disk_copy(node).rename(self.cluster.get_disk_directory(node))

    # Recovery

    def cycle_power(self, wiped_nodes: Sequence[int] = ()) -> None:
        """Kills the machines that still run, wipes the disks of `wiped_nodes` and powers on."""
        if started_nodes := self.cluster.list_started_nodes():
            self.kill_machines(started_nodes)
        for node in wiped_nodes:
            self.replace_disk(node, "empty")
        self.require_success("power on", self.recording.restore_cut(is_power_on=True))
        self.start_recorders(self.nodes)

    def start_services(self, delays: Mapping[int, float]) -> None:
        """Powers on without `floe up`: starts each node after its delay in seconds, and records the restore."""
        self.log_message(f"start the nodes after { {node: round(delay, 1) for node, delay in delays.items()} } s")
        start = time.monotonic_ns()
        self.start_recorders(self.nodes)
        with concurrent.futures.ThreadPoolExecutor(len(delays)) as executor:
            starts = executor.map(self.start_service, delays.keys(), delays.values())
            status = self.wait_for_status("running")
            self.recording.add_restore_event(start, self.require_success("power on", status))
            list(starts)

    def start_service(self, node: int, delay: float = 0) -> None:
        time.sleep(delay)
        directory = self.cluster.get_node_directory(node)
        script = 'echo $$ > "$1/pid"; exec "$0" node --config "$1/node.toml" >> "$1/log" 2>&1'
        command = ["setsid", "--fork", "sh", "-c", script, str(get_program("floe")), str(directory)]
        # `floe up` and `floe down` recognize a node's process group by this variable.
        environment = make_environment({"FLOE_SOCKET": str(self.cluster.get_socket(node))})
        subprocess.run(command, stdin=subprocess.DEVNULL, env=environment, check=True)

    def require_success(self, action: str, report: Json) -> Json:
        self.log_message(f"{action}: { {key: value for key, value in report.items() if not isinstance(value, list)} }")
        assert "error" not in report and report.get("result") not in ("failed", "unknown"), f"{action}: {report}"
        return report

    def save_checkpoint(self) -> Json:
        return self.require_success("checkpoint", self.recording.save_cut("checkpoint"))

    def pin_checkpoint(self) -> None:
        """Replaces `pinned_cut` with a new cut. The recorders' checkpoints may expire a cut before its pin."""
        if self.pinned_cut is not None:
            self.cluster.run("unpin", self.pinned_cut)

        def pin_new_cut() -> Optional[int]:
            cut: int = self.save_checkpoint()["cut"]
            return cut if self.cluster.run("pin", cut, exit_code=None).returncode == 0 else None

        self.pinned_cut = wait_until(pin_new_cut, "a cut is pinned", RECOVERY_TIMEOUT_SECONDS)

    def wait_for_jobs(self) -> None:
        """Waits for the jobs of earlier rounds that a restore has resumed."""
        for job in self.cluster.get_status()["jobs"]:
            if job["state"] == "running":
                self.cluster.run("wait", job["name"], timeout=RECOVERY_TIMEOUT_SECONDS)

    def wait_for_state(self, may_restore: bool) -> None:
        """Waits until the cluster runs with all its nodes, and thaws it if a racing freeze has completed.

        With `may_restore`, restores once if it is degraded.
        """
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while True:
            status = self.get_status()
            states = {node["id"]: node["state"] for node in status["nodes"]}
            if status["state"] == "running" and all(states.get(node) == "active" for node in self.nodes):
                return
            assert time.monotonic() < deadline, f"no recovery: the cluster is {self.format_status()}"
            if status["state"] == "frozen":
                self.log_message(f"thaw: {self.recording.thaw_space()}")
            elif may_restore and status["state"] == "degraded":
                self.log_message(self.format_status())
                self.require_success("restore", self.recording.restore_cut())
                may_restore = False
            time.sleep(0.2)

    def wait_for_status(
        self, state: str, timeout: float = RECOVERY_TIMEOUT_SECONDS, node: Optional[int] = None
    ) -> Json:
        """Returns the first status with `state`. Unlike `wait_for_state`, it runs no other command."""

        def get_matching_status() -> Optional[Json]:
            status = self.get_status(node)
            return status if status["state"] == state else None

        return wait_until(get_matching_status, f"the cluster is {state}", timeout)

    def wait_for_protection(self) -> None:
        wait_until(lambda: self.get_status().get("protected") is True, "it is PROTECTED", RECOVERY_TIMEOUT_SECONDS)

    def require_progress(self) -> None:
        """Every client must work, and every page must be readable."""
        self.recording.wait_for_progress(self.nodes, RECOVERY_TIMEOUT_SECONDS)
        wait_until(
            lambda: self.recording.scan_registers(self.nodes[0]), "every page is readable", RECOVERY_TIMEOUT_SECONDS
        )

    def wait_for_redundancy(self) -> None:
        """Waits until the last cut and `pinned_cut` can lose two disks, which the next faults may take."""

        def has_redundancy(*options: str) -> bool:
            report = self.cluster.run_json("verify", *options, exit_code=None)
            assert report.get("restorable", True), f"a retained cut is not restorable: {report}"
            return report.get("redundancy") == 2

        wait_until(has_redundancy, "`floe verify` reports redundancy 2", RECOVERY_TIMEOUT_SECONDS)
        if self.pinned_cut is not None:
            option = f"--cut={self.pinned_cut}"
            wait_until(lambda: has_redundancy(option), f"{option} has redundancy 2", RECOVERY_TIMEOUT_SECONDS)
