#!/usr/bin/python3
"""30 battery nodes leave a running job on 64 nodes, while readers among them are killed and an alarm comes.

Each repetition has its own cluster and seed. It fails if the freeze does not complete, a write is lost, or the job does
not resume. The exit code is 1 if any has failed.
"""

import argparse
import sys
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from harness import LocalCluster  # noqa: E402
from harness.detach_cascade import CascadeOptions, run_detach_cascade  # noqa: E402


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=64, help="the mains and the battery nodes together")
    parser.add_argument("--batteries", type=int, default=30)
    parser.add_argument("--seconds", type=float, default=3, help="the interval in which the events fall")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="the seed of the first repetition")
    parser.add_argument("--directory", type=Path, help="the parent of each cluster's directory")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs of each failed repetition")
    arguments = parser.parse_args()
    if not 3 <= arguments.batteries <= arguments.nodes - 3:
        parser.error("--batteries must be at least 3, and leave at least 3 of --nodes on the mains")
    options = CascadeOptions(arguments.nodes - arguments.batteries, arguments.batteries, arguments.seconds)
    failed_seeds = []
    for seed in range(arguments.seed, arguments.seed + arguments.repeats):
        with LocalCluster(arguments.directory) as cluster:
            try:
                report = run_detach_cascade(cluster, options, seed)
                print(f"seed {seed}: the freeze completed in {report['seconds']:.1f} s", flush=True)
            except Exception:
                failed_seeds.append(seed)
                print(f"seed {seed} FAILED: {traceback.format_exc()}", flush=True)
                if arguments.log_directory:
                    arguments.log_directory.mkdir(parents=True, exist_ok=True)
                    logs = cluster.format_logs(line_count=10**6, node_count=arguments.nodes)
                    (arguments.log_directory / f"seed{seed}.log").write_text(logs)
    print(f"{arguments.repeats - len(failed_seeds)} of {arguments.repeats} passed; failed seeds: {failed_seeds}")
    return 1 if failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
