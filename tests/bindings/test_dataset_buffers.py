"""A cut includes the records that its steps left in NetCDF or HDF5, and libfloe disturbs no program that uses them."""

import shutil

import netCDF4
import pytest

CREATE_DATASET = """
import ctypes, netCDF4, threading
dataset = netCDF4.Dataset("history.nc", "w", format="{}")
steps = dataset.createVariable("steps", "i4", [dataset.createDimension("time").name], zlib=True)
"""
SLEEPING_THREAD = "threading.Thread(target=time.sleep, args=[1000], daemon=True).start()\n"
BUSY_THREAD = """import hashlib
threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha256", b"", b"", 2**31 - 1), daemon=True).start()
"""
CLOSE_AT_LAST_STEP = """
if task.step_index == 50:
    finish_dataset()
    dataset.close()
    return floe.Step.DONE
"""


@pytest.mark.parametrize("file_format, setup", [
    ("NETCDF3_CLASSIC", ""), ("NETCDF3_64BIT_DATA", ""), ("NETCDF4_CLASSIC", ""), ("NETCDF4", ""),
    pytest.param("NETCDF4", SLEEPING_THREAD, id="sleeping thread"),
])
def test_freeze_holds_the_netcdf_records_of_every_step(cluster, jobs, file_format, setup):
    cluster.create(1)
    statements = ["steps[task.step_index] = task.step_index", "dataset.step_count = task.step_index + 1"]
    # In the classic formats, the change of an attribute syncs the earlier records.
    step = "; ".join(statements if file_format == "NETCDF4" else reversed(statements))
    jobs.start_job("job", "--tasks=1", setup=CREATE_DATASET.format(file_format) + setup, step=step)
    jobs.wait_for_progress("job")
    with open_frozen_history(cluster, jobs) as dataset:
        assert dataset.step_count == cluster.get_job("job")["step_index"]
        assert list(dataset["steps"][:]) == list(range(dataset.step_count))


def open_frozen_history(cluster, jobs):
    cluster.run("freeze")
    return netCDF4.Dataset(shutil.copy(jobs.directory / "history.nc", jobs.directory / "copy.nc"))


def test_freeze_holds_the_hdf5_groups_of_every_step(cluster, jobs):
    cluster.create(1)
    setup = """
        import ctypes, netCDF4
        hdf5, default = ctypes.CDLL(netCDF4._netCDF4.__file__), ctypes.c_int64(0)
        hdf5.H5Fcreate.restype = ctypes.c_int64
        file = ctypes.c_int64(hdf5.H5Fcreate(b"history.nc", 0, default, default))
    """
    step = "hdf5.H5Gcreate2(file, b'step%d' % task.step_index, default, default, default)"
    jobs.start_job("job", "--tasks=1", setup=setup, step=step)
    with open_frozen_history(cluster, jobs) as dataset:
        assert len(dataset.groups) == cluster.get_job("job")["step_index"]


# As h5py.File(name, "a", libver="latest").
OPEN_LATEST_HDF5_FILE = """
import ctypes, netCDF4
hdf5, default = ctypes.CDLL(netCDF4._netCDF4.__file__), ctypes.c_int64(0)
hdf5.H5Pcreate.restype = hdf5.H5Fcreate.restype = hdf5.H5Fopen.restype = hdf5.H5Gcreate2.restype = ctypes.c_int64
hdf5.H5open()
access = ctypes.c_int64(hdf5.H5Pcreate(ctypes.c_int64.in_dll(hdf5, "H5P_CLS_FILE_ACCESS_ID_g")))
assert hdf5.H5Pset_libver_bounds(access, 2, 2) == 0
name = f"{node}.h5".encode()
file = ctypes.c_int64(hdf5.H5Fopen(name, 1, access) if exists(name) else hdf5.H5Fcreate(name, 0, default, access))
assert file.value > 0
"""


def test_job_resumes_with_an_hdf5_file_of_the_latest_format(cluster, jobs):
    cluster.create(1)
    step = """
        with open(name, "rb") as raw_file:
            assert raw_file.read(12)[11] == 1, "inside a step the superblock has its write flag"
        assert hdf5.H5Gcreate2(file, b"step%d" % task.step_index, default, default, default) > 0
    """
    jobs.start_job("job", "--tasks=1", setup=OPEN_LATEST_HDF5_FILE, step=step)
    jobs.wait_for_progress("job")
    cluster.run("freeze")
    step_count = cluster.get_job("job")["step_index"]
    cluster.cut_power()
    with netCDF4.Dataset(shutil.copy(jobs.directory / "node0.h5", jobs.directory / "copy.h5")) as dataset:
        assert len(dataset.groups) == step_count
    cluster.power_on()
    jobs.wait_for_progress("job")


def test_hdf5_file_of_the_latest_format_is_readable_in_a_cut_before_the_first_step_after_a_move(cluster, jobs):
    cluster.create(4)
    jobs.start_job("job", "--tasks=2", setup=OPEN_LATEST_HDF5_FILE)
    old_nodes = jobs.list_task_nodes("job")
    started_node, hung_node = sorted(set(range(4)) - set(old_nodes))
    jobs.create_files(f"node{hung_node}.hung")
    cluster.start("detach", ",".join(map(str, old_nodes)))
    jobs.wait_for_file(f"node{started_node}.h5")
    cluster.run("freeze")
    netCDF4.Dataset(shutil.copy(jobs.directory / f"node{started_node}.h5", jobs.directory / "copy.h5")).close()


def test_define_mode_may_span_steps(cluster, jobs):
    cluster.create(1)
    setup = CREATE_DATASET.format("NETCDF4") + """
netcdf, variable = ctypes.CDLL(netCDF4._netCDF4.__file__), ctypes.c_int()

def finish_dataset():
    assert netcdf.nc_def_var(dataset._grpid, b"late", 4, 1, ctypes.byref(ctypes.c_int(0)), ctypes.byref(variable)) == 0
    assert netcdf.nc_def_var_deflate(dataset._grpid, variable, 0, 1, 5) == 0 and netcdf.nc_enddef(dataset._grpid) == 0
"""
    assert jobs.start_job("job", "--tasks=1", setup=setup, step=CLOSE_AT_LAST_STEP).wait(60) == 0


def test_freeze_holds_the_unchanged_definition_of_a_variable_without_records(cluster, jobs):
    cluster.create(1)
    setup = CREATE_DATASET.format("NETCDF4") + 'dataset.createVariable("sst", "f4", [dataset.createDimension("x", 9)])'
    jobs.start_job("job", "--tasks=1", setup=setup)
    with open_frozen_history(cluster, jobs) as dataset:
        assert list(dataset.variables) == ["steps", "sst"]
        assert dataset["sst"].chunking() == "contiguous" and not dataset["sst"].filters()["fletcher32"]


def test_thread_that_writes_across_steps_is_not_disturbed(cluster, jobs):
    cluster.create(1)
    setup = CREATE_DATASET.format("NETCDF4") + """
is_finished = threading.Event()

def append_records():
    while not is_finished.is_set():
        steps[len(steps):len(steps) + 5000] = range(len(steps), len(steps) + 5000)
        time.sleep(0.001)

def finish_dataset():
    is_finished.set()
    writer.join()

writer = threading.Thread(target=append_records)
writer.start()
"""
    assert jobs.start_job("job", "--tasks=1", setup=setup, step=CLOSE_AT_LAST_STEP).wait(60) == 0
    with netCDF4.Dataset(jobs.directory / "history.nc") as dataset:
        assert len(dataset["steps"]) > 0 and (dataset["steps"][:] == range(len(dataset["steps"]))).all()


def test_thread_may_wait_in_a_callback_of_hdf5(cluster, jobs):
    cluster.create(1)
    setup = CREATE_DATASET.format("NETCDF4") + """
hdf5, file = ctypes.CDLL(netCDF4._netCDF4.__file__), ctypes.c_int64()
has_entered, may_return = threading.Event(), threading.Event()
dataset.sync()
hdf5.H5Fget_obj_ids(ctypes.c_int64(0x1f), 1, ctypes.c_size_t(1), ctypes.byref(file))
visit_link = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: has_entered.set() or may_return.wait())
reader = threading.Thread(target=hdf5.H5Giterate, args=[file, b"/", None, visit_link, None])
reader.start()
has_entered.wait()

def finish_dataset():
    may_return.set()
    reader.join()
"""
    assert jobs.start_job("job", "--tasks=1", setup=setup, step=CLOSE_AT_LAST_STEP).wait(60) == 0


def test_netcdf_is_flushed_beside_a_running_thread(cluster, jobs):
    cluster.create(1)
    setup = CREATE_DATASET.format("NETCDF3_CLASSIC") + """
import hashlib
dataset.sync()
threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha256", b"", b"", 2**31 - 1), daemon=True).start()
"""
    jobs.start_job("job", "--tasks=1", setup=setup, step="steps[task.step_index] = 1")
    jobs.wait_for_progress("job")
    with open_frozen_history(cluster, jobs) as dataset:
        assert len(dataset["steps"]) == cluster.get_job("job")["step_index"]


def test_chunk_that_several_steps_fill_is_not_written_in_each(cluster, jobs):
    cluster.create(1)
    setup = CREATE_DATASET.format("NETCDF4") + """
import numpy
field = dataset.createVariable("field", "f8", ["time", dataset.createDimension("x", 1000).name], zlib=True,
                               chunksizes=[50, 1000])

def finish_dataset():
    print(open("/proc/self/io").read().split()[3])
"""
    step = CLOSE_AT_LAST_STEP + "field[task.step_index] = numpy.random.default_rng(task.step_index).random(1000)"
    assert jobs.start_job("job", "--tasks=1", setup=setup, step=step).wait(60) == 0
    assert int(jobs.read_output("job")) < 5 * 50 * 8000


def start_job_that_waits_in_step_5(jobs, *run_options, setup="", step="", result="NEXT"):
    """Task 0 appends a record in each step, and has ended step 5. Task 1 ends it with `result` once a cut waits."""
    setup = f"""
import netCDF4
if os.environ["FLOE_TASK_INDEX"] == "0":
    dataset = netCDF4.Dataset("history.nc", "w", format="NETCDF3_CLASSIC")
    steps = dataset.createVariable("steps", "i4", [dataset.createDimension("time").name])
{setup}"""
    step = f"""
if task.index == 0:
    steps[task.step_index] = task.step_index
{step}
if task.step_index == 5:
    if task.index == 0:
        open("has_appended", "w")
        return floe.Step.NEXT
    while not task.should_yield():
        time.sleep(0.01)
    return floe.Step.{result}
"""
    jobs.start_job("job", "--tasks=2", *run_options, setup=setup, step=step)
    jobs.wait_for_file("has_appended")


@pytest.mark.parametrize("result", ["NEXT", "YIELD"])
@pytest.mark.parametrize("node_count, setup", [(1, ""), (2, ""), (2, "client.set_neighbors([0, 1])")])
def test_cut_holds_the_records_of_a_task_that_ended_its_step_earlier(cluster, jobs, node_count, setup, result):
    cluster.create(node_count)
    start_job_that_waits_in_step_5(jobs, setup=setup, result=result)
    assert len(set(jobs.list_task_nodes("job"))) == node_count
    with open_frozen_history(cluster, jobs) as dataset:
        assert list(dataset["steps"][:]) == list(range(6))
    cluster.run("restore", "--paused")
    assert jobs.get_states()["job"] == "paused"


OPEN_DATASET = "import netCDF4, threading; log = netCDF4.Dataset('log', 'a')\n"


@pytest.mark.parametrize("setup, statement, expected_state", [
    (OPEN_DATASET, "log.createGroup(record)", "running"),
    (OPEN_DATASET + SLEEPING_THREAD, "log.createGroup(record)", "running"),
    (OPEN_DATASET + BUSY_THREAD, "log.createGroup(record)", "paused"),
    ("import gzip; log = gzip.open('log.gz', 'at')", "print(record, file=log)", "paused"),
    ("log = open('log', 'a')", "print(record, file=log)", "running"),
], ids=["netcdf", "netcdf_beside_thread", "netcdf_beside_busy_thread", "gzip", "flushed"])
def test_job_pauses_if_a_cut_inside_its_step_may_lack_earlier_records(cluster, jobs, setup, statement, expected_state):
    cluster.create(1, deadline="15s")
    if "netCDF4" in setup:
        netCDF4.Dataset(jobs.directory / "log", "w").close()
    step = f"""
        if task.step_index == 5:
            open("has_appended", "w").close()
            wait_for_file("job.done")
        record = str(task.step_index)
        {statement}
    """
    jobs.start_job("job", "--tasks=1", "--restartable", setup=setup, step=step)
    jobs.wait_for_file("has_appended")
    [path] = cluster.run_json("freeze")["unsynced_files"]
    cluster.cut_power()
    cluster.power_on()
    job = cluster.get_job("job")
    assert job["state"] == expected_state and job["untruncated_files"] == [path]
    if expected_state == "paused":
        assert f"could not close {path}" in job["reason"]
    elif "netCDF4" in setup:
        with netCDF4.Dataset(shutil.copy(path, jobs.directory / "copy.nc")) as dataset:
            assert list(dataset.groups) == list("01234")
    else:
        assert (jobs.directory / "log").read_text().split() == list("01234")


def test_library_that_the_program_does_not_call_is_not_initialized(installation, cluster, jobs):
    names = ["H5Fget_obj_count", "H5Fget_obj_ids", "H5Fget_name", "H5Fflush", "H5Fstart_swmr_write"]
    source = jobs.directory / "hdf5.c"
    source.write_text("".join(f"long {name}(void) {{ __builtin_trap(); }}\n" for name in names))
    installation.run("cc", "-shared", "-fPIC", "-o", jobs.directory / "libhdf5.so", source)
    cluster.create(1)
    setup = "import ctypes; ctypes.CDLL('./libhdf5.so'); log = open('log', 'a')"
    jobs.start_job("job", "--tasks=1", setup=setup)
    cluster.run("checkpoint")
    jobs.wait_for_progress("job")
