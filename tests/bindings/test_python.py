"""The installed Python package. Each script runs in an interpreter of its own, which a test may crash."""

import textwrap

import pytest

from harness.installation import PYTHON_PREAMBLE


@pytest.fixture
def run_job(installation, shared_cluster):
    def run(name, step_source, exit_code=0):
        source = PYTHON_PREAMBLE + textwrap.dedent(step_source) + "\nassert floe.connect().run_task(step)"
        arguments = ("--name", name, "--tasks=3", "--", installation.python, "-c", source)
        return installation.run_job(shared_cluster.directory, *arguments, exit_code=exit_code)

    return run


def test_arrays_share_memory_with_the_region(run_script):
    run_script("""
        with floe.connect() as client:
            grid = client.open_array("grid", (3, 4), np.int16)
            grid[1] = [1, 2, 3, 4]
            assert client.open_array("grid", dtype="i2")[5] == 2
            assert client.open_array("grid", (4, 3), "i2", order="F")[2, 1] == 3
            client.write(grid[2], 9, timeout=60)
            client.write(grid.T, grid.T + 1)
            assert client.read(grid[1:]).tolist() == [[2, 3, 4, 5], [10, 10, 10, 10]]
            row = np.zeros(4, "i2")
            assert client.read(grid[2], out=row) is row and row[3] == 10
            assert client.open_array("record", (), [("time", "f8"), ("count", "i4")])["count"] == 0
    """)


def test_layouts_are_listed_and_checked_after_a_power_cycle(run_script, cluster, tmp_path):
    cluster.create(2)
    (tmp_path / "raw").write_bytes(bytes(16))
    cluster.run("import", "raw", tmp_path / "raw")
    preamble = """
        client = floe.connect()
        fields = [("count", "i4"), ("time", "f8", (2,))]
        layouts = {
            "grid": ((3, 4), "f4", "F"),
            "square": ((5, 5), "f8", "C"),
            "packed": ((), np.dtype(fields), "C"),
            "aligned": ((2,), np.dtype(fields, align=True), "C"),
            "swapped": ((2,), ">i2", "C"),
        }
    """
    run_script(preamble + """
        for name, layout in layouts.items():
            client.open_array(name, *layout)
        client.open_array("grid")[2, 1] = 7
    """, cluster)
    cluster.run("down")
    cluster.power_on()
    run_script(preamble + """
        regions = client.list_regions()
        assert regions.pop("raw") == floe.RegionInfo("raw", 16) and client.open_array("raw").shape == (2,)
        assert {name: (region.shape, region.dtype, region.order) for name, region in regions.items()} == layouts
        for name, (shape, dtype, order) in layouts.items():
            array = client.open_array(name)
            assert (array.shape, array.dtype) == (shape, dtype) and array.flags[order]
        assert client.open_array("grid")[2, 1] == client.open_array("grid", (4, 3), "f4")[1, 2] == 7
        assert client.open_array("grid", 12, "f4")[5] == 7 and client.open_array("grid", dtype="u1").size == 48
        for layout in [((3, 4), "i4", "F"), ((3, 4), "f4", "C"), ((4, 3), "f4", "F"), (None, "f8")]:
            with pytest.raises(floe.InvalidArgumentError, match="float32 with shape .3, 4. in Fortran order, not"):
                client.open_array("grid", *layout)
        with pytest.raises(floe.InvalidArgumentError, match="in C order, not"):
            client.open_array("square", (5, 5), order="F")
    """, cluster)


def test_each_failure_has_its_exception(run_script):
    run_script("""
        with pytest.raises(floe.DisconnectedError):
            floe.connect(os.environ["FLOE_SOCKET"] + ".absent")
        with floe.connect() as client:
            with pytest.raises(floe.NotFoundError, match="absent"):
                client.open_array("absent")
            with pytest.raises(floe.NoSpaceError):
                client.open_array("huge", 2**41)
            grid = client.open_array("errors", (3, 3), "u1")
            for call in (
                floe.connect,
                lambda: client.open_array("errors", 10, "u1"),
                lambda: client.open_array("errors", dtype="f8"),
                lambda: client.open_array("errors\\0", 9, "u1"),
                lambda: client.open_array("objects", 1, object),
                lambda: client.open_array("negative", (-1, -1)),
                lambda: client.open_array("overflow", 2**61 + 1),
                lambda: client.read(grid[:, 0]),
                lambda: client.read(np.zeros(1)),
                lambda: client.read(grid, out=np.zeros((3, 2), "u1")),
                lambda: client.run_task(lambda task: floe.Step.DONE),
                lambda: client.delete_region("errors"),
            ):
                with pytest.raises(floe.InvalidArgumentError):
                    call()
            del grid
            client.delete_region("errors")
        with pytest.raises(floe.InvalidArgumentError, match="closed"):
            client.checkpoint()
    """)


def test_array_outlives_its_client(run_script):
    run_script("""
        def is_space_mapped():
            return "200000000000-" in open("/proc/self/maps").read()

        with floe.connect() as client:
            view = client.open_array("survivor", 100000)[50000:]
        del client
        gc.collect()
        view += 1
        with floe.connect() as client:
            assert client.open_array("survivor").sum() == 50000
        with pytest.raises(floe.InvalidArgumentError, match="delete them first"):
            floe.connect(os.environ["FLOE_SOCKET"].replace("node0", "node1"))
        assert view[-1] == 1 and is_space_mapped()
        del view
        gc.collect()
        assert not is_space_mapped()
    """)


def test_child_processes(run_script):
    run_script("""
        import multiprocessing

        def add_one():
            floe.connect().open_array("children")[0] += 1

        values = floe.connect().open_array("children", 1)
        assert subprocess.check_output(["echo", "a"]) == b"a\\n" and os.system("true") == 0
        child = multiprocessing.get_context("fork").Process(target=add_one)
        child.start()
        child.join()
        assert child.exitcode == 0 and values[0] == 1
    """)


def test_blocked_call_releases_the_gil_and_a_restore_raises(run_script, cluster):
    cluster.create(3)
    script = """
        client = floe.connect()
        values = client.open_array("values", 1)
        values[0] = 1
        run_floe("freeze")
        with pytest.raises(floe.UnavailableError):
            client.write(values, 2, timeout=0.05)
        writer = threading.Thread(target=client.write, args=(values, 2))
        writer.start()
        time.sleep(0.2)
        assert writer.is_alive()
        run_floe("thaw")
        writer.join()
        assert values[0] == 2

        generation = client.generation
        run_floe("restore")
        with pytest.raises(floe.RolledBackError):
            client.read(values)
        client.close()
        with floe.connect() as client:
            assert client.generation > generation and values[0] == 1
    """
    run_script(script, cluster)


def test_snapshot_keeps_its_instant(run_script):
    run_script("""
        with floe.connect() as client:
            values = client.open_array("history", 2500001)
            values[:] = np.arange(values.size)
            cut = client.checkpoint()
            with floe.open_snapshot("history", cut) as snapshot:
                values[:] = -1
                for _ in range(3):
                    client.checkpoint()
                assert (snapshot.cut, snapshot.size) == (cut, values.nbytes)
                assert np.array_equal(snapshot.read(), np.arange(values.size))
                assert np.array_equal(snapshot.read(offset=8 * 513), np.arange(513, values.size))
                with pytest.raises(floe.InvalidArgumentError):
                    snapshot.read(2, offset=snapshot.size - 8)
            values[0] = 5
            assert floe.read_array("history")[0] == -1 and floe.read_array("history", cut=floe.NOW)[0] == 5
            with pytest.raises(floe.NotFoundError):
                floe.read_array("history", cut=10**9)
    """)


def test_job_has_collectives_and_ordered_output(run_job):
    result = run_job("collectives", """
        def step(task):
            assert task.allreduce(task.index + 1) == 6
            if task.index == 2:
                print(task.step_index)
            minimum = task.allreduce(np.array([[task.index, 7], [-task.index, 0]]).T, floe.Reduction.MIN)
            if task.index == 0:
                print(minimum.tolist())
            return floe.Step.DONE if task.step_index == 1 else floe.Step.NEXT
    """)
    assert result.stdout == "0\n[[0.0, -2.0], [7.0, 0.0]]\n1\n[[0.0, -2.0], [7.0, 0.0]]\n"


@pytest.mark.parametrize("result, message", [("1 / 0", "ZeroDivisionError"), ("None", "not a floe.Step")])
def test_exception_in_a_step_fails_the_job_with_its_traceback(run_job, result, message):
    source = f"def step(task): return {result} if task.index == 1 else floe.Step.NEXT"
    errors = run_job(message.split()[-1], source, exit_code=1).stderr
    assert message in errors and "task 1" in errors


def test_installed_package_is_typed(installation):
    source = "import floe\nname: str = floe.connect().checkpoint()"
    result = installation.run(installation.python, "-m", "mypy", "--strict", "-c", source, exit_code=1)
    assert 'expression has type "int"' in result.stdout


def test_missing_library_is_explained(installation):
    result = installation.run("env", "FLOE_LIBRARY=/absent.so", installation.python, "-c", "import floe", exit_code=1)
    assert "FLOE_LIBRARY" in result.stderr and "/absent.so" in result.stderr
