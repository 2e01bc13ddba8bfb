"""Appends the index of each step to the file sys.argv[1], with no flush. It opens the file again in step 2."""

import sys
import time

import floe

history = open(sys.argv[1], "a")


def run_step(task: floe.Task) -> floe.Step:
    global history
    if task.step_index == 2:
        history.close()
        history = open(sys.argv[1], "a")
    print(task.step_index, file=history)
    time.sleep(0.01)
    return floe.Step.NEXT


floe.connect().run_task(run_step)
