"""The matching rules of floe_exchange, from Python. Tasks 0 and 1 share a node with 6 tasks, and not with 3."""

import itertools
import re
import textwrap

import pytest

TEMPLATE = """
import floe, numpy as np
client = floe.connect()
{setup}
def run_step(task):
    next, previous = (task.index + 1) % task.count, (task.index - 1) % task.count
    word = np.zeros(1)
{step}
    return floe.Step.DONE if task.step_index == 1 else floe.Step.NEXT
client.run_task(run_step)
"""
# Returns whether the task has the sockets of a ring of 3 nodes: 2 for halos, and at least 1 for collectives.
SHRINK_SOCKET_BUFFERS = """
import contextlib, socket
def shrink_socket_buffers():
    count = 0
    for descriptor in range(3, 256):
        with contextlib.suppress(OSError):
            wrapper = socket.socket(fileno=descriptor)
            if wrapper.proto == socket.IPPROTO_TCP:
                wrapper.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
                count += 1
            wrapper.detach()
    return count >= 3
"""
JOB_NUMBERS = itertools.count()


@pytest.fixture(params=[3, 6], ids=["remote", "local"])
def run_job(request, installation, shared_cluster):
    def run(step, setup="", exit_code=0):
        source = TEMPLATE.format(setup=setup, step=textwrap.indent(textwrap.dedent(step), "    "))
        options = [f"--name=exchange{next(JOB_NUMBERS)}", f"--tasks={request.param}"]
        command = ["--", installation.python, "-c", source]
        return installation.run_job(shared_cluster.directory, *options, *command, exit_code=exit_code)

    return run


def test_views_overlaps_and_one_way_calls(run_job):
    run_job("""
        make_field = lambda index: np.arange(210.0).reshape(5, 6, 7) + 1000 * index
        field, source = make_field(task.index), make_field(previous)
        for key in [np.s_[1], np.s_[:, :, 2], np.s_[::-2, 1:5, 3:], np.s_[:, 2:2], np.s_[::2, ::2, ::3]]:
            ghosts = np.zeros((5, 6, 7), order="F")
            task.exchange({next: field[key]}, [(previous, ghosts[key])])
            assert (ghosts[key] == source[key]).all() and ghosts.sum() == source[key].sum()
        large = np.arange(300000) + task.index
        task.exchange(floe.Exchange([(next, large)], [(previous, large[::-1])]))
        assert (large[::-1] == np.arange(300000) + previous).all()
        task.exchange([(task.index, field[:-1])], [(task.index, field[1:])])
        assert (field[1:] == make_field(task.index)[:-1]).all()
        task.exchange(sends=[(next, word + task.index)])
        task.barrier()
        task.exchange(receives=[(previous, word)])
        assert word[0] == previous
    """)


def test_large_sends_are_copied_only_if_a_receive_may_overlap_them(run_job):
    run_job("""
        rows = np.arange(4 * 2**21).reshape(4, -1) + task.index
        expected = rows - task.index
        task.exchange([(next, word), (previous, word)], [(previous, word), (next, word)])
        resident_size = get_resident_size()
        task.exchange([(next, rows[0]), (previous, rows[2])], [(previous, rows[1]), (next, rows[3])])
        assert get_resident_size() - resident_size < rows[0].nbytes / 2
        assert (rows[1] == expected[0] + previous).all() and (rows[3] == expected[2] + next).all()
        # Each receive begins at the last words that are sent to the other peer.
        task.exchange([(next, rows[0]), (previous, rows[2])], [(previous, rows[2, ::-1]), (next, rows[0, ::-1])])
        assert (rows[2, ::-1] == expected[0] + previous).all() and (rows[0, ::-1] == expected[2] + next).all()
    """, setup="get_resident_size = lambda: int(open('/proc/self/statm').read().split()[1]) * 4096")


def test_invalid_transfers_are_refused_with_no_effect(run_job):
    result = run_job("""
        other = (task.index + 2) % task.count if task.count > 3 else task.count
        for receives in [[(task.count, word)], [(other, word)], [(-1, word)], [(next, np.broadcast_to(word, 3))]]:
            try:
                task.exchange([(next, word)], receives)
            except floe.InvalidArgumentError:
                print("refused")
        task.exchange([(next, word)], [(previous, word)])
    """, setup="index, count = client.get_task_identity(); client.set_neighbors([(index + 1) % count])")
    assert result.stdout.count("refused") in (2 * 4 * 3, 2 * 4 * 6)


def test_calls_refuse_an_output_in_a_read_only_region(run_job, run_script, request):
    prefix = request.node.callspec.id
    run_script(f"""
        client = floe.connect()
        for name in ["first", "constants", "last"]:
            client.open_array("{prefix}-" + name, 512)[:] = 1
    """)
    setup = f"""
import ctypes
from floe._library import library
first, last = client.open_array("{prefix}-first"), client.open_array("{prefix}-last")
address = client.open_array("{prefix}-constants", read_only=True).ctypes.data
constants = np.ctypeslib.as_array((ctypes.c_double * 512).from_address(address))
assert first.ctypes.data < address < last.ctypes.data
def make_pair(start, end):
    return np.lib.stride_tricks.as_strided(start, [2], [end.ctypes.data - start.ctypes.data])
"""
    run_job("""
        for view in [constants[:2], make_pair(first, constants), make_pair(last, constants)]:
            try:
                task.exchange([(next, constants[:2])], [(previous, view)])
                return floe.Step.FAILED
            except floe.InvalidArgumentError as error:
                assert "read-only" in str(error)
        task.exchange([(next, constants[:2])], [(previous, make_pair(first, last))])

        handle, index = client._mapping.handle, ctypes.byref(ctypes.c_uint32())
        name, snapshot = b"PREFIX-constants", ctypes.c_void_p()
        assert library.floe_open_snapshot(None, name, floe.NOW, ctypes.byref(snapshot)) == 0
        for function, *arguments in [
            (library.floe_allreduce, task._get_address(), address, 1, 0),
            (library.floe_read_snapshot, snapshot, 0, address, 8),
            (library.floe_open_snapshot, None, name, floe.NOW, address),
            (library.floe_open_read_only_region, handle, name, None, address),
            (library.floe_get_task_identity, handle, address, index),
            (library.floe_get_task_identity, handle, index, address),
            (library.floe_checkpoint, handle, address),
            (library.floe_pin_cut, None, address),
        ]:
            assert function(*arguments) == 1 and b"read-only" in library.floe_get_last_error(), function.__name__
        library.floe_close_snapshot(snapshot)
        assert task.allreduce(1) == task.count
    """.replace("PREFIX", prefix), setup)


def test_different_counts_fail_the_job(run_job):
    step = """
        if task.index < 2:
            task.exchange(*[[(1, np.zeros(3))], []] if task.index == 0 else [[], [(0, np.zeros(2))]])
    """
    errors = run_job(step, exit_code=1).stderr
    assert (
        "sent 24 bytes to task 1 in floe_exchange, but task 1 expected 16 bytes" in errors
        or "expected 16 bytes from task 0 in floe_exchange, but task 0 sent 24 bytes" in errors
    )


@pytest.mark.parametrize("call, peer_action, reason", [
    ("receives=[(1, word)]", "pass", "ended its step"),
    ("sends=[(1, word)]", "pass", "ended its step"),
    ("sends=[(1, np.zeros(10**6))]", "return floe.Step.DONE", "ended its step"),
    ("receives=[(1, word)]", "task.barrier()", "called a collective"),
])
def test_peer_that_omits_its_call_fails_the_job(run_job, call, peer_action, reason):
    step = f"""
        if task.index == 0:
            task.exchange({call})
        else:
            {peer_action}
    """
    assert f"called floe_exchange with task 1, which {reason} instead" in run_job(step, exit_code=1).stderr


@pytest.mark.parametrize("call", ["receives=[(next, word)]", "sends=[(next, np.zeros(60000))]", "sends=[(next, word)]"])
@pytest.mark.parametrize("cycle_length", ["3", "task.count"])
def test_cycle_of_waiting_tasks_fails_the_job(run_job, call, cycle_length):
    step = f"""
        if task.index < {cycle_length}:
            next = (task.index + 1) % {cycle_length}
            task.exchange({call})
    """
    match = re.search(r"task (\d).* called floe_exchange with (.*) in a cycle", run_job(step, exit_code=1).stderr)
    first, *others = map(int, re.findall(r"\d", match[1] + match[2]))
    length = 6 if "and so on" in match[2] else 3
    assert others == [(first + distance) % length for distance in range(1, min(length, 5) + 1)]


def test_long_chain_of_waiting_tasks_is_no_cycle(run_job):
    run_job("""
        task.exchange(sends=[(next, np.zeros(40000))])
        task.exchange(receives=[(previous, np.zeros(40000))])
        if task.index == 0:
            time.sleep(1.5)
        else:
            task.exchange(receives=[(previous, word)])
        task.exchange(sends=[(next, word)])
        if task.index == 0:
            task.exchange(receives=[(previous, word)])
    """, setup="import time")


def test_full_socket_does_not_hold_up_a_call(run_job):
    run_job("""
        while task.allreduce(float(not shrink_socket_buffers() and task.count == 3)) > 0:
            task.exchange([(next, word), (previous, word)], [(previous, word), (next, word)])
        for _ in range(100):  # The nodes stop forwarding.
            task.exchange([(next, word), (previous, word)], [(previous, word), (next, word)])
        ghosts = np.zeros(45000)
        task.exchange(sends=[(next, ghosts + task.index)])
        task.exchange(receives=[(previous, ghosts)])
        assert (ghosts == previous).all()
    """, setup=SHRINK_SOCKET_BUFFERS)
