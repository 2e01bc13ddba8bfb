"""What the Python package does between two steps, counted in events."""

import os

import pytest

SOURCE = """
import os, sys, floe
listed_paths = []
sys.addaudithook(lambda event, arguments: event == "os.listdir" and listed_paths.append(arguments[0]))
files = [open("costs-first", "w")]
pipe = os.pipe()
def run_step(task):
    if task.step_index == 10:  # The number of descriptors stays the same.
        files.append(open("costs-second", "w"))
        os.close(pipe[0])
    elif task.step_index == 20:
        os.close(pipe[1])
        files.append(open("costs-third", "w"))
    elif task.step_index == 30:
        listed_paths.clear()
    for index, file in enumerate(files):
        assert os.path.getsize(file.name) == len("record") * (task.step_index - 10 * index)
        file.write("record")
    if task.step_index < 100:
        return floe.Step.NEXT
    print(len(listed_paths))
    return floe.Step.DONE
floe.connect().run_task(run_step)
"""


def test_steps_flush_new_files_and_do_not_list_unchanged_descriptors(installation, shared_cluster):
    command = [installation.python, "-c", SOURCE]
    result = installation.run_job(shared_cluster.directory, "--name=costs", "--tasks=1", "--", *command)
    if os.stat("/proc/self/fd").st_size == 0:
        pytest.skip("Linux before 6.2 does not count descriptors")
    assert int(result.stdout) == 0
