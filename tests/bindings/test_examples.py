"""Each example gives the same bits through a detach and a power cut as in an uninterrupted run."""

import numpy as np

from harness import wait_until
from harness.installation import CHECKOUT

EXAMPLES = CHECKOUT / "examples"


def start_example(installation, cluster, node_count, command):
    cluster.create(node_count)
    installation.run_job(cluster.directory, "--name=model", "--tasks=4", "--background", "--", *command)


def wait_for_progress(cluster):
    def has_advanced_or_ended():
        job = cluster.get_job("model")
        return job["step_index"] >= step_index + 3 or job["state"] != "running"

    step_index = cluster.get_job("model")["step_index"]
    wait_until(has_advanced_or_ended, f"the job passes step {step_index + 3}")


def interrupt_example(cluster):
    """Detaches a node and cuts the power. Returns False if the job was done before the power cut."""
    wait_for_progress(cluster)
    cluster.run("detach", 3)
    cluster.kill_nodes(3)
    cluster.wipe_disks(3)
    wait_for_progress(cluster)
    cluster.run("freeze")
    is_done = cluster.get_job("model")["state"] == "done"
    cluster.cut_power()
    cluster.power_on()
    return not is_done


def collect_result(cluster, region):
    cluster.run("wait", "model")
    cluster.run("export", region, cluster.directory / "result")
    return cluster.run("logs", "model").stdout, (cluster.directory / "result").read_bytes()


def compare_runs(installation, make_cluster, make_command, region, step_count):
    """Lengthens the run until it outlasts both interruptions. Returns its step count, output and final `region`."""
    while True:
        interrupted = make_cluster()
        start_example(installation, interrupted, 4, make_command(step_count, "interrupted"))
        if interrupt_example(interrupted):
            break
        step_count *= 4
    reference = make_cluster()
    start_example(installation, reference, 1, make_command(step_count, "reference"))
    result = collect_result(reference, region)
    assert collect_result(interrupted, region) == result
    return step_count, *result


def test_implicit_heat(installation, make_cluster):
    size = 62
    program = installation.build_project(EXAMPLES / "implicit_heat") / "implicit_heat"
    step_count, output, data = compare_runs(
        installation, make_cluster, lambda step_count, _: (program, size, step_count), "temperature", 100
    )
    assert len(output.splitlines()) == step_count // 10
    new, old = np.frombuffer(data).reshape(2, size + 2, size + 2)
    y, x = np.ogrid[1:size + 1, 1:size + 1]
    centre = size * (0.5 + 0.5j + 0.3 * np.exp(1j * (step_count - 1) / 20))
    source = np.maximum(0, 1 - np.abs(x + 1j * y - centre) ** 2 / (0.1 * size) ** 2)
    image = 9 * new[1:-1, 1:-1] - 2 * (new[:-2, 1:-1] + new[2:, 1:-1] + new[1:-1, :-2] + new[1:-1, 2:])
    assert np.allclose(image, old[1:-1, 1:-1] + source, rtol=0, atol=1e-5)


def test_waves(installation, make_cluster, tmp_path):
    def make_command(step_count, run_name):
        options = ("--size=128", f"--steps={step_count}", f"--history={tmp_path}/{run_name}-{step_count}")
        return installation.python, EXAMPLES / "waves" / "waves.py", *options

    step_count, output, _ = compare_runs(installation, make_cluster, make_command, "surface", 6000)
    records, expected_records = (
        {path.name: path.read_bytes() for path in (tmp_path / f"{run_name}-{step_count}").iterdir()}
        for run_name in ("interrupted", "reference")
    )
    assert records == expected_records
    assert len(output.splitlines()) == len(set(records.values())) == step_count // 100 - 1
