"""A client that dies, hangs or is stopped harms neither its node nor the other clients, and reads no stale page."""

import os
import select
import signal
import time
from pathlib import Path

import pytest

from harness.file_server import run_file_server
from harness.installation import PYTHON_PREAMBLE
from harness.processes import is_stopped, wait_until

WAITING_CALL_SCRIPT = """
input("ready\\n")
thread = threading.Thread(target=lambda: {})
thread.start()
thread.join(1)
print(thread.is_alive())
"""


@pytest.fixture(scope="module")
def faulty_client(installation):
    return installation.compile_program(Path(__file__).parent / "client_calls" / "faulty_client.c", "-D_GNU_SOURCE")


@pytest.fixture
def start_script(installation, cluster):
    """Starts a Python client of `node` that has opened the array `word`."""

    def start(node, script):
        source = PYTHON_PREAMBLE + "client = floe.connect()\nword = client.open_array('word', 1, 'i8')\n" + script
        library = f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so"
        return cluster.start_client(node, "env", library, installation.python, "-uc", source)

    return start


@pytest.fixture
def exchange_word(start_script):
    """Stores `value` on `node`, and returns the previous value."""
    return lambda node, value: int(start_script(node, f"print(word[0]); word[0] = {value}").communicate(timeout=120)[0])


def stop_node(cluster, node):
    cluster.pause_nodes(node)
    wait_until(lambda: is_stopped(cluster.get_process_group(node)), f"node {node} stops")


def kill_in_waiting_call(process, block_call):
    """`process` runs WAITING_CALL_SCRIPT."""
    assert process.stdout.readline() == "ready\n"
    block_call()
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "True\n"
    process.kill()
    process.wait()


@pytest.mark.parametrize("cause", ["freeze", "paused node"])
def test_waiting_write_dies_with_its_client(cluster, start_script, exchange_word, cause):
    cluster.create(3, node_timeout="120s")
    writer = start_script(2, "word[0] = 1" + WAITING_CALL_SCRIPT.format("client.write(word, 2)"))
    if cause == "freeze":
        kill_in_waiting_call(writer, lambda: cluster.run("freeze"))
        cluster.run("thaw")
    else:
        kill_in_waiting_call(writer, lambda: stop_node(cluster, 2))
        cluster.resume_nodes(2)
    assert exchange_word(2, 3) == 1


def test_delayed_discard_dies_with_its_client(cluster, start_script):
    cluster.create(4, node_timeout="120s")
    opening = "chunks = client.open_array('chunks', (60, 2 << 20), 'u1')\n"
    owner = start_script(1, opening + "for value in (1, 2):\n    chunks[:, 0] = value\n    input('stored\\n')")
    assert owner.stdout.readline() == "stored\n"
    discarder = start_script(2, opening + WAITING_CALL_SCRIPT.format("client.discard(chunks)"))
    kill_in_waiting_call(discarder, lambda: stop_node(cluster, 3))  # The home of some chunks.
    print(file=owner.stdin, flush=True)
    assert select.select([owner.stdout], [], [], 30)[0]
    cluster.resume_nodes(3)
    assert start_script(2, opening + "print(chunks[:, 0].min())").communicate(timeout=60)[0] == "2\n"


@pytest.fixture
def hung_client(cluster, faulty_client, exchange_word, tmp_path):
    """Yields a client of node 2 that hangs in munmap, and its stopped file server, whose exit releases it."""
    cluster.create(3)
    exchange_word(0, 1)
    with run_file_server(tmp_path) as server:
        (tmp_path / "backing" / "output").write_bytes(bytes(4096))
        command = ["env", f"OUTPUT_PATH={server.mount_point}/output", faulty_client, "unmap_output_file"]
        client = cluster.start_client(2, *server.command_prefix, *command)
        assert client.stdout.readline() == "2\n"
        os.kill(server.process_id, signal.SIGSTOP)
        wait_until(lambda: set(list_thread_states(server.process_id)) == {"T"}, "the file server stops")
        print(file=client.stdin, flush=True)
        wait_until(lambda: list_thread_states(client.pid).count("D") >= 2, "both threads hang")
        yield client, server


def test_client_that_hangs_in_munmap_blocks_no_shutdown(cluster, hung_client, exchange_word):
    start_time = time.monotonic()
    cluster.run("down")
    assert time.monotonic() - start_time < 50  # `floe down` waits 60 s for a process that cannot exit.
    cluster.power_on()
    assert exchange_word(2, 0) == 2


def test_client_that_hangs_in_munmap_blocks_no_freeze(cluster, hung_client, exchange_word, tmp_path):
    client, server = hung_client
    cut = cluster.run_json("freeze", "--deadline=30s")["cut"]
    cluster.run("export", "word", tmp_path / "word", "--cut", cut)
    assert (tmp_path / "word").read_bytes()[0] == 2
    cluster.run("thaw")
    assert exchange_word(0, 5) == 2
    os.kill(server.process_id, signal.SIGCONT)
    assert client.communicate(timeout=60)[0] == "6\n"
    assert exchange_word(1, 0) == 6


def list_thread_states(process_id):
    return [path.read_text().rpartition(") ")[2][0] for path in Path(f"/proc/{process_id}/task").glob("*/stat")]


@pytest.mark.parametrize("prefix", [(), ("unshare", "--map-current-user", "--time", "--boottime=-20")],
                         ids=["plain", "time namespace"])
def test_signal_handler_reads_no_stale_page_after_a_stop(cluster, faulty_client, exchange_word, prefix):
    cluster.create(4, node_timeout="3s")
    exchange_word(1, 1)
    readers = [cluster.start_client(3, *prefix, faulty_client, "load_at_each_signal") for _ in range(12)]
    assert {reader.stdout.readline() for reader in readers} == {"1\n"}
    for reader in readers:
        reader.send_signal(signal.SIGSTOP)
    cluster.pause_nodes(3)
    exchange_word(1, 2)  # Completes once node 3 is dropped.
    for reader in readers:
        reader.send_signal(signal.SIGUSR1)
        reader.send_signal(signal.SIGCONT)
    outputs = select.select([reader.stdout for reader in readers], [], [], 1)[0]
    assert "1\n" not in [output.readline() for output in outputs]


def test_calls_work_after_a_thread_is_cancelled_in_one(cluster, faulty_client, exchange_word):
    cluster.create(1)
    exchange_word(0, 1)
    cluster.run("freeze")
    assert cluster.start_client(0, faulty_client, "cancel_waiting_writer").wait(timeout=30) == 0
