"""Debian's GROMACS, unmodified, writes a checkpoint and exits on SIGTERM."""

import re

from harness import wait_until

TOPOLOGY = """#include "oplsaa.ff/forcefield.itp"
#include "oplsaa.ff/spce.itp"
[ system ]
water
[ molecules ]
SOL 648
"""
PARAMETERS = "nsteps = -1\ndt = 0.001\nrcoulomb = 0.7\nrvdw = 0.7\ncoulombtype = reaction-field\n"
MDRUN = "gmx_mpi -quiet -nobackup mdrun -reprod -ntomp 1 -pin off -s water.tpr"
# As in docs/mpi-models.md.
SCRIPT = f'cpt=$FLOE_RESTART_DIRECTORY/state.cpt; exec {MDRUN} -cpi "$cpt" -cpo "$cpt"'
CHECK = """if [ $FLOE_EXIT_STATUS = 0 ]; then
[ $FLOE_TASK_INDEX != 0 ] || mv "$FLOE_RESTART_DIRECTORY"/state*.cpt . && echo finished
elif [ $FLOE_SAVE_REQUESTED = 1 ] && [ $FLOE_EXIT_STATUS = 1 ]; then echo saved; fi"""
COPY_SAVE = '[ $FLOE_TASK_INDEX != 0 ] || cp "$FLOE_RESTART_DIRECTORY/state.cpt" saved.cpt'


def read_state(cluster, name):
    """Returns the step, and the positions and velocities."""
    text = cluster.run_program("gmx", "dump", "-cp", name).stdout
    return int(re.search(r"^step = (\d+)", text, re.MULTILINE)[1]), re.findall(r"^ +[xv]\[.*", text, re.MULTILINE)


def prepare_input(cluster, tmp_path):
    (tmp_path / "topol.top").write_text(TOPOLOGY)
    (tmp_path / "grompp.mdp").write_text(PARAMETERS)
    cluster.run_program("gmx", "genconf", "-f", "/usr/share/gromacs/top/spc216.gro", "-nbox", 3, 1, 1, "-o", "conf.gro")
    cluster.run_program("gmx", "grompp", "-o", "water.tpr", "-maxwarn", 1)


def test_finished_run_leaves_its_checkpoint(cluster, tmp_path):
    """L777."""
    prepare_input(cluster, tmp_path)
    cluster.create(1, checkpoint_interval="off")
    options = ["--name=water", "--ranks=2", "--state-size=4MiB", "--save-signal=TERM", f"--save-check={CHECK}"]
    cluster.run("mpirun", *options, "--", "sh", "-c", f"{SCRIPT} -nsteps 10")
    assert read_state(cluster, "state.cpt")[0] == 10
    assert list(tmp_path.glob("floe-restart-*")) == []


def test_state_equals_that_of_a_plain_run(cluster, tmp_path):
    prepare_input(cluster, tmp_path)
    cluster.create(4, checkpoint_interval="off")
    options = ["--name=water", "--ranks=2", "--state-size=4MiB", "--save-signal=TERM", "--background"]
    cluster.run("mpirun", *options, f"--save-check={COPY_SAVE}\n{CHECK}", "--", "sh", "-c", SCRIPT)
    steps = []
    for command in ["checkpoint"], ["freeze"], ["detach", "0"], ["pause", "water"]:
        wait_until(lambda: cluster.run("logs", "water").stderr.count("starting mdrun") > len(steps), "GROMACS runs")
        assert cluster.run_json(*command).get("interrupted_jobs", []) == []
        step, state = read_state(cluster, "saved.cpt")
        steps.append(step)
        if command == ["freeze"]:
            cluster.cut_power()
            cluster.power_on()
    assert steps == sorted(set(steps)) and len(state) == 2 * 3 * 3 * 648
    cluster.run_program("mpirun", "-n", 2, *MDRUN.split(), "-deffnm", "plain", "-nsteps", step)
    assert read_state(cluster, "plain.cpt") == (step, state)
