"""H787: no call changes a region that the client has opened read-only."""


def test_system_calls_with_an_output_in_a_read_only_region_fail(run_script):
    run_script("floe.connect().open_array('constant-input', 1 << 19)[:] = 1")
    run_script("""
        import ctypes, errno, os, socket
        client = floe.connect()
        array = client.open_array("constant-input", read_only=True)
        libc = ctypes.CDLL(None, use_errno=True)
        sender, receiver = socket.socketpair(type=socket.SOCK_DGRAM)
        sender.send(b"kept")
        size, private = ctypes.c_int(100), ctypes.create_string_buffer(100)
        for offset in [0, array.nbytes - 1000]:
            address = ctypes.c_void_p(array.ctypes.data + offset)
            for function, *arguments in [
                (libc.read, receiver.fileno(), address, 100),
                (libc.getrandom, address, 100, 0),
                (libc.fstat, receiver.fileno(), address),
                (libc.recvfrom, receiver.fileno(), private, 100, 0, address, ctypes.byref(size)),
                (libc.recvmsg, receiver.fileno(), address, 0),
            ]:
                assert (function(*arguments), ctypes.get_errno()) == (-1, errno.EFAULT), function.__name__
        assert receiver.recv(100) == b"kept" and (array == 1).all()
        assert libc.write(sender.fileno(), address, 8) == 8 and receiver.recv(100) == array[:1].tobytes()

        client.open_array("constant-input")
        assert libc.getrandom(address, 100, 0) == 100
    """)


def test_client_cannot_delete_a_region_that_it_has_opened_read_only(run_script):
    run_script("floe.connect().open_array('kept-input', 512)[:] = 1")
    run_script("""
        client = floe.connect()
        client.open_array("kept-input", read_only=True)
        try:
            client.delete_region("kept-input")
        except floe.InvalidArgumentError as error:
            assert "read-only" in str(error)
        assert client.open_array("kept-input").sum() == 512
        client.delete_region("kept-input")
    """)
