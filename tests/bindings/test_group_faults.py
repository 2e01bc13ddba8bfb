"""A fault campaign with groups: each fault rolls back exactly the groups that it must, to their own last cuts."""

import os
import random
import time

import pytest

from harness.groups import Notebook, list_processes, start_bands, wait_for_progress
from harness.processes import wait_until

NODE_COUNT = 6
CLIENT_GROUPS = ("default", "a", "b")
JOB_NODES = {"ocean": "0,1", "ice": "2,3"}
FAULTS = (
    "restore_group",
    "kill_client_node",
    "kill_job_host",
    "kill_leader_during_restore",
    "cut_power",
    "cut_power_after_freeze",
    "cut_power_during_restore",
)


class GroupCampaign:
    """Has a plain client in each of CLIENT_GROUPS and a job in each of JOB_NODES. Only it requests cuts."""

    def __init__(self, installation, cluster, seed):
        self.installation, self.cluster, self.random = installation, cluster, random.Random(seed)
        cluster.create(NODE_COUNT, node_timeout="5s", checkpoint_interval="off")
        self.notebooks, self.client_nodes = {}, {}
        for group in CLIENT_GROUPS:
            self.connect_client(group)
        for name, nodes in JOB_NODES.items():
            start_bands(cluster, name, nodes)
        cluster.run("checkpoint")
        self.values, self.saved_values = dict.fromkeys(CLIENT_GROUPS, 0), dict.fromkeys(CLIENT_GROUPS, 0)
        self.last_value, self.processes = 0, {}

    def connect_client(self, group):
        self.client_nodes[group] = self.random.randrange(NODE_COUNT)
        self.notebooks[group] = Notebook(self.installation, self.cluster, self.client_nodes[group], group)

    def write_value(self, group):
        self.last_value += 1
        self.notebooks[group].fill(self.last_value)
        self.values[group] = self.last_value

    def run_load(self):
        """Leaves every client with unsaved writes, and the groups with last cuts of different instants."""
        for group in self.random.sample([*CLIENT_GROUPS, *JOB_NODES], 3):
            if group in CLIENT_GROUPS:
                self.write_value(group)
                self.saved_values[group] = self.values[group]
            self.cluster.run("checkpoint", "--group", group)
        for group in CLIENT_GROUPS:
            self.write_value(group)
        self.processes = {name: list_processes(self.cluster, name) for name in JOB_NODES}

    def list_changed_groups(self, node):
        jobs = [name for name, processes in self.processes.items() if node in dict(processes)]
        return jobs + [group for group in CLIENT_GROUPS if self.client_nodes[group] == node]

    def check_groups(self, rolled_back_groups, uncertain_group=None):
        """`uncertain_group` may have been rolled back or not."""
        for group in CLIENT_GROUPS:
            if group == uncertain_group and self.notebooks[group].read_values() == [self.values[group]]:
                continue
            if group in rolled_back_groups or group == uncertain_group:
                self.values[group] = self.saved_values[group]
                self.connect_client(group)
            assert self.notebooks[group].read_values() == [self.values[group]], group
        for name in JOB_NODES:
            wait_for_progress(self.cluster, name)
            if name != uncertain_group:
                has_restarted = list_processes(self.cluster, name) != self.processes[name]
                assert has_restarted == (name in rolled_back_groups), name

    def start_restore(self):
        group = self.random.choice([*CLIENT_GROUPS, *JOB_NODES])
        command = self.cluster.start("restore", "--group", group)
        time.sleep(self.random.uniform(0, 0.1))
        return group, command

    def recover_node(self, node, uncertain_group=None):
        """Follows the status's advice about the dead `node`, checks every group, and restarts the node."""
        changed_groups = self.list_changed_groups(node)

        def is_dropped():
            status = self.cluster.get_status()
            if status["state"] == "degraded" and "`floe restore --group" in status["reason"]:
                arguments = status["reason"].split("`floe restore ")[1].split("`")[0].split()
                assert set(arguments[1::2]) <= set(changed_groups) & set(CLIENT_GROUPS)
                self.cluster.run("restore", *arguments)
            return status["state"] == "running" and status["nodes"][node]["dropped"]

        wait_until(is_dropped, f"node {node} is dropped")
        self.cluster.run("up", "--node", node)
        self.check_groups(changed_groups, None if uncertain_group in changed_groups else uncertain_group)

    def restore_group(self):
        group, command = self.start_restore()
        assert command.wait() == 0
        self.check_groups([group])

    def kill_client_node(self):
        node = self.client_nodes[self.random.choice(CLIENT_GROUPS)]
        self.cluster.kill_nodes(node)
        self.recover_node(node)

    def kill_job_host(self):
        node, _ = self.random.choice(self.processes[self.random.choice(list(JOB_NODES))])
        self.cluster.kill_nodes(node)
        self.recover_node(node)

    def kill_leader_during_restore(self):
        leader = self.cluster.get_status()["leader"]
        group = self.random.choice(CLIENT_GROUPS)  # The new hosts of a restored job would be unknown.
        command = self.cluster.start("restore", "--group", group)
        time.sleep(self.random.uniform(0, 0.1))
        self.cluster.kill_nodes(leader)
        exit_code = command.wait()
        if exit_code == 0:
            assert self.notebooks[group].read_values() != [self.values[group]]
        self.recover_node(leader, group)

    def cut_power(self):
        self.cluster.cut_power()
        self.cluster.power_on()
        self.check_groups([*CLIENT_GROUPS, *JOB_NODES])

    def cut_power_after_freeze(self):
        self.cluster.run("freeze", "--alarm")
        self.saved_values = dict(self.values)
        self.cut_power()

    def cut_power_during_restore(self):
        _, command = self.start_restore()
        self.cluster.cut_power()
        command.kill()
        self.cut_power()


@pytest.mark.parametrize("seed", os.environ.get("FLOE_GROUP_SEEDS", "1").split())
def test_each_fault_rolls_back_only_the_groups_that_it_must(installation, cluster, seed):
    campaign = GroupCampaign(installation, cluster, seed)
    for fault in campaign.random.sample(FAULTS, len(FAULTS)):
        print(f"fault: {fault}")
        campaign.run_load()
        getattr(campaign, fault)()
        wait_until(lambda: cluster.get_status()["redundancy"] == 2, "the lost disk is rebuilt")
