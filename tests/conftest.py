from harness.fixtures import cluster, make_cluster  # noqa: F401
