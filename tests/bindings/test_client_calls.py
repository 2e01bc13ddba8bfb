"""Calls with awkward arguments, or beside other threads and processes, give the right bytes or an error."""

from pathlib import Path

import pytest


@pytest.mark.parametrize("call", ["client.write(destination, source)", "client.read(source, out=destination)"])
def test_overlapping_copy_of_several_requests(run_script, call):
    run_script(f"""
        client = floe.connect()
        values = client.open_array("overlap of {call}", 2_200_000, np.int64)
        for source_start, destination_start in [(1, 4), (700, 2)]:
            expected = np.arange(values.size)
            client.write(values, expected)
            source, destination = values[source_start:][:2_199_000], values[destination_start:][:2_199_000]
            {call}
            expected[destination_start:][:source.size] = expected[source_start:][:source.size]
            assert np.array_equal(client.read(values), expected)
    """)


def test_calls_return_while_others_wait_for_a_thaw(run_script, cluster):
    cluster.create(1)
    run_script("""
        import signal
        signal.alarm(60)
        client = floe.connect()
        rows = client.open_array("rows", (9, 8 << 20), np.uint8)
        rows[0, 0] = 7
        run_floe("freeze")
        for row in rows:
            threading.Thread(target=client.write, args=(row, 1), daemon=True).start()
        with pytest.raises(floe.UnavailableError):
            client.write(rows[0], 2, timeout=2)
        assert client.read(rows[0, :1], timeout=30)[0] == 7
        os._exit(0)
    """, cluster)


def test_read_into_a_region_keeps_its_timeout(run_script, cluster):
    cluster.create(1)
    run_script("""
        import signal
        signal.alarm(60)
        client = floe.connect()
        pages = client.open_array("pages", (2, 512))
        run_floe("freeze")
        with pytest.raises(floe.UnavailableError):
            client.read(pages[0], timeout=0.2, out=pages[1])
    """, cluster)


def test_forked_child_cannot_use_the_parents_snapshot(run_script):
    run_script("""
        floe.connect().open_array("inherited", 4)[:] = 7
        snapshot = floe.open_snapshot("inherited", floe.NOW)
        if os.fork() == 0:
            with snapshot, pytest.raises(floe.DisconnectedError, match="parent process"):
                snapshot.read()
            assert floe.read_array("inherited", cut=floe.NOW)[0] == 7
            os._exit(0)
        assert os.wait()[1] == 0 and snapshot.read()[0] == 7
    """)


def test_child_that_is_forked_during_a_discard_is_refused(run_script, cluster):
    cluster.create(1)
    run_script(f"""
        import signal
        client = floe.connect()
        page = client.open_array("page", 512)
        os.kill({cluster.get_process_group(0)}, signal.SIGSTOP)
        thread = threading.Thread(target=client.discard, args=(page,), daemon=True)
        thread.start()
        thread.join(0.5)
        if os.fork() == 0:
            signal.alarm(30)
            pytest.raises(floe.DisconnectedError, client.discard, page)
            os._exit(0)
        os._exit(os.wait()[1] != 0)
    """, cluster)


def test_snapshot_refuses_a_layout_that_conflicts_with_its_cut(run_script):
    run_script("""
        client = floe.connect()
        expected = np.arange(15).reshape(3, 5)
        client.open_array("columns", (3, 5), "i8", "F")[:] = expected
        with pytest.raises(floe.InvalidArgumentError, match="is an array of int64"):
            floe.read_array("columns", cut=floe.NOW)
        with floe.open_snapshot("columns", floe.NOW) as snapshot:
            client.delete_region("columns")
            client.open_array("columns", (3, 5))
            for arguments in [((3, 5), "f8", "F"), ((3, 5), "i8", "C"), ((3, 2), "i8", "C"), (2, "f8")]:
                pytest.raises(floe.InvalidArgumentError, snapshot.read, *arguments)
            assert np.array_equal(snapshot.read((3, 5), "i8", "F"), expected)
            assert np.array_equal(snapshot.read((5, 3), "i8"), expected.T)
            assert np.array_equal(snapshot.read((3, 2), "i8", "F", offset=24), expected[:, 1:3])
            assert snapshot.read(2, "i8").tolist() == [0, 5] and snapshot.read(dtype="u1")[8] == 5
    """)


@pytest.mark.parametrize("order, other_order", ["CF", "FC"])
def test_partial_snapshot_read_refuses_the_wrong_order(run_script, order, other_order):
    run_script(f"""
        client = floe.connect()
        # The shapes are for C order, and each part has the first elements.
        for shape, part, refused_parts in [
            ((10, 8, 8), (2, 8, 8), [(8, 8), (1, 8, 8)]), ((1, 8, 8), (1, 8, 8), [(8, 8)]), ((6, 4), (3, 4), [(4, 4)]),
            ((3, 100), (2, 100), [(3, 10), (2, 10)]), ((5, 4, 6), (4, 6), [(4, 6), (2, 3)]), ((4, 8), (3, 8), [(4, 2)]),
        ]:
            direction = 1 if "{order}" == "C" else -1
            name = f"{order} {{shape}}"
            array = client.open_array(name, shape[::direction], order="{order}")
            array[:] = np.arange(array.size).reshape(array.shape, order="{order}")
            expected = np.arange(np.prod(part)).reshape(part[::direction], order="{order}")
            with floe.open_snapshot(name, floe.NOW) as snapshot:
                assert np.array_equal(snapshot.read(expected.shape, order="{order}"), expected)
                assert np.array_equal(snapshot.read(expected.shape[::-1], order="{other_order}"), expected.T)
                for refused_part in refused_parts:
                    with pytest.raises(floe.InvalidArgumentError, match="is an array of"):
                        snapshot.read(refused_part[::direction], order="{other_order}")
    """)


def test_order_is_recorded_in_either_case(run_script):
    run_script("""
        client = floe.connect()
        client.open_array("lowercase", (2, 3), order="f")[:] = [[1, 2, 3], [4, 5, 6]]
        assert client.open_array("lowercase").tolist() == [[1, 2, 3], [4, 5, 6]]
        pytest.raises(floe.InvalidArgumentError, client.open_array, "no order", (2, 3), order="K")
        assert "no order" not in client.list_regions()
    """)


def test_long_structured_type_is_checked(run_script):
    run_script("""
        client = floe.connect()
        fields = [(f"tracer_number_{index}", "f8") for index in range(12)]
        client.open_array("tracers", 8, fields)["tracer_number_3"] = 3
        for dtype in (None, np.int32, fields[::-1]):
            pytest.raises(floe.InvalidArgumentError, client.open_array, "tracers", dtype=dtype)
        assert client.open_array("tracers", dtype=fields)[7][3] == 3
    """)


def test_connect_after_an_unnoticed_restore_gives_the_new_generation(run_script, cluster):
    cluster.create(1)
    run_script("""
        with floe.connect() as client:
            field = client.open_array("field", 1)
            field[0] = 7
            client.checkpoint()
            generation = client.generation
        run_floe("restore")
        assert floe.connect().generation > generation and field[0] == 7
    """, cluster)


@pytest.fixture(scope="module")
def array_arguments(installation):
    return installation.compile_program(Path(__file__).parent / "client_calls" / "array_arguments.f90")


def test_fortran_allreduce_changes_only_its_section(installation, shared_cluster, array_arguments):
    installation.run_job(shared_cluster.directory, "--name=sections", "--tasks=2", "--", array_arguments)


def test_fortran_reports_bad_extents_in_status(installation, shared_cluster, array_arguments):
    installation.run(array_arguments, "refusals", socket=shared_cluster.get_socket(0))


@pytest.mark.parametrize("order", "CF")
def test_part_of_a_snapshot_is_refused_or_is_that_block_of_the_array(run_script, order):
    run_script(f"""
        import itertools
        client = floe.connect()
        for shape in [(3, 6), (4, 4), (3, 2, 4), (2, 1, 4), (1, 3, 4), (4, 2, 1), (2, 2, 2, 2)]:
            name = f"blocks {order} {{shape}}"
            array = client.open_array(name, shape, order="{order}")
            array[:] = np.arange(array.size).reshape(shape)
            with floe.open_snapshot(name, floe.NOW) as snapshot:
                for part in itertools.product(*(range(1, extent + 1) for extent in shape)):
                    expected = array[tuple(map(slice, part))]
                    if expected.flags["{order}_CONTIGUOUS"]:
                        assert np.array_equal(snapshot.read(part, order="{order}"), expected), (shape, part)
                    else:
                        pytest.raises(floe.InvalidArgumentError, snapshot.read, part, order="{order}")
    """)


def test_part_of_a_snapshot_begins_at_a_row_and_at_an_element(run_script):
    run_script("""
        array = floe.connect().open_array("offsets", (3, 100))
        array[:] = np.arange(300).reshape(3, 100)
        with floe.open_snapshot("offsets", floe.NOW) as snapshot:
            assert np.array_equal(snapshot.read((2, 100), offset=800), array[1:])
            assert snapshot.read(2, offset=80).tolist() == [10, 11]
            for shape, offset in [((2, 100), 80), ((1, 100), 8), (2, 4)]:
                with pytest.raises(floe.InvalidArgumentError, match="must be a multiple"):
                    snapshot.read(shape, offset=offset)
            pytest.raises(floe.InvalidArgumentError, snapshot.read, (3, 1), order="F")
    """)
