"""The scenarios that select their nodes by role, or that test power-ons, shutdowns and pinned cuts."""

import concurrent.futures
import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator, Sequence

from campaign.regions import RegionSet
from campaign.scenarios import DEADLINE_SECONDS, Round
from campaign.target import RECOVERY_TIMEOUT_SECONDS
from harness import wait_until
from harness.cluster import Json
from harness.processes import list_live_groups

LONG_JOB_STEP_COUNT = 600
# docs/detach.md: a new ensemble forms about 10 s after the loss of a majority of the controllers.
FORMATION_SECONDS = 10.0


class ControlRound(Round):
    """The roles depend on the timing, so a seed repeats the choices among them, but not always the node ids."""

    def _draw_controller_majority(self) -> list[int]:
        status = self._target.get_status()
        controllers = [node["id"] for node in status["nodes"] if node["controller"]]
        nodes = sorted(self._random.sample(controllers, len(controllers) // 2 + 1))
        self._target.log_message(f"controllers {controllers}, leader {status['leader']}")
        return nodes

    def _draw_node_or_leader(self) -> int:
        node = self._random.choice(self._target.nodes)
        return int(self._target.get_status()["leader"]) if self._random.random() < 0.4 else node

    def _draw_outage(self, nodes: Sequence[int]) -> contextlib.AbstractContextManager[None]:
        if self._random.random() < 0.5:
            return self._target.pause_nodes(nodes, includes_clients=self._random.random() < 0.6)
        return self._target.partition_nodes(nodes, "both")

    def _start_readers(self, nodes: Sequence[int]) -> None:
        """Makes `nodes` droppable: they have only read since the last cut, and no job is unfinished at that cut."""
        self._recording.kill_recorders(nodes)
        self._recording.start_recorders(nodes, is_read_only=True)
        self._target.wait_for_jobs()
        self._target.save_checkpoint()
        self._run_load()

    @contextlib.contextmanager
    def _stop_writes(self, probability: float) -> Iterator[bool]:
        """With `probability`, the recorders only read during the body. Yields whether they do."""
        is_read_only = self._random.random() < probability
        if is_read_only:
            self._target.stop_writes()
        yield is_read_only
        self._recording.set_read_only(False)

    @contextlib.contextmanager
    def _race_region_changes(self, may_write: bool) -> Iterator[None]:
        """Changes regions until the body's fault. Only an operator's restore may undo an acknowledged change."""
        regions, restore_count = RegionSet(self._target.cluster), self._recording.restore_count
        nodes = self._random.choices(self._target.nodes, k=6)
        regions.create_region(f"{self._name}-first", nodes[0])

        def change_regions() -> None:
            regions.delete_region(f"{self._name}-first")
            for index, node in enumerate(nodes):
                if may_write and index % 3 == 2:
                    regions.import_region(f"{self._name}-{index}")
                else:
                    regions.create_region(f"{self._name}-{index}", node)

        with concurrent.futures.ThreadPoolExecutor() as executor:
            changes = executor.submit(change_regions)
            time.sleep(self._random.uniform(0, 0.3))
            yield
            changes.result()
        self._target.log_message(f"{len(regions.expected_contents)} regions have an acknowledged change")
        if self._recording.restore_count == restore_count:
            regions.check_regions()
        regions.delete_regions()

    def _replace_detached_node(self, node: int) -> None:
        """Destroys `node`, requires that the cluster does not need it, and adds it again."""
        self._target.kill_machines([node])
        self._target.cluster.wipe_disks(node)
        self._target.nodes.remove(node)
        self._target.wait_for_state(may_restore=False)
        self._target.require_progress()
        self._target.nodes = sorted([*self._target.nodes, node])
        self._restart_nodes([node])

    def _is_detached(self, report: Json) -> bool:
        self._target.log_message(f"detach: {report}")
        return [node["result"] for node in report.get("nodes", [])] == ["detached"]

    def run_quorum_outage(self) -> None:
        """A majority of the controllers returns with its memory. The new ensemble must know of every write."""
        duration = self._draw_duration(is_long=True) + self._random.choice((0, FORMATION_SECONDS))
        with self._stop_writes(0.5) as is_read_only, self._run_job(0.3, LONG_JOB_STEP_COUNT):
            if is_read_only and self._random.random() < 0.5:
                self._target.save_checkpoint()  # The changes of regions are then all that a rollback would lose.
            nodes = self._draw_controller_majority()
            with self._race_region_changes(may_write=not is_read_only):
                self._silence_nodes(nodes, duration)
                self._target.wait_for_state(may_restore=False)
                if self._random.random() < 0.4:  # The leader decides now whether a drop or a rollback loses a write.
                    lost_nodes = [self._draw_node_or_leader()]
                    self._target.kill_machines(lost_nodes)
                    time.sleep(self._draw_duration(is_long=True))
                    self._recover_nodes(lost_nodes, may_restore=True)

    def _silence_nodes(self, nodes: Sequence[int], duration: float) -> None:
        kind = self._random.choice(("pause", "staggered pause", "partition", "isolation"))
        with contextlib.ExitStack() as stack:
            if kind == "pause":
                stack.enter_context(self._target.pause_nodes(nodes, includes_clients=self._random.random() < 0.6))
            elif kind == "staggered pause":
                for node in nodes:
                    stack.callback(time.sleep, self._random.uniform(0, self._target.node_timeout))
                    stack.enter_context(self._target.pause_nodes([node], includes_clients=True))
            else:
                stack.enter_context(self._target.partition_nodes(nodes, "both", isolates_each=kind == "isolation"))
            time.sleep(duration)

    def run_quorum_kill(self) -> None:
        """A majority of the controllers restarts with its disks. Only the operator may discard the writes."""
        with self._stop_writes(0.5) as is_read_only, self._run_job(0.3, LONG_JOB_STEP_COUNT):
            nodes = self._draw_controller_majority()
            with self._race_region_changes(may_write=not is_read_only):
                self._target.kill_machines(nodes)
                time.sleep(self._draw_duration(self._random.random() < 0.5))
                # The delay leaves time for an automatic rollback, which the operator's restore would hide.
                self._recover_nodes(nodes, may_restore=True, restore_delay=self._random.choice((0, FORMATION_SECONDS)))

    def run_drop(self) -> None:
        """A home and holder that has only read is lost. The writers must continue in the same generation."""
        node, is_kill = self._draw_node_or_leader(), self._random.random() < 0.5
        self._start_readers([node])
        generation = self._target.get_status()["generation"]
        with contextlib.nullcontext() if is_kill else self._draw_outage([node]):
            if is_kill:
                self._target.kill_machines([node])
            time.sleep(self._draw_duration(is_long=True))
            self._recording.wait_for_progress(set(self._target.nodes) - {node})
        if is_kill:
            self._target.replace_disk(node, self._random.choice(("same", "empty")))
        else:
            self._target.wait_for_state(may_restore=False)
            self._target.require_progress()
        self._restart_nodes([node])
        assert self._target.get_status()["generation"] == generation, "the loss of a reader caused a rollback"

    def run_silent_detach(self) -> None:
        """A silent reader must be detached, and stay so. A silent writer may be only if no write is lost."""
        node, is_reader = self._draw_node_or_leader(), self._random.random() < 0.6
        if is_reader:
            self._start_readers([node])
        deadline = DEADLINE_SECONDS if is_reader else 2 * self._target.node_timeout
        with self._target.pause_nodes([node], includes_clients=self._random.random() < 0.6):
            time.sleep(self._random.uniform(0, 2 * self._target.node_timeout))
            is_detached = self._is_detached(self._recording.detach_nodes([node], deadline))
        assert is_detached or not is_reader, f"the silent reader {node} was not detached"
        if is_detached:
            time.sleep(self._draw_duration(is_long=True))
            states = {member["id"]: member["state"] for member in self._target.get_status()["nodes"]}
            assert states.get(node, "detached") == "detached", f"the detached node {node} is {states[node]}"
            self._replace_detached_node(node)

    def run_leader_change(self) -> None:
        """The leader falls silent during the detach of a node with a task, and returns with its memory."""
        with self._stop_writes(0.5), self._run_job(1, LONG_JOB_STEP_COUNT):
            status = self._target.get_status()
            hosts = [node["id"] for node in status["nodes"] if node["task_count"]]
            node, duration = self._random.choice(hosts or self._target.nodes), self._draw_duration(is_long=True)
            with concurrent.futures.ThreadPoolExecutor() as executor:
                self._target.log_message(f"detach {node}, leader {status['leader']}")
                detach = executor.submit(self._recording.detach_nodes, [node], DEADLINE_SECONDS)
                time.sleep(self._random.uniform(0, 0.3))
                with self._draw_outage([status["leader"]]):
                    time.sleep(duration * self._random.choice((0.5, 1)))
            assert self._is_detached(detach.result()), f"a change of leader ended the detach of node {node}"
            self._replace_detached_node(node)

    def run_late_power_on(self) -> None:
        """The nodes start one by one, as services do. At most two are both late and needed, or lack their disks."""
        nodes = self._target.list_copied_disks()[:2] or self._draw_nodes()
        choices = [("same", "empty", "old") if node in self._target.list_copied_disks() else ("same", "empty")
                   for node in nodes]
        disks = [self._random.choice(choice) for choice in choices]
        candidates = self._target.nodes if set(disks) == {"same"} else nodes
        late_nodes = self._random.sample(candidates, self._random.randint(1, min(4, len(candidates))))
        started_nodes = self._target.cluster.list_started_nodes()  # With any battery node of `reader-loss`.
        delays = {node: self._random.uniform(0, 0.5) for node in started_nodes}
        delays.update({node: self._target.node_timeout * self._random.uniform(0.5, 3) for node in late_nodes})
        with self._run_job(0.3):
            regions = RegionSet(self._target.cluster)
            regions.import_region(f"{self._name}-saved")
            self._target.save_checkpoint()
            with self._race_freeze(0.5):
                self._target.kill_machines(started_nodes)
            for node, disk in zip(nodes, disks):
                self._target.replace_disk(node, disk)
            self._target.start_services(delays)
            self._target.wait_for_state(may_restore=False)
        regions.check_regions()
        regions.delete_regions()
        for node in self._draw_nodes():  # The next power-on gets disks that have missed the rounds in between.
            self._target.copy_disk(node)

    def run_shutdown(self) -> None:
        """SIGTERM for one node or for all. The history gets no restore event, so the checker allows no loss."""
        nodes = self._random.choice(([self._draw_node_or_leader()], self._target.cluster.list_started_nodes()))
        send_signal = self._random.choice((os.kill, os.killpg))
        with self._run_job(0.3, LONG_JOB_STEP_COUNT):
            self._target.log_message(f"SIGTERM for {nodes} with {send_signal.__name__}")
            groups = {self._target.cluster.get_process_group(node) for node in nodes}
            for group in groups:
                send_signal(group, signal.SIGTERM)
            wait_until(lambda: groups.isdisjoint(list_live_groups()), f"nodes {nodes} exit", RECOVERY_TIMEOUT_SECONDS)
            if len(nodes) == 1 and len(self._target.nodes) > 3:
                self._replace_detached_node(nodes[0])
            else:  # Even one node of three freezes the cluster before it exits.
                self._target.kill_machines(self._target.cluster.list_started_nodes())
                self._target.replace_disk(self._random.choice(self._target.nodes), "empty")
                self._target.require_success("power on", self._target.cluster.power_on(timeout="90s"))
                self._target.start_recorders(self._target.nodes)

    def run_pinned_restore(self) -> None:
        """Restores the cut that the previous round of this scenario pinned, after all the faults in between."""
        if self._target.pinned_cut is None:
            self._target.pin_checkpoint()
        cut, regions = self._target.pinned_cut, RegionSet(self._target.cluster)
        assert cut is not None
        regions.import_region(f"{self._name}-later")
        regions.expected_contents[f"{self._name}-later"] = None
        for _ in range(2):
            self._run_load()
            self._target.save_checkpoint()
        self._target.require_success(f"export cut {cut}", self._recording.export_region(cut))
        self._target.require_success("export the live region", self._recording.export_region(None))
        with self._stop_writes(0.5) as is_read_only:
            self._restore_pinned_cut(cut, is_power_on=self._random.random() < 0.3)
            if is_read_only:  # An automatic recovery must keep the restored state, although newer cuts exist.
                lost_nodes = [self._draw_node_or_leader()]
                self._target.kill_machines(lost_nodes)
                time.sleep(self._draw_duration(is_long=True))
                self._recover_nodes(lost_nodes, may_restore=False)
        regions.check_regions()
        self._target.require_progress()
        self._target.pin_checkpoint()

    def _restore_pinned_cut(self, cut: int, is_power_on: bool) -> None:
        if is_power_on:
            self._target.kill_machines(self._target.cluster.list_started_nodes())
        report = self._recording.restore_cut(is_power_on=is_power_on, cut=cut)
        self._target.require_success(f"restore cut {cut}, is_power_on={is_power_on}", report)
        if is_power_on:
            self._target.start_recorders(self._target.nodes)
        self._target.wait_for_state(may_restore=False)
        self._target.require_progress()


CONTROL_SCENARIOS: dict[str, Callable[[ControlRound], None]] = {
    "quorum-outage": ControlRound.run_quorum_outage,
    "quorum-kill": ControlRound.run_quorum_kill,
    "drop": ControlRound.run_drop,
    "silent-detach": ControlRound.run_silent_detach,
    "leader-change": ControlRound.run_leader_change,
    "late-power-on": ControlRound.run_late_power_on,
    "shutdown": ControlRound.run_shutdown,
    "pinned-restore": ControlRound.run_pinned_restore,
}
