"""The scenarios in which machines fail at a power alarm, or after their cold pages were written back."""

import concurrent.futures
import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Optional

from campaign.history import SECOND, ViolationError
from campaign.stencil import run_stencil
from campaign.stencil_scenarios import StencilRound
from campaign.target import DISK_FAULT_LIBRARIES, RECOVERY_TIMEOUT_SECONDS
from harness import wait_until

ALARM_DEADLINE_SECONDS = 60.0
LEASE_SECONDS = 6.0
# Longer than a lease and an election, after which a leader could wrongly drop a node.
DROP_DELAY_SECONDS = 15.0
# docs/outages.md: a battery node has handed its pages back this long after its last write.
PAGE_RETURN_SECONDS = 2.0
COLD_WRITEBACK_TIMEOUT_SECONDS = 120.0
# A node leaves fewer cold pages than this dirty.
MIN_COLD_BYTES = 32 * 4096

Fault = contextlib.AbstractContextManager[None]


class AlarmRound(StencilRound):
    def _draw_victims(self, candidates: Sequence[int]) -> list[int]:
        """Returns at most a minority of the controllers, often with the leader."""
        victims = self._random.sample(candidates, self._random.randint(1, self._get_minority_size()))
        leader = self._target.get_status()["leader"]
        if self._random.random() < 0.5 and leader in candidates and leader not in victims:
            victims[0] = leader
        self._target.log_message(f"victims {victims}, leader {leader}")
        return sorted(victims)

    @contextlib.contextmanager
    def _kill_machines(self, nodes: Sequence[int]) -> Iterator[None]:
        self._target.kill_machines(nodes)
        yield

    def _draw_fault(self, nodes: Sequence[int]) -> Fault:
        return self._kill_machines(nodes) if self._random.random() < 0.4 else self._draw_outage(nodes)

    @contextlib.contextmanager
    def _draw_job(self, excluded_nodes: Sequence[int] = ()) -> Iterator[None]:
        hosts = sorted(self._random.sample([node for node in self._target.nodes if node not in excluded_nodes], 2))
        if self._random.random() < 0.4:
            yield
            return
        self._target.log_message(f"start job {self._name} on {hosts}")
        with run_stencil(self._target.cluster, self._name, hosts):
            self._wait_for_move()
            yield

    def _wait_for_freeze(self, start: int, node: Optional[int] = None) -> None:
        """Records the freeze of the alarm at `start`. The checker then requires every acknowledged write in its cut."""
        try:
            cut = self._target.wait_for_status("frozen", ALARM_DEADLINE_SECONDS, node)["last_cut"]
        except TimeoutError as error:
            raise ViolationError("failed-alarm", f"{error}: {self._target.format_status()}") from error
        self._recording.add_event("freeze", start, result="completed", cut=cut)
        self._target.log_message(f"frozen at cut {cut}, {(time.monotonic_ns() - start) / SECOND:.1f} s after the alarm")

    def _raise_alarm(self, node: int, uses_ups: bool, delay: float) -> None:
        """The operator uses `node`, which must not be a victim: a partitioned node cannot know of the freeze."""
        time.sleep(delay)
        self._target.log_message(f"alarm, uses_ups={uses_ups}")
        start = time.monotonic_ns()
        if uses_ups:
            self._target.ups.begin_outage(ALARM_DEADLINE_SECONDS)
            self._wait_for_freeze(start, node)
            return
        report = self._recording.save_cut("freeze", ALARM_DEADLINE_SECONDS, is_alarm=True, node=node)
        self._target.log_message(f"freeze: {report}")
        if report["result"] == "unknown":  # The leader was lost.
            self._wait_for_freeze(start, node)
        elif report["result"] != "completed" or report["interrupted_jobs"]:
            raise ViolationError("failed-alarm", f"the status was PROTECTED, but the freeze reported {report}")

    def _survive_alarm(self, fault: Fault, victims: Sequence[int], alarm_delay: float = 0) -> None:
        """Injects `fault` about `alarm_delay` before an alarm. The outage then ends with or without a power cut."""
        uses_ups, has_power_cut = self._random.random() < 0.7, self._random.random() < 0.6
        fault_offset = self._random.uniform(0, self._random.choice((-0.3, -0.05, 0.1)))  # A freeze takes about 0.1 s.
        wiped_nodes = victims if self._random.random() < 0.5 else []
        survivor = min(set(self._target.nodes) - set(victims))
        self._target.wait_for_protection()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            alarm = executor.submit(self._raise_alarm, survivor, uses_ups, alarm_delay + max(0, -fault_offset))
            checkpoint_deadlines = [ALARM_DEADLINE_SECONDS] if self._random.random() < 0.3 else []
            checkpoints = executor.map(self._recording.save_cut, ["checkpoint"], checkpoint_deadlines)
            time.sleep(max(0, fault_offset))
            with fault:
                alarm.result()
                self._run_load()
                if has_power_cut:
                    self._target.kill_machines(self._target.cluster.list_started_nodes())
        for report in checkpoints:
            self._target.log_message(f"racing checkpoint: {report}")
        start = time.monotonic_ns()
        self._target.ups.end_outage()
        if has_power_cut:
            self._target.cycle_power(wiped_nodes)
        else:
            self._recording.add_event("thaw", start)  # With no restore event, the checker allows no loss.
        self._recover_victims(victims, is_thaw_automatic=uses_ups)

    def _recover_victims(self, victims: Sequence[int], is_thaw_automatic: bool) -> None:
        """Starts those of `victims` that are off. The others must join again by themselves."""
        if stopped_nodes := sorted(set(victims) - set(self._target.cluster.list_started_nodes())):
            self._restart_nodes(stopped_nodes)
        if is_thaw_automatic:
            self._target.wait_for_status("running")
        self._target.wait_for_state(may_restore=False)
        self._recording.kill_recorders(victims)
        self._target.start_recorders(victims)

    def run_alarm(self) -> None:
        """Machines with no unsaved write die, hang or lose their network."""
        victims = self._draw_victims(self._target.nodes)
        self._start_readers(victims)
        with self._draw_job(victims):
            self._survive_alarm(self._draw_fault(victims), victims)

    def run_staggered_alarm(self) -> None:
        """While a node with no unsaved write is being dropped, it returns, or a second one fails, or both."""
        writers = self._random.sample(self._target.nodes, 2)
        readers = [node for node in self._target.nodes if node not in writers]
        self._start_readers(readers)
        victims = self._draw_victims(readers)[:1]
        has_second_victim = self._get_minority_size() > 1 and self._random.random() < 0.7
        does_return = not has_second_victim or self._random.random() < 0.3
        alarm_delay = self._random.choice((0, self._random.uniform(0, LEASE_SECONDS)))

        @contextlib.contextmanager
        def inject_faults() -> Iterator[None]:
            with contextlib.ExitStack() as stack:
                stack.enter_context(self._draw_outage(victims[:1]) if does_return else self._draw_fault(victims[:1]))
                time.sleep(self._random.choice((self._random.uniform(0, LEASE_SECONDS), LEASE_SECONDS)))
                time.sleep(self._random.uniform(0, 2))
                if does_return:
                    stack.close()
                if has_second_victim:
                    stack.enter_context(self._draw_fault(victims[1:]))
                yield

        if has_second_victim:  # Often a controller, which may be the next leader.
            controllers = [node["id"] for node in self._target.get_status()["nodes"] if node["controller"]]
            candidates = [node for node in readers if node not in victims]
            victims += self._random.choices(candidates, [5 if node in controllers else 1 for node in candidates])
        with self._draw_job(readers):
            self._survive_alarm(inject_faults(), victims, alarm_delay)

    def run_reboot_alarm(self) -> None:
        """Machines with no unsaved write restart while they are being dropped."""
        victims = self._draw_victims(self._target.nodes)

        @contextlib.contextmanager
        def reboot_victims() -> Iterator[None]:
            self._target.kill_machines(victims)
            time.sleep(self._random.uniform(0, LEASE_SECONDS + 2))
            for node in victims:
                self._target.replace_disk(node, self._random.choice(("same", "same", "empty")))
                self._target.start_service(node)
            time.sleep(1)
            yield

        self._start_readers(victims)
        with self._draw_job(victims):
            self._survive_alarm(reboot_victims(), victims)

    def run_detach_alarm(self) -> None:
        """A writer is detached at the alarm, and then powered off."""
        node = self._draw_node_or_leader()

        @contextlib.contextmanager
        def detach_node() -> Iterator[None]:
            report = self._recording.detach_nodes([node], ALARM_DEADLINE_SECONDS)
            assert self._is_detached(report), f"the alarm ended the detach of node {node}"
            self._target.kill_machines([node])
            yield

        with self._draw_job():
            self._survive_alarm(detach_node(), [node])

    def run_broken_link_alarm(self) -> None:
        first_node, second_node = self._random.sample(self._target.nodes, 2)
        with self._draw_job():
            self._survive_alarm(self._target.break_link(first_node, second_node), [])

    def run_disk_alarm(self) -> None:
        """The disk of a writer fails, hangs or fills up, at the alarm or before it."""
        fault = self._target.break_disk(self._draw_node_or_leader(), self._random.choice(list(DISK_FAULT_LIBRARIES)))
        with self._draw_job():
            self._survive_alarm(fault, [], self._random.choice((0, self._random.uniform(0, DROP_DELAY_SECONDS))))

    def run_laptop_alarm(self) -> None:
        """A battery node that has written, and still reads, fails."""
        laptop = self._target.allocate_node()
        self._target.require_success(f"join {laptop}", self._recording.join_nodes([laptop], "--battery"))
        self._recording.start_recorders([laptop])
        self._recording.wait_for_progress([laptop])
        with self._draw_job():
            self._run_load()
            self._recording.kill_recorders([laptop])
            self._recording.start_recorders([laptop], is_read_only=True)
            time.sleep(PAGE_RETURN_SECONDS)
            self._survive_alarm(self._draw_fault([laptop]), [])
        self._recording.kill_recorders([laptop])
        report = self._recording.detach_nodes([laptop], ALARM_DEADLINE_SECONDS)
        assert self._is_detached(report), f"the battery node {laptop} is not detached"
        self._target.kill_machines([node for node in self._target.cluster.list_started_nodes() if node == laptop])

    def _attempt_alarm(self) -> None:
        """The freeze may fail. If it completes, the checker requires every acknowledged write in its cut."""
        report = self._recording.save_cut("freeze", DROP_DELAY_SECONDS, is_alarm=True)
        self._target.log_message(f"freeze: {report}")

    def run_writer_loss_alarm(self) -> None:
        """A writer is silent at the alarm. If it returns, a retry must complete the freeze."""
        victims, does_return = self._draw_victims(self._target.nodes), self._random.random() < 0.6
        with self._draw_outage(victims):
            start = time.monotonic_ns()
            self._target.ups.begin_outage(ALARM_DEADLINE_SECONDS)
            self._attempt_alarm()
            if not does_return:
                self._target.kill_machines(self._target.cluster.list_started_nodes())
        if does_return:
            self._wait_for_freeze(start)
        self._target.ups.end_outage()
        self._target.cycle_power()

    def _write_cold_pages(self) -> int:
        """Returns the only node that has written since the last cut, once its cold pages are written back."""
        writer = self._draw_node_or_leader()

        def get_dirty_bytes() -> int:
            nodes = self._target.cluster.get_status()["nodes"]
            return int(next(node["dirty_bytes"] for node in nodes if node["id"] == writer))

        self._start_readers(self._target.nodes)
        self._recording.start_recorders([writer])
        wait_until(lambda: get_dirty_bytes() >= 128 * 4096, "128 pages are dirty", RECOVERY_TIMEOUT_SECONDS)
        self._run_load()
        self._recording.kill_recorders([writer])
        self._target.log_message(f"node {writer} stops writing with dirty_bytes={get_dirty_bytes()}")
        wait_until(lambda: get_dirty_bytes() < MIN_COLD_BYTES, "cold pages are written", COLD_WRITEBACK_TIMEOUT_SECONDS)
        self._run_load()
        self._target.log_message(f"node {writer} has dirty_bytes={get_dirty_bytes()}")
        return writer

    def _restart_recorders(self) -> None:
        self._target.require_progress()  # Reads the cold pages before they are rewritten.
        self._recording.kill_recorders(self._target.nodes)
        self._target.start_recorders(self._target.nodes)

    def run_cold_writer_loss(self) -> None:
        """Only the dead writer knew the locations of its pages, so a drop or a rollback would lose writes."""
        writer = self._write_cold_pages()
        self._target.kill_machines([writer])
        time.sleep(self._draw_duration(is_long=True))
        self._attempt_alarm()
        self._target.cycle_power()

    def run_cold_holder_loss(self) -> None:
        """The cut must hold the cold pages, whose stripes have lost fragments."""
        writer = self._write_cold_pages()
        victims = self._draw_victims([node for node in self._target.nodes if node != writer])
        self._survive_alarm(self._kill_machines(victims), victims)
        self._restart_recorders()


ALARM_SCENARIOS: dict[str, Callable[[AlarmRound], None]] = {
    "alarm": AlarmRound.run_alarm,
    "alarm-staggered": AlarmRound.run_staggered_alarm,
    "alarm-reboot": AlarmRound.run_reboot_alarm,
    "alarm-detach": AlarmRound.run_detach_alarm,
    "alarm-broken-link": AlarmRound.run_broken_link_alarm,
    "alarm-disk": AlarmRound.run_disk_alarm,
    "alarm-laptop": AlarmRound.run_laptop_alarm,
    "alarm-writer-loss": AlarmRound.run_writer_loss_alarm,
    "cold-writer-loss": AlarmRound.run_cold_writer_loss,
    "cold-holder-loss": AlarmRound.run_cold_holder_loss,
}
