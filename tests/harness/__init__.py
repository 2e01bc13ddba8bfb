"""Local clusters for the end-to-end tests and the benchmarks. `harness.fixtures` has the pytest fixtures."""

from harness.cluster import LocalCluster
from harness.processes import CommandError, get_build_directory, get_program, run_floe, wait_until

__all__ = ["CommandError", "LocalCluster", "get_build_directory", "get_program", "run_floe", "wait_until"]
