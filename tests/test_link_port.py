"""Connections that never authenticate must not keep peers from a node's link port."""

import contextlib
import resource
import socket
import ssl

import pytest

DESCRIPTOR_LIMIT = 400  # A quarter of it may be handshakes.
IDLE_XFAIL = pytest.mark.xfail(reason="X350: idle connections delay handshakes", raises=TimeoutError, strict=True)


@pytest.mark.parametrize("idle_count", [10, pytest.param(600, marks=IDLE_XFAIL)])
def test_idle_connections_delay_no_handshake(cluster, idle_count):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    host, port = cluster.create(1)["nodes"][0]["address"].split(":")
    address = host, int(port)
    resource.prlimit(cluster.get_process_group(0), resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with contextlib.ExitStack() as stack:
        for _ in range(idle_count):
            stack.enter_context(socket.create_connection(address, timeout=10))
        with context.wrap_socket(socket.create_connection(address, timeout=10)) as connection:
            assert connection.version() == "TLSv1.3"
