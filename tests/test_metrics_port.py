"""Anyone may connect to the metrics port, so its connections and requests are bounded."""

import contextlib
import http.client
import select
import socket

import pytest

from harness.machines import Machines


@pytest.fixture(scope="module")
def metrics_address():
    with Machines() as machines:
        machines.initialize(1)
        machines.start(0)
        machines.wait_for_active_nodes(1)
        yield machines.get_host(0), machines.port + 5


def assert_metrics_are_served(address):
    with contextlib.closing(http.client.HTTPConnection(*address, timeout=20)) as connection:
        connection.request("GET", "/metrics")
        assert b"\nfloe_leader 1\n" in connection.getresponse().read()


def test_idle_connections_are_closed_and_delay_no_request(metrics_address):
    with contextlib.ExitStack() as stack:
        poller = select.poll()
        for _ in range(200):
            poller.register(stack.enter_context(socket.create_connection(metrics_address, timeout=20)), select.POLLIN)
        assert_metrics_are_served(metrics_address)
        assert len(poller.poll(0)) >= 200 - 32


@pytest.mark.parametrize(
    "prefix",
    [b"GET /", b"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n10000000\r\n"],
    ids=["line", "body"],
)
def test_oversized_request_is_cut_off(metrics_address, prefix):
    with socket.create_connection(metrics_address, timeout=60) as connection, pytest.raises(ConnectionError):
        connection.sendall(prefix + b"x" * (64 << 20))
    assert_metrics_are_served(metrics_address)
