"""Keeps a job of any program from ending before a test has injected its faults, however fast the machine is."""

import subprocess
from pathlib import Path

from harness.processes import Argument

INCLUDE_DIRECTORY = Path(__file__).parents[2] / "include"
SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <floe/floe.h>
#include <unistd.h>

static floe_step_function program_step;

static floe_step_result run_gated_step(const floe_task* task, void* user_data) {
  while (task->step_index >= GATE_STEP_INDEX && access(GATE_PATH, F_OK) == 0) {
    usleep(10000);
    if (floe_should_yield(task)) break;
  }
  return program_step(task, user_data);
}

floe_status floe_run_task(floe_client* client, floe_step_function step, void* user_data) {
  program_step = step;
  return ((typeof(&floe_run_task))dlsym(RTLD_NEXT, "floe_run_task"))(client, run_gated_step, user_data);
}
"""


class StepGate:
    """Until `open`, a step from `step_index` on starts only when a cut or a move waits for its end.

    Such a job still stops at step boundaries, and advances by a few steps for each cut or move. Its command must
    follow `command_prefix`, and must link libfloe dynamically.
    """

    def __init__(self, directory: Path, step_index: int) -> None:
        self._path = directory / "step_gate"
        self._path.touch()
        library = directory / "step_gate.so"
        definitions = [f"-DGATE_STEP_INDEX={step_index}", f'-DGATE_PATH="{self._path}"']
        command = ["cc", "-shared", "-fPIC", f"-I{INCLUDE_DIRECTORY}", *definitions, "-xc", "-", "-o", str(library)]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        self.command_prefix: list[Argument] = ["env", f"LD_PRELOAD={library}"]

    def open(self) -> None:
        self._path.unlink()
