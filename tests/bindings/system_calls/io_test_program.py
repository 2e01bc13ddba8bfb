"""Copies one region to another through the kernel. Usage: io_test_program.py CASE SOURCE_REGION COPY_REGION"""

import socket
import sys
import tempfile
import threading

import floe


def copy_with_readinto(source, copy):
    with tempfile.TemporaryFile() as file:
        assert file.write(source) == source.nbytes
        file.seek(0)
        assert file.readinto(copy) == copy.nbytes


def copy_with_tofile(source, copy):
    with tempfile.TemporaryFile(buffering=0) as file:
        source.tofile(file)
        file.seek(0)
        assert file.readinto(copy) == copy.nbytes


def copy_through_socket(source, copy):
    sender, receiver = socket.socketpair()

    def send_source():
        with sender:
            sender.sendall(source)

    threading.Thread(target=send_source, daemon=True).start()
    assert receiver.recv_into(copy, 0, socket.MSG_WAITALL) == copy.nbytes


if __name__ == "__main__":
    with floe.connect() as client:
        source_array = client.open_array(sys.argv[2], dtype="u1")
        globals()[sys.argv[1]](source_array, client.open_array(sys.argv[3], source_array.shape, "u1"))
