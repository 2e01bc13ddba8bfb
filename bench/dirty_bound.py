#!/usr/bin/python3
"""Measures the dirty bound under writers that dirty 10 times what a disk can write within the deadline.

count:    compares each node's dirty bytes, counted from the writers and the disks' files, with its limit.
freezes:  freezes at random moments, compares each time with the deadline and the prediction, restores and verifies.
fit:      compares the speed of a working set that fits the limit with its speed under a limit 1,000 times as high.
overflow: compares the speed of one that does not fit with the roofline, and reports the writers' stalls.
"""

import argparse
import os
import random
import statistics
import sys
import time

from cluster_options import MEGABYTE, add_cluster_options, create_cluster, format_rate, get_roofline_seconds
from harness.cluster import LocalCluster
from harness.dirty_load import Writers, get_segment_sizes, sample_dirty_bytes
from harness.workload import PAGE_SIZE, run_workload

SLOWDOWNS = {"disk": ("disk_rate", 1 / 2), "link": ("network_rate", 2 / 3)}
UNLIMITED_DISK_RATE = 50  # In MB/s. Sizes the writers' ranges if the disks are not throttled.


def choose_page_counts(arguments: argparse.Namespace, skew: str) -> dict[int, int]:
    nodes = random.sample(range(arguments.nodes), arguments.nodes)
    if skew == "zipf":
        nodes = random.choices(nodes, [1 / (rank + 1) for rank in range(len(nodes))], k=len(nodes))
    size = 10 * (arguments.disk_rate or UNLIMITED_DISK_RATE) * MEGABYTE * arguments.deadline
    return dict.fromkeys(nodes[:1] if skew == "one" else nodes, int(size / PAGE_SIZE))


def count_dirty_bytes(arguments: argparse.Namespace) -> bool:
    is_bounded = True
    for skew in arguments.skew:
        with LocalCluster(arguments.directory) as cluster:
            create_cluster(cluster, arguments)
            cluster.disable_features("compression")
            samples = sample_dirty_bytes(Writers(cluster, choose_page_counts(arguments, skew), is_single_pass=True))
        worst = max(samples, key=lambda sample: sample.dirty_bytes / sample.limit_bytes)
        print(f"{skew}: the highest of {len(samples)} samples is {worst.dirty_bytes / worst.limit_bytes:.3f}: {worst}")
        is_bounded &= worst.dirty_bytes <= worst.limit_bytes
    return is_bounded


def run_freeze(cluster: LocalCluster, arguments: argparse.Namespace, skew: str) -> tuple[float, float]:
    """Returns the real and the predicted seconds of one freeze. The real time of a failed one is infinite."""
    page_counts = choose_page_counts(arguments, skew)
    writers = Writers(cluster, page_counts)
    time.sleep(random.uniform(0.05, 1) * arguments.deadline)
    slow_node = random.choice(list(page_counts))
    if arguments.slow:
        key, factor = SLOWDOWNS[arguments.slow]
        cluster.set_rates(slow_node, **{key: format_rate(getattr(arguments, key) * factor)})
        time.sleep(random.choice([0, random.uniform(0, arguments.deadline / 2)]))
    status = cluster.get_status()
    start_time = time.monotonic()
    report = cluster.run_json("freeze", exit_code=None)
    seconds = time.monotonic() - start_time
    counts = writers.kill()
    if arguments.slow:
        cluster.set_rates(slow_node, **{key: format_rate(getattr(arguments, key))})
    predicted_seconds = status["predicted_freeze_seconds"]
    limit = sum(node["dirty_limit_bytes"] for node in status["nodes"])
    print(
        f"{skew}, {len(page_counts)} writers: {seconds:.3f} s, predicted {predicted_seconds:.3f} s; MB dirty "
        f"{status['dirty_bytes'] / MEGABYTE:.1f}, flushed {report['flushed_bytes'] / MEGABYTE:.1f}, "
        f"limit {limit / MEGABYTE:.1f} {report['reason']}",
        file=sys.stderr,
    )
    if report["result"] == "completed":
        cluster.run("restore")
        writers.verify(counts)
    else:
        seconds = float("inf")
    run_workload(cluster, 0, "delete")
    return seconds, predicted_seconds


def measure_freezes(arguments: argparse.Namespace) -> bool:
    with LocalCluster(arguments.directory) as cluster:
        create_cluster(cluster, arguments)
        skews = [arguments.skew[index % len(arguments.skew)] for index in range(arguments.freezes)]
        results = [run_freeze(cluster, arguments, skew) for skew in skews]
    timely_count = sum(seconds <= arguments.deadline for seconds, _ in results)
    ratios = sorted(predicted_seconds / seconds for seconds, predicted_seconds in results)
    print(f"{timely_count} of {len(results)} freezes in time and restored exactly; slowest {max(results)[0]:.3f} s")
    print(
        f"predicted / real: lowest {ratios[0]:.2f}, median {statistics.median(ratios):.2f}, highest {ratios[-1]:.2f}; "
        f"{sum(ratio < 1 for ratio in ratios)} below 1"
    )
    return bool(timely_count == len(results))


def measure_fitting_speed(arguments: argparse.Namespace) -> bool:
    with LocalCluster(arguments.directory) as bounded, LocalCluster(arguments.directory) as unbounded:
        create_cluster(bounded, arguments)
        create_cluster(unbounded, argparse.Namespace(**{**vars(arguments), "deadline": 1000 * arguments.deadline}))
        node = arguments.nodes - 1
        page_count = int(0.9 * bounded.get_status()["nodes"][node]["dirty_limit_bytes"] / PAGE_SIZE)
        rates: dict[LocalCluster, list[float]] = {bounded: [], unbounded: []}
        for cluster in 60 * [bounded, unbounded]:
            report = run_workload(cluster, node, "dirty", size=page_count * PAGE_SIZE, seconds="0.5")
            rates[cluster].append(report["count"] / report["seconds"])
        written_bytes = sum(get_segment_sizes(bounded).values())
    ratio = statistics.median(rates[bounded]) / statistics.median(rates[unbounded])
    print(f"{page_count} pages run at {ratio:.1%} of their unbounded speed, with {written_bytes} bytes of disk writes")
    return written_bytes == 0


def describe_stalls(histogram: list[tuple[int, int]]) -> str:
    """`histogram` has pairs of a duration in milliseconds and a count. Each stall is weighted by its duration."""
    durations = sorted(duration for duration, count in histogram for _ in range(duration * count)) or [0]
    median, high = (durations[len(durations) * percent // 100] for percent in (50, 90))
    return f"50% of the stalled time is in stalls up to {median} ms, 90% up to {high} ms, longest {durations[-1]} ms"


def measure_overflow_speed(arguments: argparse.Namespace) -> bool:
    for skew in arguments.skew:
        with LocalCluster(arguments.directory) as cluster:
            create_cluster(cluster, arguments)
            writers = Writers(cluster, choose_page_counts(arguments, skew))
            time.sleep(arguments.deadline)  # The initial credit is not part of the sustained rate.
            start_time, start_counts = time.monotonic(), writers.get_counts()
            time.sleep(4 * arguments.deadline)
            sizes = [(count - start_counts[node]) * PAGE_SIZE for node, count in writers.get_counts().items()]
            seconds = time.monotonic() - start_time
            reports = [process.stop() for process in writers.processes.values()]
        stalls = describe_stalls([stall for report in reports for stall in report["stall_histogram"]])
        fraction = get_roofline_seconds(arguments, sizes) / seconds
        print(f"{skew}: {sum(sizes) / seconds / MEGABYTE:.1f} MB/s, {fraction:.0%} of the roofline; {stalls}")
    return True


def main() -> None:
    measurements = {
        "count": count_dirty_bytes,
        "freezes": measure_freezes,
        "fit": measure_fitting_speed,
        "overflow": measure_overflow_speed,
    }
    skews = ["one", "zipf", "all"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurement", choices=measurements)
    add_cluster_options(parser, node_count=12, deadline=2)
    parser.add_argument("--skew", nargs="+", choices=skews, default=skews, help="the nodes that write")
    parser.add_argument("--freezes", type=int, default=100, help="the number of freezes, in turn of each skew")
    parser.add_argument("--slow", choices=SLOWDOWNS, help="halve a writer's disk rate, or slow its link by a third")
    arguments = parser.parse_args()
    has_passed = measurements[arguments.measurement](arguments)
    print(f"load average {os.getloadavg()[0]:.0f}")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
