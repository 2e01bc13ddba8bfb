"""Each example gives the same bits through a detach and a power cut as in an uninterrupted run."""

import numpy as np

from harness.installation import CHECKOUT

EXAMPLES = CHECKOUT / "examples"


def run_example(installation, cluster, command, region, is_interrupted):
    """Returns the job's output and the final contents of `region`."""
    cluster.create(4 if is_interrupted else 1)
    installation.run_job(cluster.directory, "--name=model", "--tasks=4", "--background", "--", *command)
    if is_interrupted:
        cluster.wait_for_step("model", 3)
        cluster.run("detach", 3)
        cluster.kill_nodes(3)
        cluster.wipe_disks(3)
        cluster.wait_for_step("model", cluster.get_job("model")["step_index"] + 3)
        cluster.run("freeze")
        assert cluster.get_job("model")["state"] == "running", "the job ended before the power cut"
        cluster.cut_power()
        cluster.power_on()
    cluster.run("wait", "model")
    cluster.run("export", region, cluster.directory / "result")
    return cluster.run("logs", "model").stdout, (cluster.directory / "result").read_bytes()


def test_implicit_heat(installation, make_cluster):
    size, step_count = 62, 100
    command = (installation.build_project(EXAMPLES / "implicit_heat") / "implicit_heat", size, step_count)
    output, data = run_example(installation, make_cluster(), command, "temperature", is_interrupted=False)
    assert run_example(installation, make_cluster(), command, "temperature", is_interrupted=True) == (output, data)

    assert len(output.splitlines()) == step_count // 10
    new, old = np.frombuffer(data).reshape(2, size + 2, size + 2)
    y, x = np.ogrid[1:size + 1, 1:size + 1]
    centre = size * (0.5 + 0.5j + 0.3 * np.exp(1j * (step_count - 1) / 20))
    source = np.maximum(0, 1 - np.abs(x + 1j * y - centre) ** 2 / (0.1 * size) ** 2)
    image = 9 * new[1:-1, 1:-1] - 2 * (new[:-2, 1:-1] + new[2:, 1:-1] + new[1:-1, :-2] + new[1:-1, 2:])
    assert np.allclose(image, old[1:-1, 1:-1] + source, rtol=0, atol=1e-5)


def test_waves(installation, make_cluster, tmp_path):
    step_count = 6000
    results = []
    for is_interrupted in (False, True):
        history = tmp_path / str(is_interrupted)
        command = (EXAMPLES / "waves" / "waves.py", "--size=128", f"--steps={step_count}", "--history", history)
        result = run_example(installation, make_cluster(), (installation.python, *command), "surface", is_interrupted)
        results.append((*result, {path.name: path.read_bytes() for path in history.iterdir()}))
    assert results[0] == results[1]
    output, _, records = results[0]
    assert len(output.splitlines()) == len(set(records.values())) == step_count // 100 - 1
