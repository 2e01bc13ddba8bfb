"""What a notebook needs beside a running model: pinned cuts, several regions of one cut, and read-only regions."""


def test_pinned_cut_is_retained_until_it_is_unpinned(run_script, cluster):
    cluster.create(2, checkpoint_interval="off")
    run_script("""
        pytest.raises(floe.NotFoundError, floe.pin_cut)
        client = floe.connect()
        field = client.open_array("field", 1)
        field[0] = 1
        cut = client.checkpoint()
        assert floe.pin_cut() == cut == floe.pin_cut(cut)
        for field[0] in range(2, 10):
            client.checkpoint()
        assert floe.read_array("field", cut=cut)[0] == 1
        floe.unpin_cut(cut)
        pytest.raises(floe.NotFoundError, floe.read_array, "field", cut=cut)
        pytest.raises(floe.NotFoundError, floe.pin_cut, cut)
        pytest.raises(floe.InvalidArgumentError, floe.pin_cut, floe.NOW)
        pytest.raises(floe.InvalidArgumentError, floe.unpin_cut, floe.LAST_CUT)
    """, cluster)


def test_snapshots_share_one_cut_while_others_complete_and_expire(run_script, cluster):
    cluster.create(2, checkpoint_interval="off")
    run_script("""
        client = floe.connect()
        fields = {name: client.open_array(name, 1) for name in "uv"}

        def save_steps(count):
            for _ in range(count):
                for field in fields.values():
                    field += 1
                client.checkpoint()

        def open_late(name, *arguments):
            save_steps(counts.pop() if name == "v" and counts else 0)
            return open_snapshot(name, *arguments)

        open_snapshot, floe._snapshot.Snapshot = floe.Snapshot, open_late
        save_steps(1)
        for counts, expected_value in ([1], 1), ([8], 10):
            with floe.open_snapshots(fields) as snapshots:
                assert [snapshot.read()[0] for snapshot in snapshots.values()] == [expected_value] * 2
            pytest.raises(floe.InvalidArgumentError, snapshots["u"].read)
        pytest.raises(floe.NotFoundError, floe.open_snapshots(["u", "absent"]).__enter__)
        pytest.raises(floe.InvalidArgumentError, floe.open_snapshots(fields, floe.NOW).__enter__)
    """, cluster)


def test_read_only_region_follows_its_writer_and_refuses_every_change(run_script, cluster):
    cluster.create(2, checkpoint_interval="off")
    run_script(f"""
        import ctypes, signal

        def run_client(source):
            command = [sys.executable, "-c", "import ctypes, floe; client = floe.connect(); " + source]
            return subprocess.run(command, env=dict(os.environ, FLOE_SOCKET="{cluster.get_socket(1)}")).returncode

        client = floe.connect()
        pytest.raises(floe.NotFoundError, client.open_array, "field", read_only=True)
        assert run_client("client.open_array('field', (2, 512))[:] = 1") == 0
        field = client.open_array("field", read_only=True)
        assert field.shape == (2, 512) and (field == 1).all()
        pytest.raises(floe.InvalidArgumentError, client.open_array, "field", (512, 2), read_only=True)
        pytest.raises(floe.InvalidArgumentError, client.open_array, "field", dtype=np.int64, read_only=True)
        pytest.raises(ValueError, field.fill, 2)
        alias = np.ctypeslib.as_array((ctypes.c_double * 512).from_address(field[1].ctypes.data))
        for array in field[1], alias:
            pytest.raises(floe.InvalidArgumentError, client.write, array, 2)
            pytest.raises(floe.InvalidArgumentError, client.discard, array)
            pytest.raises(floe.InvalidArgumentError, client.read, field[0], out=array)
        store = "ctypes.memset(client.open_array('field', read_only=True).ctypes.data, 0, 8)"
        assert run_client(store) == -signal.SIGSEGV
        assert run_client("client.open_array('field')[1] += 2") == 0
        client.checkpoint()
        assert field[:, 0].tolist() == [1, 3]

        writable = client.open_array("field")
        assert not client.open_array("field", read_only=True).flags.writeable
        writable[0] = 4
        client.write(writable[1], 5)
        assert field[:, 0].tolist() == [4, 5]
    """, cluster)
