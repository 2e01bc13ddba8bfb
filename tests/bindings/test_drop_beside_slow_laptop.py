"""The drop of a dead node, while a laptop with a large manifest leaves over a slow link."""

import pytest

from harness.groups import Notebook
from harness.processes import wait_until

LAPTOP, IDLE_NODE = 5, 4
NODE_TIMEOUT_SECONDS = 5


def wait_for_log(cluster, node, text):
    path = cluster.get_node_directory(node) / "log"
    wait_until(lambda: text in path.read_text(), f"node {node} logs {text!r}")


def convert_to_laptop(installation, cluster, tmp_path):
    """The node saves its scattered pages as a mains node, since a laptop would return them to one."""
    scanner = Notebook(installation, cluster, LAPTOP, "tables")
    assert scanner.run("table = client.open_array('table', (32768, 512), np.uint64)") is None
    assert scanner.run("table[np.random.default_rng(1).choice(32768, 8192, replace=False), 0] = 1") is None
    scanner.process.communicate()
    cluster.run("down")
    path = cluster.get_node_directory(LAPTOP) / "node.toml"
    settings = {"battery": "true", "power_supply_directory": f'"{tmp_path}"'}
    lines = [line for line in path.read_text().splitlines() if line.partition("=")[0].strip() not in settings]
    path.write_text("\n".join([f"{key} = {value}" for key, value in settings.items()] + lines) + "\n")
    cluster.power_on()
    wait_until(lambda: cluster.get_status()["rebuild_progress"] is None, "the laptop's fragments have moved")


@pytest.mark.xfail(reason="H1100: the drop often takes 50 to 90 s", raises=TimeoutError, strict=False)
def test_idle_node_is_dropped_soon_after_its_timeout(installation, cluster, tmp_path):
    cluster.create(6, node_timeout=f"{NODE_TIMEOUT_SECONDS}s")
    convert_to_laptop(installation, cluster, tmp_path)
    assert Notebook(installation, cluster, 1, "ocean").run("words[:4096:512] = 1") is None
    cluster.run("checkpoint", "--group", "ocean")
    cluster.set_rates(LAPTOP, network_rate="100kB/s")
    wait_for_log(cluster, LAPTOP, "reloaded the rates")
    editor = Notebook(installation, cluster, LAPTOP, "ocean")
    assert editor.run("words[[3584, 4096]] = 2") is None
    # The laptop would return idle pages to a mains node.
    assert editor.run("import threading, time") is None
    assert editor.run("rewrite = lambda: [(words.put([3584, 4096], 2), time.sleep(0.02)) for _ in range(999)]") is None
    assert editor.run("threading.Thread(target=rewrite, daemon=True).start()") is None

    leader = cluster.get_status()["leader"]
    cluster.start("detach", LAPTOP)
    wait_for_log(cluster, leader, f"node {LAPTOP} has no tasks and no dirty pages")
    cluster.run("restore", "--group", "ocean")
    cluster.kill_nodes(IDLE_NODE)
    wait_until(
        lambda: cluster.get_status()["nodes"][IDLE_NODE]["dropped"],
        f"node {IDLE_NODE} is dropped",
        timeout=5 * NODE_TIMEOUT_SECONDS,
    )
