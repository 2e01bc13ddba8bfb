"""Connections that never authenticate must not keep peers from a node's link port."""

import contextlib
import resource
import socket
import ssl

import pytest

DESCRIPTOR_LIMIT = 400  # A quarter of it may be handshakes.


@pytest.mark.parametrize("source_count", [1, 200])
@pytest.mark.parametrize("prefix", [b"", b"\x16"], ids=["idle", "stalled"])
def test_idle_connections_delay_no_handshake(cluster, prefix, source_count):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    host, port = cluster.create(1)["nodes"][0]["address"].split(":")
    address = host, int(port)
    resource.prlimit(cluster.get_process_group(0), resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with contextlib.ExitStack() as stack:
        for index in range(300):
            source = f"127.0.0.{1 + index % source_count}", 0
            stack.enter_context(socket.create_connection(address, 10, source)).sendall(prefix)
        with context.wrap_socket(socket.create_connection(address, timeout=10)) as connection:
            assert connection.version() == "TLSv1.3"
