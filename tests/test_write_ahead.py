"""Writers that get pages before they reach them. bench/paging.py measures their speed."""

import pytest

from harness.processes import get_program


@pytest.mark.parametrize("order", ["sequential", "random", "transposed"])
def test_pages_are_intact_after_each_pass_and_a_restore_undoes_the_later_ones(cluster, order):
    cluster.create(3, checkpoint_interval="off")
    writer = cluster.start_client(1, get_program("paging_benchmark"), "floe", 96, 3)

    def run_commands(*commands):
        for command in commands:
            print(command, file=writer.stdin, flush=True)
            assert writer.stdout.readline(), writer.stderr.read()

    def export_region():
        cluster.run("export", "paging", cluster.directory / "image")
        return (cluster.directory / "image").read_bytes()

    run_commands(order, "check")
    expected_contents = export_region()
    cluster.run("checkpoint")
    run_commands("sequential", "check", "discard", "sequential", "check")
    assert export_region() != expected_contents
    cluster.run("restore")
    assert export_region() == expected_contents
