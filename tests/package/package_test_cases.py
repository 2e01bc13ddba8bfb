"""The Debian package under real systemd, udev, logind, NUT and apcupsd. scripts/test-package runs these in order."""

import contextlib
import functools
import json
import os
import re
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import processes
from harness.cluster import Json
from harness.ups import MockApcupsd
from package.virtual_machine import BRIDGE_HOST, TIMEOUT_SECONDS, VirtualMachine, create_bridge

DATA_DIRECTORY = "/usr/share/ferret-vis/data"
MODEL = f"floe-ocean --relief {DATA_DIRECTORY}/etopo120.cdf --winds {DATA_DIRECTORY}/coads_climatology.cdf"
MODEL += " --steps 1500"
NUT_SERVER_FILES = {
    "nut.conf": "MODE=netserver\n",
    "ups.conf": "[ups]\ndriver = dummy-ups\nport = ups.dev\nmode = dummy-once\npollinterval = 1\n",
    "ups.dev": "ups.status: OL\nbattery.runtime: 600\nbattery.charge: 100\n",
    "upsd.conf": "LISTEN 0.0.0.0\n",
    "upsd.users": "[upsmon]\npassword = secret\nupsmon primary\n[admin]\npassword = secret\nactions = SET\n",
}

pytestmark = pytest.mark.timeout(1800)
wait_until = functools.partial(processes.wait_until, timeout=TIMEOUT_SECONDS)


def run_concurrently(function: Callable[[VirtualMachine], object], machines: Sequence[VirtualMachine]) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(function, machines))


def boot_machines(machines: Sequence[VirtualMachine]) -> None:
    run_concurrently(VirtualMachine.power_on, machines)
    run_concurrently(VirtualMachine.wait_for_login, machines)


def wait_for_node_states(machine: VirtualMachine, *states: str) -> Json:
    def get_matching_status():
        status = machine.get_status()
        is_match = status.get("state") == "running" and [node["state"] for node in status["nodes"]] == list(states)
        return status if is_match else None

    return wait_until(get_matching_status, f"the nodes are {states}")


@pytest.fixture(scope="module")
def machines() -> Iterator[list[VirtualMachine]]:
    """Two machines for the cluster, and a laptop."""
    create_bridge()
    directory = Path(os.environ["FLOE_LOG_DIRECTORY"])
    with contextlib.ExitStack() as stack:
        machines = [stack.enter_context(contextlib.closing(VirtualMachine(index + 1, directory))) for index in range(3)]
        boot_machines(machines)
        yield machines


def test_the_package_installs(machines):
    def install_package(machine: VirtualMachine) -> None:
        machine.write_file("floe.deb", Path(os.environ["FLOE_PACKAGE"]).read_bytes())
        machine.install("./floe.deb")
        # Debian's installer writes this line on a machine with DHCP.
        machine.run(f"systemctl disable --now etcd; sed -i 's/.* {machine.name}$/127.0.1.1 {machine.name}/' /etc/hosts")

    run_concurrently(install_package, machines)
    machine = machines[0]
    permissions = machine.run("stat -c '%U:%G %a' /dev/userfaultfd /var/lib/floe").stdout
    assert permissions.splitlines() == ["root:floe 660", "floe:floe 700"]
    assert machine.run("systemctl is-active floe", exit_code=3).stdout == "inactive\n"
    assert machine.run("systemd-analyze verify floe.service").stderr == ""
    assert "kernel-mode faults are permitted" in machine.run_floe("doctor")
    assert machine.run("man --warnings floe floe-ocean").stderr == ""
    script = 'source /usr/share/bash-completion/completions/floe; COMP_WORDS=(floe wait-); COMP_CWORD=1; _floe floe'
    assert machine.run(f"set +e; {script}; echo $COMPREPLY").stdout == "wait-safe\n"


def test_the_commands_that_init_prints_start_the_cluster(machines):
    options = "--ups nut://192.0.2.1/ups --memory 512MiB --node-timeout 5m"
    output = machines[0].run(f"echo 'node[1-2]' > hosts; floe init --hosts hosts --out 'the lab' {options}").stdout
    machines[0].run(output.partition("\n\n")[2])
    assert "silent" in wait_for_node_states(machines[0], *["active"] * 2)["unprotected_reason"]
    assert machines[1].run("systemctl show floe -P FragmentPath").stdout.endswith("lib/systemd/system/floe.service\n")
    machines[1].run("head -c 1M /dev/urandom > /var/tmp/bytes")
    machines[1].run_floe("import bytes /var/tmp/bytes")


def test_stopping_the_service_freezes_two_nodes_until_it_starts_and_a_crash_restarts_it(machines):
    machines[1].run("systemctl stop floe")
    assert machines[1].run("systemctl show floe -P Result").stdout == "success\n"
    assert machines[0].get_status()["state"] == "frozen"  # A detach would leave the cuts on one disk.
    machines[1].run("systemctl start floe")
    assert wait_for_node_states(machines[0], *["active"] * 2)["generation"] == 1

    machines[0].run_floe("checkpoint")
    machines[1].run("systemctl kill --kill-whom=main --signal=KILL floe")
    wait_until(lambda: "dropped node 1" in machines[0].run("journalctl -u floe").stdout, "the leader drops node 1")
    assert wait_for_node_states(machines[0], *["active"] * 2)["generation"] == 1
    assert machines[1].run("systemctl show floe -P NRestarts").stdout == "1\n"
    machines[1].run_floe("export bytes copy")
    machines[1].run("cmp /var/tmp/bytes /var/lib/floe/copy")


def test_a_job_survives_a_power_loss_and_a_halt_by_upsmon(machines):
    def configure_nut(machine: VirtualMachine) -> None:
        for name, text in NUT_SERVER_FILES.items():
            machine.write_file(f"/etc/nut/{name}", text.encode())
        edits = "s/10.0.0.1/192.0.2.1/" + ("; s/ secondary/ primary/" if machine is nodes[0] else "")
        machine.run(f"sed '{edits}' /usr/share/doc/floe/examples/upsmon.conf > /etc/nut/upsmon.conf")
        machine.run("systemctl restart nut-driver-enumerator nut-server nut-monitor; sync")

    def wait_for_step(step_index: int) -> None:
        def has_reached_step() -> bool:
            return any(job["step_index"] >= step_index for job in nodes[0].get_status().get("jobs", []))

        wait_until(has_reached_step, f"the model reaches step {step_index}")

    nodes = machines[:2]
    run_concurrently(configure_nut, nodes)
    wait_until(lambda: nodes[0].get_status()["protected"], "the nodes hear the UPS")
    nodes[0].run_floe(f"run --name ocean --tasks 2 --background -- {MODEL} --output ocean.nc")
    wait_for_step(5)
    nodes[0].run_floe("checkpoint")
    run_concurrently(VirtualMachine.cut_power, nodes)
    boot_machines(nodes)
    generation = wait_for_node_states(nodes[0], *["active"] * 2)["generation"]

    wait_until(lambda: nodes[0].get_status()["protected"], "the nodes hear the UPS")
    nodes[0].run("upsrw -s 'ups.status=OB LB' -u admin -p secret ups")
    run_concurrently(VirtualMachine.wait_for_halt, nodes)
    boot_machines(nodes)
    assert wait_for_node_states(nodes[0], *["active"] * 2)["generation"] == generation + 1
    last_cut = json.loads(nodes[0].run_floe("cuts --json"))["cuts"][-1]
    assert (last_cut["kind"], last_cut["jobs"][0]["state"]) == ("freeze", "running")
    reference = machines[2].run(f"{MODEL} --reference --output reference.nc").stdout
    nodes[0].run_floe("wait ocean")
    assert re.findall(r"sha256=\w+", nodes[0].run_floe("logs ocean")) == re.findall(r"sha256=\w+", reference) != []
    nodes[1].run_floe("export bytes copy")
    nodes[1].run("cmp /var/tmp/bytes /var/lib/floe/copy")


def test_an_invited_laptop_joins(machines):
    laptop = machines[2]
    laptop.run("echo InhibitDelayMaxSec=120 >> /etc/systemd/logind.conf; systemctl restart systemd-logind")
    machines[0].run("floe invite --cluster 'the lab' node3 --battery --out node3.toml")
    machines[0].run("scp -p node3.toml node3:/var/lib/floe/node.toml")
    laptop.run("chown floe: /var/lib/floe/node.toml; systemctl enable --now floe")
    wait_for_node_states(machines[0], *["active"] * 3)
    assert "warning  logind" not in laptop.run_floe("doctor", exit_code=1)  # The error is that there is no battery.


def test_logind_waits_for_the_laptop_to_detach_before_a_suspend_and_a_shutdown(machines):
    def wait_for_laptop(state: str) -> None:
        status = wait_for_node_states(machines[0], *["active"] * 2, state)
        assert status["generation"] == generation

    laptop = machines[2]
    generation = wait_for_node_states(machines[0], *["active"] * 3)["generation"]
    laptop.run("systemctl suspend", exit_code=None)
    wait_for_laptop("detached")
    wait_until(lambda: laptop.wake_up() or machines[0].get_status()["nodes"][2]["state"] == "active", "it rejoins")
    log = laptop.run("journalctl --boot --output cat").stdout
    assert re.search(r"about to suspend.*Entering sleep state.*rejoining", log, re.DOTALL)
    assert "inhibitor timeout" not in log

    laptop.run("systemctl poweroff", exit_code=None)
    laptop.wait_for_halt()
    wait_for_laptop("detached")
    boot_machines([laptop])
    wait_for_laptop("active")
    assert laptop.run("systemd-inhibit --list | grep -c Floe").stdout == "2\n"
    assert laptop.run("journalctl --boot -1 -u floe | grep -c 'about to suspend or shut down'").stdout == "2\n"


def test_an_upgrade_leaves_the_node_running_and_a_removal_detaches_it(machines):
    laptop = machines[2]
    process_id = laptop.run("systemctl show floe -P MainPID").stdout
    laptop.install("./floe.deb")
    assert laptop.run("systemctl show floe -P MainPID").stdout == process_id
    laptop.run("systemctl restart floe")
    wait_for_node_states(machines[0], *["active"] * 3)

    laptop.run("python3 -c 'import floe'; apt-get remove --yes floe")
    wait_for_node_states(machines[0], *["active"] * 2, "detached")
    assert "Keeping /var/lib/floe" in laptop.run("apt-get purge --yes floe").stdout
    assert laptop.run("find /usr /etc -iname '*floe*'").stdout == ""


def test_apcupsd_reports_an_outage_and_the_mains(machines):
    """The real daemon's `net` driver reads its UPS from a mock, as it would from another machine's daemon."""
    machine = machines[2]
    with MockApcupsd(BRIDGE_HOST) as master:
        master.variables |= {"STATFLAG": "0x05000008", "TIMELEFT": "10.0 Minutes"}
        machine.install("apcupsd ./floe.deb")
        device = master.url.removeprefix("apcupsd://")
        settings = f"UPSCABLE ether\nUPSTYPE net\nDEVICE {device}\nPOLLTIME 1\nNETSERVER on\nNISIP 127.0.0.1\n"
        machine.write_file("/etc/apcupsd/apcupsd.conf", f"## apcupsd.conf v1.1 ##\n{settings}".encode())
        machine.run("systemctl restart apcupsd; export FLOE_CLUSTER=local; floe up --nodes 1 --ups apcupsd://localhost")

        def wait_for_status(**expected: object) -> None:
            def is_match() -> bool:
                return expected.items() <= json.loads(machine.run("floe status --cluster local --json").stdout).items()

            wait_until(is_match, f"the status has {expected}")

        wait_for_status(protected=True)
        master.variables |= {"STATUS": "ONBATT ", "STATFLAG": "0x05060010"}
        wait_for_status(state="frozen")
        master.variables |= {"STATUS": "ONLINE ", "STATFLAG": "0x05000008"}
        wait_for_status(state="running", protected=True)
    wait_for_status(protected=False)


def test_powering_off_all_machines_together_loses_no_write(machines):
    nodes = machines[:2]
    nodes[1].run_floe("import last /usr/bin/floe")
    run_concurrently(lambda machine: machine.run("systemctl poweroff", exit_code=None), nodes)
    run_concurrently(VirtualMachine.wait_for_halt, nodes)
    boot_machines(nodes)
    wait_until(lambda: nodes[0].get_status().get("state") == "running", "the cluster is restored")
    nodes[0].run_floe("export last copy")
    nodes[0].run("cmp /usr/bin/floe /var/lib/floe/copy")
