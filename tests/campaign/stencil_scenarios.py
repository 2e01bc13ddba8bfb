"""The scenario that injects faults into a job with neighbours, while its tasks move to balance the load."""

import contextlib
import time

from campaign.control_scenarios import ControlRound
from campaign.scenarios import DEADLINE_SECONDS
from campaign.stencil import run_stencil
from harness import wait_until

HOST_COUNT = 3
MOVE_TIMEOUT_SECONDS = 8.0


class StencilRound(ControlRound):
    def _count_moves(self) -> int:
        logs = self._target.cluster.directory.glob("node*/log")
        return sum(path.read_text(errors="replace").count(f"job {self._name}: moving tasks") for path in logs)

    def _wait_for_move(self) -> None:
        """Returns at about the start of a move, so that the next fault hits it. No move is promised."""
        move_count = self._count_moves()
        with contextlib.suppress(TimeoutError):
            timeout = MOVE_TIMEOUT_SECONDS if self._target.has_dedicated_cores else 0.5
            wait_until(lambda: self._count_moves() > move_count, "tasks move", timeout)
        time.sleep(self._random.uniform(0, 0.1))

    def _draw_host(self) -> int:
        hosts: list[int] = [node["id"] for node in self._target.get_status()["nodes"] if node["task_count"]]
        return self._random.choice(hosts or self._target.nodes)

    def _restore_checkpoint(self, host: int) -> None:
        self._target.save_checkpoint()
        self._run_load()
        self._target.require_success("restore", self._recording.restore_cut())

    def _freeze_and_wipe_disk(self, host: int) -> None:
        self._target.require_success("freeze", self._recording.save_cut("freeze", DEADLINE_SECONDS))
        self._target.cycle_power(wiped_nodes=[host])

    def _detach_host(self, host: int) -> None:
        assert self._is_detached(self._recording.detach_nodes([host], DEADLINE_SECONDS)), f"node {host} is not detached"
        self._replace_detached_node(host)

    def _kill_host(self, host: int) -> None:
        self._target.kill_machines([host])
        self._recover_nodes([host], may_restore=not self._recording.is_read_only())

    def _silence_host(self, host: int) -> None:
        with self._draw_outage([host]):
            time.sleep(self._draw_duration(is_long=self._random.random() < 0.5))

    def _pause_job(self, host: int) -> None:
        self._target.log_message("pause and resume the job")
        self._target.cluster.run("pause", self._name, timeout=DEADLINE_SECONDS)
        self._target.cluster.run("resume", self._name, timeout=DEADLINE_SECONDS)

    def run_stencil_faults(self) -> None:
        faults = [self._restore_checkpoint, self._freeze_and_wipe_disk, self._detach_host]
        faults += [self._kill_host, self._silence_host, self._pause_job]
        hosts = sorted(self._random.sample(self._target.nodes, HOST_COUNT))
        with self._stop_writes(0.5), run_stencil(self._target.cluster, self._name, hosts):
            self._target.save_checkpoint()  # A restore to an earlier cut would remove the job.
            for inject_fault in self._random.sample(faults, 3):
                host = self._draw_host()
                self._wait_for_move()
                inject_fault(host)
                self._target.wait_for_state(may_restore=False)
                self._target.require_progress()
                self._target.wait_for_redundancy()
        self._target.log_message(f"the result is exact after {self._count_moves()} moves for balance")
