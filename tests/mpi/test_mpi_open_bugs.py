"""Expected failures of MPI jobs."""

import pytest

from test_mpi_ranks import PRINTING_MODEL


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L944: Floe cannot flush a filter's own buffer")
def test_filter_with_a_buffer_of_its_own_loses_no_line_in_a_power_cut(cluster, model):
    cluster.create(1, checkpoint_interval="off")
    model.start(PRINTING_MODEL, wrapper='"$@" | sort -n', rank_count=1)
    model.wait_for_start(1)
    cluster.run("freeze")
    cluster.cut_power()
    cluster.power_on()
    model.wait_for_start(2)
    assert model.finish()["stdout"].split() == model.read_lines("history")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H945: only cuts hold a background job's allocation")
def test_background_job_keeps_its_allocation_in_the_restore_of_an_earlier_cut(cluster, model):
    cluster.create(1, checkpoint_interval="off")
    code = "append_line('.cache/allocations', os.environ['SLURM_JOB_ID'])"
    for count in 1, 2:
        cluster.environment.update(SLURM_JOB_ID=str(count), SLURM_JOB_NODELIST="unused")
        model.start(code, "--on=0", rank_count=1)
        model.wait_for_start(count)
        if count == 1:
            cluster.run("checkpoint")
            cluster.run("pause", "model")
    cluster.run("restore", "--yes")
    model.wait_for_start(3)
    assert model.read_lines(".cache/allocations") == ["1", "2", "2"]
