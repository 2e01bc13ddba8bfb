"""The scenarios of a campaign. Each injects one kind of fault into a healthy cluster and then removes the fault."""

import concurrent.futures
import contextlib
import random
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from campaign.job import check_job_result, start_job
from campaign.target import Target
from harness.cluster import Json
from harness.processes import Argument
from harness.step_gate import StepGate

DEADLINE_SECONDS = 30.0
JOB_STEP_COUNT = 200


class Round:
    """One scenario. All its choices come from `generator`, so a seed repeats the faults, though not their timing."""

    def __init__(self, target: Target, generator: random.Random, name: str) -> None:
        self._target, self._recording, self._random, self._name = target, target.recording, generator, name

    def _draw_nodes(self) -> list[int]:
        return sorted(self._random.sample(self._target.nodes, self._random.choice((1, 1, 2))))

    def _get_minority_size(self) -> int:
        """Returns how many controllers may be lost. A cluster below five nodes has three."""
        return 2 if len(self._target.nodes) >= 5 else 1

    def _draw_minority(self) -> list[int]:
        return self._draw_nodes()[: self._get_minority_size()]

    def _draw_duration(self, is_long: bool) -> float:
        return self._target.node_timeout * (self._random.uniform(1.3, 2) if is_long else self._random.uniform(0.1, 0.5))

    def _run_load(self) -> None:
        time.sleep(self._random.uniform(0.05, 0.5))

    @contextlib.contextmanager
    def _run_job(
        self, probability: float, step_count: int = JOB_STEP_COUNT, command_prefix: Sequence[Argument] = ()
    ) -> Iterator[None]:
        """With `probability`, runs a job that must give the right result after the body."""
        has_job = self._random.random() < probability
        if has_job:
            self._target.log_message(f"start job {self._name}")
            start_job(self._target.cluster, self._name, step_count, command_prefix)
            self._target.save_checkpoint()  # A restore to an earlier cut would remove the job.
        yield
        if has_job:
            check_job_result(self._target.cluster, self._name, step_count)

    @contextlib.contextmanager
    def _race_freeze(self, probability: float) -> Iterator[None]:
        """With `probability`, starts a freeze at about the time of the body's fault. It may have any result."""
        has_freeze, deadline = self._random.random() < probability, self._random.choice((0.05, 0.5, 2))
        freeze_delay, fault_delay = self._random.uniform(0, 0.1), self._random.uniform(0, 0.15)

        def run_freeze() -> None:
            time.sleep(freeze_delay)
            self._target.log_message(f"racing freeze: {self._recording.save_cut('freeze', deadline)}")

        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(run_freeze if has_freeze else lambda: None)
            time.sleep(fault_delay)
            yield
            future.result()

    def _copy_old_disks(self, nodes: Sequence[int], disks: Sequence[str]) -> None:
        for node, disk in zip(nodes, disks):
            if disk == "old":
                self._target.copy_disk(node)
                self._run_load()
                self._target.save_checkpoint()

    def run_freeze(self) -> None:
        with self._run_job(0.3):
            cut = self._target.save_checkpoint()["cut"]
            self._target.log_message(f"export: {self._recording.export_region(cut)}")  # The cut may have expired.
            with self._race_freeze(0.5):
                pass
            cut = self._target.require_success("freeze", self._recording.save_cut("freeze", DEADLINE_SECONDS))["cut"]
            self._run_load()
            self._target.log_message(f"export: {self._recording.export_region(cut)}")
            assert self._recording.scan_registers(self._target.nodes[-1]), "a frozen space must serve reads"
            self._target.require_success("thaw", self._recording.thaw_space())

    def run_restore(self) -> None:
        with self._run_job(0.3):
            for _ in range(self._random.randint(1, 3)):
                with self._race_freeze(0.5):
                    self._run_load()
                self._target.require_success("restore", self._recording.restore_cut())
                self._target.wait_for_state(may_restore=False)

    def run_detach(self) -> None:
        nodes, is_frozen = self._draw_nodes(), self._random.random() < 0.2
        new_nodes = [node if self._random.random() < 0.5 else self._target.allocate_node() for node in nodes]
        with self._run_job(0.3):
            generation = self._target.get_status()["generation"]
            with self._race_freeze(1 if is_frozen else 0):
                report = self._recording.detach_nodes(nodes, DEADLINE_SECONDS)
            self._target.log_message(f"detach: {report}")
            assert [node["result"] for node in report["nodes"]] == ["detached"] * len(nodes), f"detach: {report}"
            self._run_load()
            self._target.kill_machines(nodes)
            self._target.cluster.wipe_disks(*nodes)
            self._target.nodes = [node for node in self._target.nodes if node not in nodes]
            self._target.wait_for_state(may_restore=False)
            self._target.require_progress()
            verification = self._target.cluster.run_json("verify")
            assert verification["damaged_fragment_count"] == 0, f"a cut needs a detached node: {verification}"
            assert self._target.get_status()["generation"] == generation, "a detach caused a rollback"
            self._target.require_success(f"join {new_nodes}", self._recording.join_nodes(new_nodes))
            self._target.nodes = sorted(self._target.nodes + new_nodes)
            self._target.start_recorders(new_nodes)

    def run_power_cut(self, disk_choices: Sequence[str]) -> None:
        nodes = self._draw_nodes()
        disks = [self._random.choice(disk_choices) for _ in nodes]
        self._copy_old_disks(nodes, disks)
        with self._run_job(0.3):
            with self._race_freeze(0.7):
                self._target.kill_machines(self._target.cluster.list_started_nodes())
            for node, disk in zip(nodes, disks):
                self._target.replace_disk(node, disk)
            self._target.require_success("power on", self._recording.restore_cut(is_power_on=True))
            self._target.start_recorders(self._target.nodes)

    def run_outage(self, is_partition: bool, is_long: bool) -> None:
        """The nodes return with their memory, so the operator must not need to restore."""
        nodes, duration = self._draw_nodes(), self._draw_duration(is_long)
        if is_partition:
            outage = self._target.partition_nodes(nodes, self._random.choice(("both", "both", "inbound", "outbound")))
        else:
            outage = self._target.pause_nodes(nodes, includes_clients=self._random.random() < 0.6)
        with self._run_job(0.3):
            generation = self._target.get_status()["generation"]
            with self._race_freeze(0.4), outage:
                time.sleep(duration)
            self._target.wait_for_state(may_restore=False)
            assert is_long or self._target.get_status()["generation"] == generation, "a short outage caused a rollback"

    def run_fencing(self) -> None:
        """The operator restores without a silent node, whose clients then wake with the old generation's mappings."""
        nodes = self._draw_minority()  # A majority that is still running would go on granting its own leases.
        outage = self._random.choice(
            (self._target.pause_nodes(nodes, includes_clients=True), self._target.partition_nodes(nodes, "both"))
        )
        with outage:
            time.sleep(self._draw_duration(self._random.random() < 0.5))
            self._restore_without(nodes)
        self._run_load()
        self._restart_nodes(nodes)  # They may have joined again and own pages, so a kill would rightly degrade.

    def _restore_without(self, nodes: Sequence[int]) -> None:
        self._target.require_success(f"restore without {nodes}", self._recording.restore_cut(without=nodes))
        self._recording.wait_for_progress(set(self._target.nodes) - set(nodes))

    def _restart_nodes(self, nodes: Sequence[int]) -> None:
        self._target.require_success(f"restart {nodes}", self._recording.join_nodes(nodes))
        self._recording.kill_recorders(nodes)
        self._target.start_recorders(nodes)

    def run_kill(self, disk_choices: Sequence[str], is_process_only: bool = False) -> None:
        nodes, duration = self._draw_nodes(), self._draw_duration(self._random.random() < 0.5)
        disks, restores_first = [self._random.choice(disk_choices) for _ in nodes], self._random.random() < 0.5
        self._copy_old_disks(nodes, disks)
        with self._run_job(0.3):
            with self._race_freeze(0.4):
                if is_process_only:
                    for node in nodes:
                        self._target.kill_node_process(node)
                else:
                    self._target.kill_machines(nodes)
                time.sleep(duration)
            for node, disk in zip(nodes, disks):
                self._target.replace_disk(node, disk)
            if restores_first:
                self._restore_without(nodes)
            self._recover_nodes(nodes, may_restore=not restores_first)

    def _recover_nodes(self, nodes: Sequence[int], may_restore: bool, restore_delay: float = 0) -> None:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            restart = executor.submit(self._restart_nodes, nodes)  # It may wait for the restore.
            time.sleep(restore_delay)
            self._target.wait_for_state(may_restore)
            restart.result()

    def _interrupt_command(self, run_command: Callable[[], Json], nodes: Sequence[int]) -> Json:
        """Kills `nodes` shortly after the command starts, then recovers them. The command may have any result.

        It must return while they are down.
        """
        with concurrent.futures.ThreadPoolExecutor() as executor:
            command = executor.submit(run_command)
            time.sleep(self._random.uniform(0.02, 0.3))
            self._target.kill_machines(nodes)
            concurrent.futures.wait([command])
            self._recover_nodes(nodes, may_restore=True)
        self._target.log_message(f"interrupted command: {command.result()}")
        return command.result()

    def run_interrupted_restore(self) -> None:
        self._interrupt_command(self._recording.restore_cut, self._draw_nodes())

    def run_interrupted_detach(self) -> None:
        leaving, killed_node = self._random.sample(self._target.nodes, 2)
        self._target.nodes.remove(leaving)
        report = self._interrupt_command(lambda: self._recording.detach_nodes([leaving], 3), [killed_node])
        if any(node["result"] == "detached" for node in report.get("nodes", [])):
            self._target.kill_machines([leaving])
            self._target.cluster.wipe_disks(leaving)
            self._target.require_progress()
        self._target.nodes = sorted([*self._target.nodes, leaving])
        self._restart_nodes([leaving])

    def run_rollback(self) -> None:
        """Only a job writes, so it must finish without the killed nodes and without the operator."""
        nodes = self._draw_minority()
        self._target.stop_writes()
        # A job that became done after the last cut would bar the automatic rollback.
        gate = StepGate(Path(tempfile.mkdtemp(dir=self._target.cluster.directory)), JOB_STEP_COUNT - 50)
        with self._run_job(1, command_prefix=gate.command_prefix):
            self._run_load()
            self._target.kill_machines(nodes)
            gate.open()
        self._recording.set_read_only(False)
        self._restart_nodes(nodes)

    def run_reader_loss(self) -> None:
        """A node with only read copies is suspended with its clients, dropped, and resumed after new writes."""
        node = self._target.allocate_node()
        self._target.require_success(f"join {node}", self._recording.join_nodes([node], "--battery"))
        self._recording.start_recorders([node], is_read_only=True)
        self._recording.wait_for_progress([node])
        self._run_load()
        generation = self._target.get_status()["generation"]
        with self._target.pause_nodes([node], includes_clients=True):
            time.sleep(self._draw_duration(is_long=True))
            self._target.require_progress()
            self._run_load()
        self._run_load()
        assert self._target.get_status()["generation"] == generation, "the loss of a reader caused a rollback"
        self._target.kill_machines([node])


BASIC_SCENARIOS: dict[str, Callable[[Round], None]] = {
    "freeze": Round.run_freeze,
    "restore": Round.run_restore,
    "detach": Round.run_detach,
    "power-cut": lambda current: current.run_power_cut(["same"]),
    "power-cut-disk-loss": lambda current: current.run_power_cut(["empty", "empty", "old"]),
    "short-pause": lambda current: current.run_outage(is_partition=False, is_long=False),
    "long-pause": lambda current: current.run_outage(is_partition=False, is_long=True),
    "short-partition": lambda current: current.run_outage(is_partition=True, is_long=False),
    "long-partition": lambda current: current.run_outage(is_partition=True, is_long=True),
    "fencing": Round.run_fencing,
    "kill": lambda current: current.run_kill(["same"]),
    "kill-process": lambda current: current.run_kill(["same"], is_process_only=True),
    "kill-disk-loss": lambda current: current.run_kill(["empty", "old"]),
    "interrupted-restore": Round.run_interrupted_restore,
    "interrupted-detach": Round.run_interrupted_detach,
    "rollback": Round.run_rollback,
    "reader-loss": Round.run_reader_loss,
}
