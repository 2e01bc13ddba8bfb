"""A rank runs as under plain mpirun: MPI_Abort, search paths, output filters and files."""

from pathlib import Path

import pytest

from harness import wait_until
from harness.mpi import compile_mpi_program

with_both_implementations = pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
PRINTING_MODEL = """
def advance_model(step):
    time.sleep(0.005)
    if rank == 0:
        print(step, flush=True)
"""


def start_program(cluster, implementation, name, options=(), arguments=(), flags=()):
    source = Path(__file__).with_name(f"{name}.c")
    program = compile_mpi_program(f"mpicc.{implementation}", [source], cluster.working_directory / "program", *flags)
    cluster.create(2, checkpoint_interval="off")
    options = ["--name=model", "--ranks=2", "--state-size=1kB", "--background", *options]
    cluster.run("mpirun", *options, "--", program, *arguments)


@with_both_implementations
@pytest.mark.parametrize("code", [0, 1])
def test_abort_fails_the_job(cluster, model, implementation, code):
    """L771."""
    (model.directory / "abort").touch()
    start_program(cluster, implementation, "abort", arguments=[code])
    assert cluster.run_json("wait", "model", exit_code=1, timeout=60)["state"] == "failed"


@with_both_implementations
@pytest.mark.parametrize("options", [(), ("--save-signal=TERM",)], ids=["call", "signal"])
def test_save_in_which_a_rank_aborts_never_counts(cluster, model, implementation, options):
    """L771."""
    start_program(cluster, implementation, "abort", options, arguments=[0])
    wait_until(lambda: model.read_lines(".cache/starts"), "the first start")
    cluster.run("checkpoint")
    start_count = 2 if options else 1
    wait_until(lambda: len(model.read_lines(".cache/starts")) == start_count, "the ranks run")
    if not options:
        cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 5)
    (model.directory / "abort").write_text("in the save")
    if options:
        assert "MPI_Abort" in cluster.run_json("checkpoint", exit_code=1)["reason"]
    else:
        cluster.run("checkpoint", exit_code=None)
        cut = cluster.run_json("wait", "model", exit_code=1, timeout=60)["last_good_cut"]
        cluster.run("restore", "--yes", "--cut", cut)
    wait_until(lambda: len(model.read_lines(".cache/starts")) > start_count, "the restart")
    assert model.read_lines(".cache/starts")[-1] == "complete"


@with_both_implementations
def test_rank_has_the_search_paths_of_the_caller(cluster):
    """W780."""
    cluster.create(1)
    cluster.environment["LD_LIBRARY_PATH"] = "/opt/model/lib"
    command = ["printenv", "PATH", "LD_LIBRARY_PATH"]
    result = cluster.run("mpirun", "--name=echo", "--ranks=1", "--state-size=1MB", "--", *command)
    assert result.stdout.split("\n") == [cluster.environment["PATH"], "/opt/model/lib", ""]


@pytest.mark.parametrize(
    "wrapper, signal",
    [
        ('"$@" | grep -v DEBUG | sed s/a/b/ | tee -a log$FLOE_TASK_INDEX; true', None),
        ('exec "$@" > >(sleep 0.5; exec sort -n)', "USR1"),
    ],
)
def test_output_filters_lose_no_line_in_a_pause_or_a_power_cut(cluster, model, wrapper, signal):
    """L775."""
    cluster.create(2, checkpoint_interval="off")
    model.start(PRINTING_MODEL, wrapper=wrapper, signal=signal)
    model.wait_for_start(1)
    model.pause_and_resume()
    model.wait_for_start(2)
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    model.wait_for_start(3)
    output = model.finish()
    assert output["stdout"].split() == model.read_lines("history")
    assert (output["stderr"], output["untruncated_files"]) == ("", [])


def test_filter_with_a_buffer_of_its_own_is_drained_at_a_pause_and_named(cluster, model):
    """L775. The power cut returns the job to the save of the pause, which includes the drained lines."""
    cluster.create(2, checkpoint_interval="off")
    model.start(PRINTING_MODEL + "def is_call_due(step): return not os.path.exists('hold')", wrapper='"$@" | sort -n')
    model.wait_for_start(1)
    cluster.run("pause", "model")
    (model.directory / "hold").touch()
    cluster.run("resume", "model")
    model.wait_for_start(2)
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    model.wait_for_start(3)
    output = model.finish()
    assert output["stdout"].split() == model.read_lines("history")
    assert output["untruncated_files"] == ["/dev/stdout"]


@pytest.mark.parametrize("command, interrupted_jobs", [("freeze", ["model"]), ("checkpoint", [])])
def test_cut_before_the_first_call_of_a_restart_repeats_no_line(cluster, model, command, interrupted_jobs):
    """W781."""
    cluster.create(2, checkpoint_interval="off")
    model.start(PRINTING_MODEL + "def is_call_due(step): return not os.path.exists('hold')")
    model.wait_for_start(1)
    cluster.run("pause", "model")
    (model.directory / "hold").touch()
    cluster.run("resume", "model")
    saved_step = model.wait_for_start(2)
    assert cluster.run_json(command)["interrupted_jobs"] == interrupted_jobs
    cluster.cut_power()
    cluster.power_on()
    assert model.wait_for_start(3) == saved_step
    assert model.finish()["stdout"].split() == model.read_lines("history")


def test_save_syncs_parallel_netcdf_files_in_one_order(cluster):
    """H783."""
    start_program(cluster, "openmpi", "parallel_netcdf", flags=["-l:libnetcdf_mpi.so.19"])
    cluster.wait_for_step("model", 5)
    cluster.run("checkpoint", "--deadline=60s")
    cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 5)


def test_suspended_task_holds_no_lock_on_its_hdf5_file(cluster, model):
    """H784."""
    cluster.create(1, checkpoint_interval="off")
    model.start("import netCDF4; dataset = netCDF4.Dataset('history.nc', 'w')", rank_count=1)
    model.wait_for_start(1)
    cluster.pause_nodes(0)
    cluster.run_program("flock", "--nonblock", "history.nc", "true")
    cluster.resume_nodes(0)


def test_agent_reaps_orphans(cluster, model):
    cluster.create(1, checkpoint_interval="off")
    model.start("os.system('sleep 0.1 & echo $! > .cache/orphan')", rank_count=1)
    model.wait_for_start(1)
    wait_until(lambda: not Path("/proc", model.read_lines(".cache/orphan")[0]).exists(), "the orphan is reaped")
