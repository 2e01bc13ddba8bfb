"""Groups checkpoint, fail and restore separately."""

import signal
import time

import pytest

from harness.groups import Notebook, list_processes, start_bands, wait_for_progress
from harness.processes import get_program, wait_until

OPTIONS = {"node_timeout": "5s", "checkpoint_interval": "off"}


@pytest.fixture
def open_notebook(installation, cluster):
    return lambda node, group: Notebook(installation, cluster, node, group)


def get_last_cuts(cluster):
    return {group["name"]: group["last_cut"] for group in cluster.get_status()["groups"]}


def get_node_state(cluster, node):
    return cluster.get_status()["nodes"][node]["state"]


def test_sharing_between_groups_is_refused(cluster, open_notebook, tmp_path):
    cluster.create(2, **OPTIONS)
    owner, other = open_notebook(0, "a"), open_notebook(0, "default")
    owner.fill(7)
    address = owner.run("result = words.ctypes.data")
    other.run(f"import ctypes; foreign = np.ctypeslib.as_array((ctypes.c_uint64 * 512).from_address({address}))")
    for call in (
        "open_array('a')",
        "open_array('a', 1 << 20, np.uint64)",
        "delete_region('a')",
        "read(foreign)",
        "write(foreign, 1)",
        "discard(foreign)",
    ):
        assert other.run(f"client.{call}") == "InvalidArgumentError", call
    assert other.run("result = int(floe.read_array('a', dtype=np.uint64, cut=floe.NOW)[0])") == 7
    assert other.run("foreign[0] = 1") == -signal.SIGBUS
    assert owner.read_values() == [7]

    (tmp_path / "input").write_bytes(b"x" * 4096)
    cluster.run("import", "--group", "b", "imported", tmp_path / "input")
    regions = {region["name"]: region["group"] for region in cluster.get_status()["regions"]}
    assert regions == {"a": "a", "default": "default", "imported": "b"}
    cluster.run("export", "imported", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == b"x" * 4096
    cluster.run("delete", "imported")
    cluster.run("checkpoint", "--group", "a b", exit_code=2)
    assert "no region and no job" in cluster.run("checkpoint", "--group", "c", exit_code=1).stdout


def test_power_cut_gives_each_group_its_own_newest_cut(cluster, open_notebook, tmp_path):
    cluster.create(4, **OPTIONS)
    notebooks = {group: open_notebook(node, group) for node, group in enumerate(("default", "a", "b"))}
    for notebook in notebooks.values():
        notebook.fill(1)
    whole_cut = cluster.run_json("checkpoint")["cut"]
    for value in range(2, 6):
        for notebook in notebooks.values():
            notebook.fill(value)
        cut = notebooks["a"].run("result = client.checkpoint()")
        if value == 2:
            cluster.run("checkpoint", "--group", "b")
    assert get_last_cuts(cluster) == {"default": whole_cut, "a": cut, "b": whole_cut + 2}
    cuts = {cut["id"] - whole_cut: cut["groups"] for cut in cluster.run_json("cuts")["cuts"]}
    assert cuts == {0: ["default", "b"], 2: ["b"], 4: ["a"], 5: ["a"]}
    assert "--group default --group b" in cluster.run("restore", "--cut", whole_cut, exit_code=1).stderr
    assert notebooks["a"].run("result = int(floe.read_array('b', dtype=np.uint64)[0])") == 2
    assert cluster.run_json("verify")["restorable"]

    cluster.cut_power()
    cluster.wipe_disks(1, 2)
    cluster.power_on()
    assert [open_notebook(0, group).read_values() for group in notebooks] == [[1], [5], [2]]


def test_name_stays_with_its_group_until_a_cut_lacks_it(cluster, open_notebook):
    cluster.create(1, **OPTIONS)
    first, second = open_notebook(0, "a"), open_notebook(0, "b")
    first.run("client.open_array('x', 1, np.uint64); client.checkpoint(); client.delete_region('x')")
    assert second.run("client.open_array('x', 1, np.uint64)") is not None
    cut = first.run("result = client.checkpoint()")
    assert second.run("client.open_array('x', 1, np.uint64)") is None
    assert "of group b has the name" in cluster.run("restore", "--group", "a", "--cut", cut - 1, exit_code=1).stderr

    start_bands(cluster, "job", "0")
    cluster.run("cancel", "job")
    command = ("run", "--name", "job", "--group", "b", "--tasks", 1, "--background", "--", "sleep", 1000)
    assert "floe checkpoint --group job" in cluster.run(*command, exit_code=1).stderr
    cluster.run("checkpoint", "--group", "job")
    cluster.run(*command)
    cluster.run("checkpoint", "--group", "b")
    cluster.cut_power()
    assert [(job["name"], job["group"]) for job in cluster.power_on()["jobs"]] == [("job", "b")]


def test_region_is_created_after_another_group_has_deleted_the_newest(cluster, tmp_path):
    cluster.create(1, checkpoint_interval="off")
    for name in ("old", "new"):
        (tmp_path / name).write_text(name)
    cluster.run("import", "old", tmp_path / "old")
    cluster.run("checkpoint")
    cluster.run("delete", "old")
    cluster.run("import", "new", tmp_path / "new", "--group", "other")
    cluster.run("restore", "--group", "default")
    for name in ("old", "new"):
        cluster.run("export", name, tmp_path / f"exported_{name}")
        assert (tmp_path / f"exported_{name}").read_text() == name


def test_restore_of_a_group_leaves_the_others_running(cluster, open_notebook):
    cluster.create(3, **OPTIONS)
    start_bands(cluster, "ocean", "0,1,2")
    start_bands(cluster, "ice", "1,2")
    processes = list_processes(cluster, "ocean")
    restored, kept = open_notebook(1, "a"), open_notebook(1, "b")
    restored.fill(1)
    cut = cluster.run_json("checkpoint", "--group", "a")["cut"]
    restored.fill(2)
    cluster.run("checkpoint", "--group", "a")
    restored.run("client.open_array('later', 1, np.uint64)")
    kept.fill(3)

    assert cluster.run_json("restore", "--group", "a", "--cut", cut) == {"cut": cut, "generation": 1, "groups": ["a"]}
    assert restored.read_values() == "RolledBackError"
    assert restored.run("words[0]") == -signal.SIGBUS
    assert open_notebook(2, "a").read_values() == [1]
    assert "later" not in [region["name"] for region in cluster.get_status()["regions"]]

    cluster.run("checkpoint", "--group", "ice")
    saved_step = cluster.run_json("cuts")["cuts"][-1]["jobs"][0]["step_index"]
    wait_for_progress(cluster, "ice")
    cluster.run("restore", "--group", "ice", "--paused")
    job = cluster.get_job("ice")
    assert (job["state"], job["step_index"]) == ("paused", saved_step)
    cluster.run("resume", "ice")
    wait_for_progress(cluster, "ice")
    wait_for_progress(cluster, "ocean")
    assert list_processes(cluster, "ocean") == processes
    assert kept.read_values() == [3]

    cluster.cut_power()
    cluster.power_on()
    assert open_notebook(0, "a").read_values() == [1]


def test_failed_job_restarts_by_its_advice_with_each_record_once(cluster, jobs):
    cluster.create(2, **OPTIONS)
    step = """
        if exists(os.environ["FLOE_JOB_NAME"] + ".crash"):
            os._exit(1)
        with open(os.environ["FLOE_JOB_NAME"] + ".txt", "a") as file:
            print(task.step_index, file=file)
    """
    crashing = jobs.start_job("crashing", "--group", "a", "--tasks", 1, step=step)
    jobs.start_job("other", "--tasks", 1, step=step)
    processes = list_processes(cluster, "other")
    for _ in range(2):
        cluster.run("checkpoint", "--group", "a")
        jobs.wait_for_progress("crashing")
        jobs.create_files("crashing.crash")
        advice = cluster.run("wait", "crashing", exit_code=1).stderr
        (jobs.directory / "crashing.crash").unlink()
        commands = [line.split()[1:] for line in advice.splitlines() if line.startswith("  floe ")]
        assert commands[0][:3] == ["restore", "--group", "a"]
        for command in commands:
            cluster.run(*command)
        jobs.wait_for_progress("crashing")
    assert list_processes(cluster, "other") == processes
    assert crashing.wait() == 1
    jobs.create_files("crashing.done", "other.done")
    for name in ("crashing", "other"):
        step_count = cluster.run_json("wait", name)["step_index"] + 1
        assert (jobs.directory / f"{name}.txt").read_text().split() == [str(index) for index in range(step_count)]


def test_endless_step_blocks_only_the_checkpoints_of_its_group(cluster, jobs):
    cluster.create(2, checkpoint_interval="1s")
    jobs.start_job("endless", "--tasks", 1, step="task.step_index == 1 and wait_for_file('proceed')")
    start_bands(cluster, "ocean", "0,1")
    request = cluster.start("checkpoint", "--group", "default")
    first_cut = cluster.run_json("checkpoint", "--group", "ocean")["cut"]
    wait_until(lambda: get_last_cuts(cluster)["ocean"] >= first_cut + 2, "two periodic checkpoints complete")
    wait_for_progress(cluster, "ocean")
    assert get_last_cuts(cluster)["default"] < first_cut
    jobs.create_files("proceed")
    assert request.wait() == 0


@pytest.mark.parametrize("victim", [0, 4])
def test_death_of_a_node_rolls_back_only_the_groups_that_it_has_changed(cluster, open_notebook, victim):
    cluster.create(5, **OPTIONS)
    start_bands(cluster, "ocean", f"3,{victim}")
    start_bands(cluster, "ice", "1,2")
    notebook = open_notebook(1, "notes")
    notebook.fill(1)
    processes = list_processes(cluster, "ice")
    cluster.kill_nodes(victim)
    wait_until(lambda: get_node_state(cluster, victim) == "detached", "the node is dropped")
    wait_for_progress(cluster, "ocean")
    wait_for_progress(cluster, "ice")
    assert list_processes(cluster, "ice") == processes
    assert notebook.read_values() == [1]
    assert cluster.get_status()["generation"] == 1


def test_lost_plain_writes_need_a_restore_of_their_group_only(cluster, open_notebook):
    cluster.create(5, **OPTIONS)
    start_bands(cluster, "ocean", "0,1")
    processes = list_processes(cluster, "ocean")
    notebook = open_notebook(4, "notes")
    notebook.fill(1)
    notebook.run("client.checkpoint()")
    notebook.fill(2)
    cluster.kill_nodes(4)
    wait_until(lambda: "`floe restore --group notes`" in cluster.get_status()["reason"], "the status advises a restore")
    assert "cannot be dropped" in cluster.run("restore", "--group", "ocean", exit_code=1).stderr
    cluster.run("restore", "--group", "notes")
    wait_for_progress(cluster, "ocean")
    assert list_processes(cluster, "ocean") == processes
    assert open_notebook(0, "notes").read_values() == [1]


def start_with_silent_laptop(cluster, open_notebook):
    """Returns a client of the group "ocean" that has written 1, and one on the paused node 3 that has written 2."""
    cluster.create(3, node_timeout="10m", checkpoint_interval="off")
    cluster.run("up", "--node", 3, "--battery")
    model, laptop = open_notebook(1, "ocean"), open_notebook(3, "laptop")
    model.fill(1)
    laptop.fill(2)
    laptop.run("import threading; threading.Thread(target=lambda: [words.put(1, 2) for _ in iter(int, 1)]).start()")
    cluster.pause_nodes(3)
    return model, laptop


def test_freeze_with_a_silent_laptop_is_partial_and_thaws(cluster, open_notebook):
    model, _ = start_with_silent_laptop(cluster, open_notebook)
    report = cluster.run_json("freeze", "--deadline", "20s", exit_code=1)
    assert (report["result"], report["unsaved_groups"]) == ("partial", ["laptop"])
    assert get_last_cuts(cluster) == {"default": report["cut"], "laptop": None, "ocean": report["cut"]}
    assert cluster.get_status()["state"] == "running"
    assert model.run("result = client.checkpoint()") > report["cut"]
    cluster.cut_power()
    cluster.power_on()
    assert open_notebook(0, "ocean").read_values() == [1]


def test_alarm_with_a_silent_laptop_keeps_trying_for_its_group(cluster, open_notebook):
    start_with_silent_laptop(cluster, open_notebook)
    report = cluster.run_json("freeze", "--alarm", "--deadline", "8s", exit_code=1)
    assert (report["result"], report["unsaved_groups"]) == ("partial", ["laptop"])
    status = cluster.get_status()
    assert (status["state"], status["unsaved_groups"]) == ("freezing", ["laptop"])
    assert "group laptop" in cluster.run("wait-safe", "--timeout", "1s", exit_code=1).stdout
    cluster.resume_nodes(3)
    cluster.run("wait-safe")
    assert cluster.get_status()["unsaved_groups"] == []
    cluster.cut_power()
    cluster.power_on()
    assert [open_notebook(0, group).read_values() for group in ("ocean", "laptop")] == [[1], [2]]


def test_alarm_gives_up_the_group_of_a_dead_home_to_save_the_others(cluster, open_notebook):
    cluster.create(5, **OPTIONS)
    start_bands(cluster, "ocean", "0,1")
    model, notebook = open_notebook(1, "model"), open_notebook(4, "notes")
    notebook.fill(1)
    notebook.run("client.checkpoint()")
    model.fill(3)
    notebook.fill(2)
    cluster.kill_nodes(4)
    report = cluster.run_json("freeze", "--alarm", "--deadline", "24s", exit_code=1)
    assert (report["result"], report["unsaved_groups"], report["interrupted_jobs"]) == ("partial", ["notes"], [])
    assert "group notes" in cluster.run("wait-safe").stdout
    cluster.cut_power()
    cluster.power_on(without=4)
    assert [open_notebook(0, group).read_values() for group in ("model", "notes")] == [[3], [1]]
    wait_for_progress(cluster, "ocean")


def test_cuts_show_their_time_cause_and_groups(cluster):
    start_seconds = int(time.time())
    cluster.create(2, checkpoint_interval="1h")
    options = ("--name", "ocean", "--group", "ocean", "--tasks", 1, "--background")
    cluster.run("run", *options, "--", get_program("floe-bands"), "--pages", 8)
    wait_until(lambda: cluster.run_json("cuts")["cuts"], "the job's start is saved")
    cluster.run("pin", cluster.run_json("cuts")["cuts"][0]["id"])
    cluster.run("pin", cluster.run_json("checkpoint", "--group", "ocean")["cut"])
    cluster.run("freeze", "--alarm")
    cuts = [cut for cut in cluster.run_json("cuts")["cuts"] if cut["cause"] != "periodic"]
    assert [(cut["cause"], cut["groups"]) for cut in cuts] == [
        ("job", ["ocean"]),
        ("request", ["ocean"]),
        ("alarm", ["default", "ocean"]),
    ]
    assert all(start_seconds <= cut["unix_seconds"] <= time.time() for cut in cuts)
    local_time = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(cuts[-1]["unix_seconds"]))
    assert f"{local_time} (alarm), groups default, ocean, " in cluster.run("cuts").stdout


def test_removal_of_its_last_job_frees_a_group(cluster, tmp_path):
    cluster.create(3, node_timeout="5s", checkpoint_interval="200ms")
    for name, script in ("done", "true"), ("failed", "false"), ("kept", "true"):
        command = ["sh", "-c", f"echo > {tmp_path / name}; {script}"]
        cluster.run("run", f"--name={name}", f"--group={name}", "--tasks=1", "--", *command, exit_code=None)
    for name in "done", "failed":
        cluster.run("remove", name)

    def are_groups_removed():
        cluster.run("checkpoint", "--group=default")  # Only another group's cut removes one.
        return set(get_last_cuts(cluster)) == {"default", "kept"}

    wait_until(are_groups_removed, "the groups are removed")
    cluster.cut_power()
    assert [job["name"] for job in cluster.power_on()["jobs"]] == ["kept"]
    cluster.run("run", "--name=done", "--group=failed", "--tasks=1", "--", "true")
