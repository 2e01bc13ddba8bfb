"""Connections that never authenticate must not keep peers from a node's link port."""

import contextlib
import resource
import socket
import ssl

import pytest

DESCRIPTOR_LIMIT = 400  # A quarter of it may be handshakes.


@pytest.mark.parametrize("prefix", [b"", pytest.param(b"\x16", marks=pytest.mark.xfail(
    reason="X350: connections that start TLS and then stall delay handshakes", raises=TimeoutError, strict=True))])
def test_idle_connections_delay_no_handshake(cluster, prefix):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    host, port = cluster.create(1)["nodes"][0]["address"].split(":")
    address = host, int(port)
    resource.prlimit(cluster.get_process_group(0), resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(socket.create_connection(address, timeout=10)).sendall(prefix)
        with context.wrap_socket(socket.create_connection(address, timeout=10)) as connection:
            assert connection.version() == "TLSv1.3"
