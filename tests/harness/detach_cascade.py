"""Battery nodes leave a running job together, while readers among them are killed at random and an alarm comes."""

import json
import random
import time
from dataclasses import dataclass

from harness.battery import write_supply
from harness.cluster import Json, LocalCluster
from harness.membership import format_node_list
from harness.workload import run_workload, start_workload, start_workload_job

WRITES_PER_STEP = 20
WRITES_PER_WRITER = 300


@dataclass(frozen=True)
class CascadeOptions:
    mains_count: int
    battery_count: int
    #: The batteries run low, the readers die and the alarm comes at random times in about this interval.
    seconds: float
    node_timeout: str = "30s"


def run_detach_cascade(cluster: LocalCluster, options: CascadeOptions, seed: int) -> Json:
    """Asserts that the freeze completes, and that a power-on finds every write and resumes the job.

    A third of the battery nodes host tasks, a sixth have unsaved writes, and the others have only read. Returns the
    report of the freeze.
    """
    generator = random.Random(seed)
    mains_nodes = list(range(options.mains_count))
    battery_nodes = list(range(options.mains_count, options.mains_count + options.battery_count))
    shuffled_nodes = generator.sample(battery_nodes, len(battery_nodes))
    host_count, writer_count = max(len(battery_nodes) // 3, 1), max(len(battery_nodes) // 6, 1)
    hosts = sorted(shuffled_nodes[:host_count] + mains_nodes[::2])
    writers = shuffled_nodes[host_count:][:writer_count]
    readers = shuffled_nodes[host_count:][writer_count:]

    cluster.create(options.mains_count, node_timeout=options.node_timeout)
    cluster.run("up", "--node", format_node_list(battery_nodes), "--battery")
    run_workload(cluster, 0, "fill", region="table", size="2MiB")
    run_workload(cluster, 1, "fill", region="live", size="2MiB")
    start_workload_job(
        cluster, "job", len(hosts), "dirty", "--on", format_node_list(hosts),
        region="job", size=len(hosts) * 2**19, steps=10**9, count=WRITES_PER_STEP, step_seconds="0.05",
    )
    cluster.wait_for_step("job", 3)
    clients = [start_workload(cluster, n, "verify", region=name) for n in readers for name in ("table", "live")]
    clients += [
        start_workload(cluster, node, "dirty", region=f"written{node}", size="1MiB", count=WRITES_PER_WRITER)
        for node in writers
    ]
    for client in clients:
        client.wait()
    live_writer = start_workload(cluster, 1, "dirty", region="live", rate=100)  # It invalidates the readers' copies.
    live_writer.wait_for_count(1)

    # A node notices its battery within half a second, so most deaths fall among the detaches.
    events = [(generator.uniform(0, options.seconds / 2), "drain", node) for node in battery_nodes]
    victims = generator.sample(readers, generator.randint((len(readers) + 1) // 2, len(readers)))
    events += [(generator.uniform(0.1, options.seconds), "kill", node) for node in victims]
    events.append((generator.uniform(0.1, options.seconds), "alarm", 0))
    start_time = time.monotonic()
    for event_time, action, node in sorted(events):
        time.sleep(max(start_time + event_time - time.monotonic(), 0))
        if action == "drain":
            write_supply(cluster, node, status="Discharging", capacity=4)
        elif action == "kill":
            cluster.kill_nodes(node)
        else:
            alarm = cluster.start("--json", "freeze", "--alarm")
    output, errors = alarm.communicate()
    assert alarm.returncode == 0, f"the freeze failed: {output}{errors}"
    report: Json = json.loads(output)
    assert report["result"] == "completed" and not report["interrupted_jobs"], report
    status = cluster.get_status()
    assert status["generation"] == 1, "the space was rolled back"
    frozen_step_index = cluster.get_job("job")["step_index"]

    cluster.cut_power()
    acknowledged_count = live_writer.get_count()
    for node in battery_nodes:
        write_supply(cluster, node, status="Charging", capacity=80)
    cluster.power_on()
    assert run_workload(cluster, 0, "verify", region="live")["versions"][0] >= acknowledged_count
    assert run_workload(cluster, 0, "verify", region="table")["filled_page_count"] == 512
    for node in writers:
        assert run_workload(cluster, 0, "verify", region=f"written{node}")["versions"] == [WRITES_PER_WRITER]
    cluster.wait_for_step("job", frozen_step_index + 2)
    step_count = cluster.run_json("pause", "job")["step_index"]
    versions = run_workload(cluster, 0, "verify", region="job", slices=len(hosts))["versions"]
    assert versions == [step_count * WRITES_PER_STEP] * len(hosts)
    return report
