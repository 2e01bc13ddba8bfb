"""The package's Grafana dashboard and alert rules, against Debian's Prometheus."""

import contextlib
import json
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

from harness.machines import Machines
from harness.processes import get_program, wait_until

EXAMPLE_DIRECTORY = Path(__file__).parents[1] / "packaging" / "examples"
RULES_PATH = EXAMPLE_DIRECTORY / "alerts.yml"


@contextlib.contextmanager
def run_prometheus(machines, node_count, directory):
    """Yields a function that returns the samples of a query."""
    targets = [f"{machines.get_host(node)}:{machines.port + 5}" for node in range(node_count)]
    configuration = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "floe", "static_configs": [{"targets": targets}]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(configuration))
    address = f"{machines.get_host(node_count)}:{machines.port}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def run_query(expression):
        with opener.open(f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}") as reply:
            return json.load(reply)["data"]["result"]

    def is_ready():
        with contextlib.suppress(OSError):
            return len(run_query("up == 1")) == node_count

    options = [f"--config.file={directory}/prometheus.yml", f"--storage.tsdb.path={directory}/data"]
    with subprocess.Popen(["prometheus", *options, f"--web.listen-address={address}"]) as server:
        try:
            wait_until(is_ready, "Prometheus has scraped every node")
            yield run_query
        finally:
            server.terminate()


def test_every_query_of_the_dashboard_has_samples(tmp_path):
    with Machines() as machines:
        machines.initialize(2)
        machines.start(0)
        machines.start(1)
        machines.wait_for_active_nodes(2)
        for name in "running", "paused":
            command = [get_program("floe-bands"), f"--region={name}", "--pages=8"]
            machines.run("run", f"--name={name}", "--tasks=2", "--background", "--", *command)
        machines.run("pause", "paused")
        machines.run("checkpoint")
        with run_prometheus(machines, 2, tmp_path) as run_query:
            dashboard = json.loads((EXAMPLE_DIRECTORY / "grafana-dashboard.json").read_text())
            expressions = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
            expressions += [
                'rate(floe_job_step{name="running"}[1m]) > 0',
                "sum(rate(floe_received_pages_total[1m])) > 0",
                'floe_job_seconds_since_step{name="paused"} == 0',
                'ALERTS{alertname="FloeJobPaused", name="paused"}',
            ]
            for expression in expressions:
                query = expression.replace("$__rate_interval", "1m")
                wait_until(lambda: len(run_query(query)) > 0, f"`{query}` has samples")
            assert run_query('ALERTS{name="running"}') == []


def test_rules_alert_on_stalled_jobs_and_contended_pages(tmp_path):
    values_by_series = {
        'floe_state{state="running"}': "1x60 0x60",
        'floe_job_seconds_since_step{name="hung"}': "0+60x120",
        'floe_job_seconds_since_step{name="healthy"}': "1x120",
        'floe_job_waiting{name="waiting"}': "0x30 1x90",
        'floe_job_waiting{name="healthy"}': "0x30 1x2 0x90",
        'floe_received_pages_total{kind="transfer"}': "0+120000x60 7200000x60",
        'floe_received_pages_total{kind="push"}': "0+120000x120",
    }
    stalled_jobs = [f'ALERTS{{alertname="FloeJobStalled", name="{name}"}}' for name in ["hung", "waiting"]]
    samples_by_time = {"25m": [], "50m": [*stalled_jobs, 'ALERTS{alertname="FloePagesContended"}'], "80m": []}
    expression = 'max by (alertname, name) (ALERTS{alertname=~"FloeJob.*|FloePages.*", alertstate="firing"})'
    test = {
        "interval": "1m",
        "input_series": [{"series": series, "values": values} for series, values in values_by_series.items()],
        "promql_expr_test": [
            {
                "expr": expression,
                "eval_time": time,
                "exp_samples": [{"labels": sample.removeprefix("ALERTS"), "value": 1} for sample in samples],
            }
            for time, samples in samples_by_time.items()
        ],
    }
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
