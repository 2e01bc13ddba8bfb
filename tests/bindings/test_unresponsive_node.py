"""A client gets an error from a node process that keeps its socket open and answers nothing."""

from harness.installation import PYTHON_PREAMBLE

SCRIPT = """
try:
    {}
except floe.Error as error:
    print(type(error).__name__, error)
"""


def test_connect_and_snapshot_fail_and_name_the_process(installation, cluster):
    cluster.create(1)
    cluster.pause_nodes(0)
    command = ("env", f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so", installation.python, "-uc")
    calls = ("floe.connect()", "floe.open_snapshot('state')")
    for client in [cluster.start_client(0, *command, PYTHON_PREAMBLE + SCRIPT.format(call)) for call in calls]:
        output, errors = client.communicate(timeout=120)
        assert output.startswith(f"UnavailableError process {cluster.get_process_group(0)}, "), errors
        assert "answered nothing for 30 s" in output
