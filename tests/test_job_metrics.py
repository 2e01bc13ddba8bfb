"""The metrics of jobs."""

import urllib.request

from harness.machines import Machines


def test_only_a_failure_that_nobody_has_dealt_with_raises_the_alert():
    with Machines() as machines:
        machines.initialize(1)
        machines.start(0)
        machines.wait_for_active_nodes(1)
        for name in ["failed", "removed"]:
            machines.run("run", f"--name={name}", "--tasks=1", "--", "false", exit_code=1)
        machines.run("remove", "removed")
        machines.run("run", "--name=cancelled", "--tasks=1", "--background", "--", "sleep", "1000")
        machines.run("cancel", "cancelled")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://{machines.get_host(0)}:{machines.port + 5}/metrics").read().decode()
    samples = [line for line in text.splitlines() if line.startswith("floe_job_failed")]
    assert samples == ['floe_job_failed{name="cancelled"} 0', 'floe_job_failed{name="failed"} 1']
