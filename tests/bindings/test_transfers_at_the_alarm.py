"""Large transfers that are under way at an alarm."""

import time

from harness.installation import PYTHON_PREAMBLE
from harness.workload import run_workload

WRITER_SCRIPT = """
client = floe.connect()
slices = client.open_array("clean", (4, 6, 8 << 20), "u1")[int(sys.argv[1])]
input("ready\\n")
for part in slices:
    threading.Thread(target=client.write, args=(part, np.ones_like(part))).start()
"""


def test_queued_grants_do_not_defeat_the_freeze(installation, cluster):
    cluster.create(5, deadline="10s", memory="512MiB", checkpoint_interval="off")
    run_workload(cluster, 0, "fill", region="clean", size="192MiB")
    cluster.run("checkpoint")
    cluster.set_rates(0, network_rate="10MB/s")
    run_workload(cluster, 0, "fill", size="10MiB")
    command = ["env", f"FLOE_LIBRARY={installation.prefix}/lib/libfloe.so", installation.python, "-uc"]
    writers = [cluster.start_client(index + 1, *command, PYTHON_PREAMBLE + WRITER_SCRIPT, index) for index in range(4)]
    assert [writer.stdout.readline() for writer in writers] == ["ready\n"] * 4
    for writer in writers:
        print(file=writer.stdin, flush=True)
    time.sleep(1)
    assert cluster.run_json("freeze", "--alarm", exit_code=None)["result"] == "completed"
