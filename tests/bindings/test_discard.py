"""floe_discard on real processes."""

import textwrap

import pytest

PREAMBLE = """
import json, subprocess, sys, threading
import numpy as np, pytest
import floe

PAGE = 512  # Elements.
client = floe.connect()

def run_floe(*words):
    return json.loads(subprocess.check_output(["floe", "--cluster", sys.argv[1], "--json", *words]))

def start_reader(node):
    "Returns a function that has a process of `node` count the nonzero elements, through its own mapping."
    source = "import floe, sys; a = floe.connect(sys.argv[1]).open_array('a')\\n"
    source += "for _ in sys.stdin: print((a != 0).sum())"
    reader = subprocess.Popen([sys.executable, "-uc", source, f"{sys.argv[1]}/node{node}/socket"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    return lambda: reader.stdin.write(b"\\n") and int(reader.stdout.readline())
"""


@pytest.fixture
def run_script(installation, cluster):
    def run(script):
        source = PREAMBLE + textwrap.dedent(script)
        installation.run(installation.python, "-c", source, cluster.directory, socket=cluster.get_socket(0))

    return run


def test_every_reader_sees_zeros(cluster, run_script):
    cluster.create(3)
    run_script("""
        a = client.open_array("a", 2000 * PAGE)
        for counters in ([], [start_reader(0)], [start_reader(1)]):
            a[:] = 1
            assert all(count_nonzero() == a.size for count_nonzero in counters)
            client.discard(a[PAGE:-PAGE])
            client.write(a[5 * PAGE:5 * PAGE + 1], 2)
            assert not client.read(a[6 * PAGE:9 * PAGE]).any()
            a[700 * PAGE] = 3
            assert all(count_nonzero() == 2 * PAGE + 2 for count_nonzero in counters)
            assert np.count_nonzero(floe.read_array("a", cut=client.checkpoint())) == 2 * PAGE + 2
            assert np.count_nonzero(a) == 2 * PAGE + 2
        for invalid in (a[1:PAGE + 1], a[:PAGE + 1], a[:2 * PAGE:2], np.ones(PAGE)):
            with pytest.raises(floe.InvalidArgumentError):
                client.discard(invalid)
        client.discard(a[:0])
        assert a[:PAGE].all()
    """)


def test_discarded_pages_are_not_flushed_and_stay_zero(cluster, run_script):
    cluster.create(3, checkpoint_interval="off", memory="16MiB")
    run_script("""
        a = client.open_array("a", 8192 * PAGE)
        a[:] = 1
        client.checkpoint()
        a[:100 * PAGE] = 2
        client.discard(a[PAGE:])
        assert run_floe("freeze")["flushed_bytes"] == 4096
    """)
    cluster.cut_power()
    cluster.power_on()
    run_script("""
        a = client.open_array("a")
        assert (a[:PAGE] == 2).all() and not a[PAGE:].any()
        client.discard(a)
        assert not a.any()
    """)


def test_another_thread_maps_the_pages_during_the_call(cluster, run_script):
    cluster.create(1)
    run_script("""
        a = client.open_array("a", 256 * PAGE)
        stop = threading.Event()
        def read_pages():
            while not stop.is_set():
                a.sum()
        threading.Thread(target=read_pages).start()
        try:
            for _ in range(200):
                a[:] = 1
                client.discard(a)
                assert not a.any()
        finally:
            stop.set()
    """)
