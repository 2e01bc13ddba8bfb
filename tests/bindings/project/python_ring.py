"""See start_ring in test_compiled_languages.py."""

import sys

import floe


def discard_dead_page(task: floe.Task) -> None:
    if task.step_index > 0:
        client.discard(dead[len(sys.argv) - 1:])


def run_step(task: floe.Task) -> floe.Step:
    if dead[0] != task.step_index:
        return floe.Step.DONE
    live[index, 0] = dead[0] = task.step_index + 1
    task.neighbor_barrier()
    assert live[next_index, 0] == dead[0]
    return floe.Step.NEXT


client = floe.connect()
index, count = client.get_task_identity()
next_index = (index + 1) % count
live = client.open_array("live", (count, 512))
dead = client.open_array("dead", (count, 512))[index]
client.set_neighbors([next_index])
client.set_cut_callback(discard_dead_page)
client.run_task(run_step)
