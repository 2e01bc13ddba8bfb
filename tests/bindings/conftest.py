import textwrap
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import LocalCluster
from harness.installation import PYTHON_PREAMBLE, Installation
from harness.scripted_job import ScriptedJobs

# The user id stays that of the cluster.
DROP_PRIVILEGES = (
    "unshare", "--mount", "sh", "-ec",
    '[ ! -e /dev/userfaultfd ] || mount --bind /dev/null /dev/userfaultfd\n'
    'exec setpriv --bounding-set=-all --inh-caps=-all "$@"', "sh",
)


@pytest.fixture(scope="session")
def installation(tmp_path_factory: pytest.TempPathFactory) -> Installation:
    return Installation(tmp_path_factory.mktemp("installation"))


@pytest.fixture(scope="session")
def shared_cluster() -> Iterator[LocalCluster]:
    """A running cluster for the tests that cause no fault. Each uses its own names of regions and jobs."""
    with LocalCluster() as cluster:
        cluster.create(3)
        yield cluster


@pytest.fixture(params=["privileged", "unprivileged"])
def launcher(request):
    """The prefix of a client's command."""
    capabilities = int(Path("/proc/self/status").read_text().split("CapEff:")[1].split()[0], 16)
    has_admin_capability = capabilities >> 21 & 1
    if request.param == "privileged" and not has_admin_capability:
        pytest.skip("needs CAP_SYS_ADMIN")
    return DROP_PRIVILEGES if request.param == "unprivileged" and has_admin_capability else ()


@pytest.fixture
def jobs(installation: Installation, cluster: LocalCluster, tmp_path: Path) -> ScriptedJobs:
    return ScriptedJobs(installation, cluster, tmp_path)


@pytest.fixture
def run_script(installation, shared_cluster):
    def run(script, cluster=shared_cluster):
        definitions = f"def run_floe(*words): subprocess.run(['floe', '--cluster={cluster.directory}', *words])\n"
        source = PYTHON_PREAMBLE + definitions + textwrap.dedent(script)
        return installation.run(installation.python, "-c", source, socket=cluster.get_socket(0)).stdout

    return run
