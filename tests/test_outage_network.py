"""Network faults that coincide with an alarm, on machines in their own network namespaces."""

import json
import shutil
import subprocess
import time

import pytest

from harness.namespaces import NamespacedMachines
from harness.processes import get_program, make_environment, wait_until
from harness.ups import NutServer
from harness.workload import make_workload_command

NODE_COUNT = 7
WRITE_COUNT = 4096


class NamedMachines(NamespacedMachines):
    """The cluster knows its machines by name. They resolve names only through `hosts_file`."""

    def __init__(self) -> None:
        self._uses_names = False
        super().__init__(NODE_COUNT)
        self.hosts_file = self.directory / "etc-hosts"
        lines = [f"{self.get_host(node)} machine{node}.test\n" for node in range(NODE_COUNT)]
        self.hosts_file.write_text("".join(lines) + f"{self.bridge_host} ups.test\n")
        self._uses_names = True

    def get_host(self, node):
        return f"machine{node}.test" if self._uses_names else super().get_host(node)

    def get_command_prefix(self, node):
        mount = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', str(self.hosts_file)]
        return [*super().get_command_prefix(node), *mount]


def start_cluster(machines, deadline="100s", node_count=NODE_COUNT, **options):
    machines.initialize(node_count, deadline=deadline, **options)
    for node in range(node_count):
        machines.start(node)
    machines.wait_for_active_nodes(node_count)


def run_client(machines, node, *arguments):
    environment = make_environment({"FLOE_SOCKET": str(machines.get_directory(node) / "socket")})
    return json.loads(subprocess.check_output([get_program("floe-workload"), *arguments], env=environment, timeout=90))


def set_input_rules(machines, node, rules):
    ruleset = f"flush ruleset\ntable inet test {{\nchain input {{\ntype filter hook input priority 0\n{rules}\n}}\n}}\n"
    subprocess.run([*machines.get_command_prefix(node), "nft", "-f", "-"], input=ruleset, text=True, check=True)


def break_link(machines, first_node, second_node):
    set_input_rules(machines, first_node, f"ip saddr {machines.get_host(second_node)} drop")
    set_input_rules(machines, second_node, f"ip saddr {machines.get_host(first_node)} drop")


def cycle_power(machines):
    machines.cut_power()
    for node in range(NODE_COUNT):
        machines.start(node)
    machines.wait_for_active_nodes(NODE_COUNT)


def test_name_resolution_is_gone_and_packets_were_lost():
    with NamedMachines() as machines:
        # NUT's programs cannot drop the privileges of a mapped root.
        prefix = [*machines.bridge_prefix, "unshare", "--map-user=1", "--map-group=1"]
        with NutServer(machines.bridge_host, prefix) as ups:
            start_cluster(machines, ups=ups.url.replace(machines.bridge_host, "ups.test"))
            run_client(machines, 6, "dirty", "--size=16MiB", f"--count={WRITE_COUNT}")
            hosts = machines.hosts_file.read_text()
            machines.hosts_file.write_text("")
            for node in range(NODE_COUNT):
                set_input_rules(machines, node, "iifname eth0 drop")
            ups.set_status("OB")
            time.sleep(5)
            for node in range(NODE_COUNT):
                set_input_rules(machines, node, "")
            machines.run("wait-safe", "--timeout=60s", node=6)
            assert json.loads(machines.run("--json", "freeze").stdout)["redundancy"] == 2

            machines.hosts_file.write_text(hosts)
            ups.set_status("OL")
            cycle_power(machines)
            assert run_client(machines, 0, "verify")["versions"] == [WRITE_COUNT]


def test_the_link_between_two_writers_is_broken():
    with NamespacedMachines(NODE_COUNT) as machines:
        start_cluster(machines)
        run_client(machines, 5, "dirty", "--size=16MiB", f"--count={WRITE_COUNT}")
        break_link(machines, 5, 6)
        run_client(machines, 6, "dirty", f"--count={2 * WRITE_COUNT}")  # Takes every page from node 5.
        assert "is reachable only through" in machines.read_log(5) + machines.read_log(6)

        assert json.loads(machines.run("--json", "freeze", "--alarm").stdout)["redundancy"] == 2
        cycle_power(machines)
        assert run_client(machines, 5, "verify")["versions"] == [2 * WRITE_COUNT]


@pytest.mark.parametrize("is_leader_reached", [True, False])
def test_writer_reaches_only_one_other_node(is_leader_reached):
    node_count = 20  # A few random relays would seldom include that node.
    writer, reader = 18, 17
    with NamespacedMachines(node_count) as machines:
        start_cluster(machines, deadline="60s", node_count=node_count)
        run_client(machines, writer, "dirty", "--size=64MiB", "--count=16384")
        relay = machines.get_status()["leader"] if is_leader_reached else 16
        peers = [node for node in range(node_count) if node not in (writer, relay)]
        set_input_rules(machines, writer, f"ip saddr {{ {', '.join(map(machines.get_host, peers))} }} drop")
        assert run_client(machines, reader, "verify")["versions"] == [16384]
        assert json.loads(machines.run("--json", "freeze", "--alarm").stdout)["redundancy"] == 2


@pytest.mark.parametrize("writer, reader", [(1, 5), (5, 1)])
def test_two_nodes_with_one_link_each_reach_each_other(writer, reader):
    relay_by_node = {1: 4, 5: 6}
    with NamespacedMachines(NODE_COUNT) as machines:
        start_cluster(machines, deadline="60s", checkpoint_interval="off")
        run_client(machines, writer, "dirty", "--size=4MiB", "--count=1024")
        for node, relay in relay_by_node.items():
            hosts = [machines.get_host(peer) for peer in range(NODE_COUNT) if peer not in (node, relay)]
            set_input_rules(machines, node, f"ip saddr {{ {', '.join(hosts)} }} drop")
        time.sleep(15)  # The duration of the fault. The control lanes change to relays before the first page moves.
        assert run_client(machines, reader, "verify")["versions"] == [1024]


def test_writers_reach_only_the_former_and_the_present_leader():
    node_count, writer, second_writer = 20, 18, 19
    with NamespacedMachines(node_count) as machines:
        start_cluster(machines, deadline="60s", node_count=node_count)
        leader = machines.get_status()["leader"]
        peers = [node for node in range(node_count) if node not in (writer, leader)]
        run_client(machines, writer, "dirty", "--size=1MiB", "--count=256")

        def count_terms():
            return sum(machines.read_log(node).count("leading in term") for node in peers)

        term_count = count_terms()
        drop_peers = f"ip saddr {{ {', '.join(map(machines.get_host, peers))} }} drop"
        set_input_rules(machines, writer, drop_peers)
        set_input_rules(machines, leader, drop_peers)
        wait_until(lambda: count_terms() > term_count, "another node leads")
        set_input_rules(machines, leader, "")
        assert run_client(machines, writer, "verify")["versions"] == [256]
        run_client(machines, second_writer, "dirty", "--region=second", "--size=1MiB", "--count=256")
        kept_nodes = (second_writer, machines.get_status()["leader"])
        hosts = [machines.get_host(node) for node in range(node_count) if node not in kept_nodes]
        set_input_rules(machines, second_writer, f"ip saddr {{ {', '.join(hosts)} }} drop")
        assert run_client(machines, writer, "verify", "--region=second")["versions"] == [256]  # Through both leaders.
        assert json.loads(machines.run("--json", "freeze", "--alarm").stdout)["redundancy"] == 2


def test_freeze_measures_an_append_only_file_behind_a_broken_link():
    with NamespacedMachines(NODE_COUNT) as machines:
        start_cluster(machines, checkpoint_interval="off")
        path = machines.directory / "history"
        path.write_text("before the cut\n")
        program = make_workload_command("dirty", size="1MiB", count=1, steps=10**6, step_seconds=0.02)
        options = ["--name=job", "--tasks=1", "--on=6", "--background", "--append-file", path]
        machines.run("run", *options, "--", *program)
        wait_until(lambda: machines.get_status()["jobs"][0]["step_index"] > 0, "the job ends a step")
        machines.run("pause", "job")
        leader = machines.get_status()["leader"]
        peers = ", ".join(machines.get_host(node) for node in range(6) if node != leader)  # With the job's home.
        set_input_rules(machines, 6, f"ip saddr {{ {peers} }} drop")
        machines.run("freeze", "--alarm")
        set_input_rules(machines, 6, "")
        with path.open("a") as file:
            file.write("after the cut\n")
        machines.run("restore")
        machines.run("resume", "job")
        assert machines.get_status()["jobs"][0]["untruncated_files"] == []
        assert path.read_text() == "before the cut\n"


def test_the_link_between_two_writers_drops_large_packets():
    with NamespacedMachines(NODE_COUNT) as machines:
        start_cluster(machines)
        run_client(machines, 5, "dirty", "--size=1MiB", "--count=256")
        set_input_rules(machines, 6, f"ip saddr {machines.get_host(5)} meta length > 1400 drop")
        assert run_client(machines, 6, "dirty", "--count=512", "--calls", "--timeout-ms=40000")["count"] == 512


def test_writers_behind_one_uplink_share_its_rate():
    writers = range(4, 12)
    with NamespacedMachines(12) as machines:
        for command in [
            "ip link add rack up type bridge",
            "ip link add uplink master rack up type veth peer downlink",
            "ip link set downlink master switch up",
            "tc qdisc add dev uplink root handle 1: htb default 1",
            "tc class add dev uplink parent 1: classid 1:1 htb rate 48mbit quantum 1514",
            *(f"ip link set port{node} master rack" for node in writers),
        ]:
            subprocess.run([*machines.bridge_prefix, *command.split()], check=True)
        start_cluster(machines, deadline="10s", node_count=12)
        for fraction in (0.55, 0.85):  # Half of its limit makes a node probe again. Writeback would measure the uplink.
            nodes = machines.get_status()["nodes"]
            for node in writers:
                page_count = min(int(fraction * nodes[node]["dirty_limit_bytes"]) // 4096, 32768)
                run_client(machines, node, "dirty", f"--region=data{node}", "--size=128MiB", f"--count={page_count}")
            time.sleep(4)
        assert json.loads(machines.run("--json", "freeze", "--alarm", exit_code=None).stdout)["result"] == "completed"


def test_restarted_node_uses_the_member_and_not_the_refused_node_that_its_seeds_name():
    with NamespacedMachines(6) as machines:
        start_cluster(machines, node_count=5)
        run_client(machines, 0, "dirty", "--size=16MiB", f"--count={WRITE_COUNT}")
        machines.run("checkpoint")
        shutil.copytree(machines.authority_directory / "hosts" / machines.get_host(3), machines.get_directory(5))
        configuration = machines.get_directory(5) / "node.toml"
        configuration.write_text(configuration.read_text().replace(machines.get_host(3), machines.get_host(5)))
        machines.cut_power(3)
        machines.start(5)
        wait_until(lambda: machines.get_host(5) in machines.get_status()["nodes"][3]["address"], "the copy has joined")
        machines.wait_for_active_nodes(5)
        machines.start(3)
        wait_until(lambda: "refusing a second node 3" in machines.read_log(0), "the original is refused")
        machines.run("checkpoint")
        machines.cut_power(2)
        machines.start(2)
        wait_until(lambda: machines.run("status", node=2, exit_code=None).returncode == 0, "node 2 answers")
        machines.wait_for_active_nodes(5)
        run_client(machines, 2, "dirty", f"--count={2 * WRITE_COUNT}")
        assert json.loads(machines.run("--json", "freeze", "--alarm").stdout)["result"] == "completed"


def test_copy_of_a_node_behind_a_broken_link_defeats_no_freeze():
    with NamespacedMachines(5) as machines:
        start_cluster(machines, deadline="8s", node_count=4)
        run_client(machines, 3, "dirty", "--size=1MiB", "--count=256")
        shutil.copytree(machines.authority_directory / "hosts" / machines.get_host(3), machines.get_directory(4))
        configuration = machines.get_directory(4) / "node.toml"
        configuration.write_text(configuration.read_text().replace(machines.get_host(3), machines.get_host(4)))
        break_link(machines, machines.get_status()["leader"], 3)
        machines.start(4)
        time.sleep(6)  # The duration of the fault. The handshake with the known address times out after 2 s.
        assert json.loads(machines.run("--json", "freeze", "--alarm", exit_code=None).stdout)["result"] == "completed"


def test_broken_link_of_the_leader_delays_a_freeze_by_at_most_7_seconds():
    with NamespacedMachines(NODE_COUNT) as machines:
        start_cluster(machines, deadline="20s")
        status = machines.get_status()
        peer = next(node["id"] for node in status["nodes"] if node["controller"] and node["id"] != status["leader"])
        run_client(machines, peer, "dirty", "--size=1MiB", "--count=256")
        break_link(machines, status["leader"], peer)
        start_time = time.monotonic()
        machines.run("freeze", "--alarm")
        assert time.monotonic() - start_time < 7.5


def test_eight_broken_links_of_the_leader_lose_no_writer():
    with NamespacedMachines(13) as machines:
        start_cluster(machines, node_count=13, node_timeout="3s")
        status = machines.get_status()
        writers = [node["id"] for node in status["nodes"] if not node["controller"]]
        assert len(writers) == 8
        for node in writers:
            run_client(machines, node, "dirty", f"--region=data{node}", "--size=1MiB", "--count=16")
        set_input_rules(machines, status["leader"], f"ip saddr {{ {', '.join(map(machines.get_host, writers))} }} drop")
        assert json.loads(machines.run("--json", "freeze", "--alarm", node=status["leader"]).stdout)["redundancy"] == 2


def test_a_healed_link_relays_for_the_next_broken_one():
    with NamespacedMachines(3) as machines:
        start_cluster(machines, node_count=3, checkpoint_interval="off")
        leader = machines.get_status()["leader"]
        reader, owner = (node for node in range(3) if node != leader)
        break_link(machines, leader, owner)
        wait_until(lambda: "only through" in machines.read_log(leader) + machines.read_log(owner), "a relay connects")
        for node in (leader, owner):
            set_input_rules(machines, node, "")
        run_client(machines, owner, "dirty", "--size=1MiB", "--count=256")
        break_link(machines, reader, owner)
        assert run_client(machines, reader, "verify")["versions"] == [256]
