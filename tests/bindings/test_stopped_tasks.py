"""What a task's process and its descendants do when the task moves or is paused."""

import os
import select

import pytest

C_PROGRAM = r"""
#include <floe/floe.h>
#include <stdio.h>
#include <unistd.h>
static floe_step_result run_step(const floe_task* task, void* marker_path) {
  usleep(20000);
  return access(marker_path, F_OK) == 0 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
}
int main(int count, char** arguments) {
  floe_client* client;
  if (floe_connect(NULL, &client) != FLOE_OK) return 1;
  const floe_status status = floe_run_task(client, run_step, arguments[1]);
  puts(status == FLOE_OK ? "done" : status == FLOE_STOPPED ? "stopped" : "failed");
}
"""
CPP_PROGRAM = r"""
#include <floe/floe.hpp>
#include <stdio.h>
#include <unistd.h>
int main(int, char** arguments) {
  const auto run_step = [&](const floe::Task&) {
    usleep(20000);
    return access(arguments[1], F_OK) == 0 ? FLOE_STEP_DONE : FLOE_STEP_NEXT;
  };
  puts(floe::Client().run_task(run_step) ? "done" : "stopped");
}
"""
FORTRAN_PROGRAM = """
module model
  use floe
  character(1000) :: marker_path
contains
  integer function run_step(task)
    type(floe_task), intent(in) :: task
    logical :: exists
    call execute_command_line('sleep 0.02')
    inquire (file=marker_path, exist=exists)
    run_step = merge(FLOE_STEP_DONE, FLOE_STEP_NEXT, exists)
  end function
end module
program main
  use model
  type(floe_client) :: client
  integer :: status
  logical :: is_done
  call get_command_argument(1, marker_path)
  call floe_connect(client)
  %s
end program
"""
FORTRAN_STATUS = """call floe_run_task(client, run_step, status=status)
  if (status == FLOE_OK) print '(a)', 'done'
  if (status == FLOE_STOPPED) print '(a)', 'stopped'"""
FORTRAN_IS_DONE = """call floe_run_task(client, run_step, is_done)
  print '(a)', merge('done   ', 'stopped', is_done)"""
FORTRAN_UNCHECKED = "call floe_run_task(client, run_step); print '(a)', 'done'"
PYTHON_PROGRAM = """
import os, sys, time, floe
step = lambda task: time.sleep(0.02) or (floe.Step.DONE if os.path.exists(sys.argv[1]) else floe.Step.NEXT)
print("done" if floe.connect().run_task(step) else "stopped")
"""


@pytest.mark.parametrize("suffix, source, checks_status", [
    pytest.param("c", C_PROGRAM, True, id="c"),
    pytest.param("cc", CPP_PROGRAM, True, id="c++"),
    pytest.param("f90", FORTRAN_PROGRAM % FORTRAN_STATUS, True, id="fortran-status"),
    pytest.param("f90", FORTRAN_PROGRAM % FORTRAN_IS_DONE, True, id="fortran-is-done"),
    pytest.param("f90", FORTRAN_PROGRAM % FORTRAN_UNCHECKED, False, id="fortran-unchecked"),
    pytest.param("py", PYTHON_PROGRAM, True, id="python"),
])
def test_only_the_last_process_of_a_task_is_done(installation, cluster, tmp_path, suffix, source, checks_status):
    cluster.create(4)
    path = tmp_path / f"stopped_task.{suffix}"
    path.write_text(source)
    command = [installation.python, path] if suffix == "py" else [installation.compile_program(path, "-w")]
    command = ["/bin/sh", "-c", 'echo started; exec "$@"', "sh", *command]
    marker = tmp_path / "is_done"
    installation.run_job(cluster.directory, "--name=job", "--tasks=1", "--on=3", "--background", "--", *command, marker)
    cluster.wait_for_step("job", 1)
    cluster.run("detach", 3)
    cluster.wait_for_step("job", cluster.get_job("job")["step_index"] + 2)  # A pause kills a process that is starting.
    cluster.run("pause", "job")
    marker.touch()
    cluster.run("resume", "job")
    cluster.run("wait", "job")
    logs = cluster.run("logs", "job")
    stopped_count = logs.stdout.count("started") - 1
    assert stopped_count >= 2
    results = [word for word in logs.stdout.split() if word != "started"]
    assert results == ["stopped"] * (stopped_count if checks_status else 0) + ["done"]
    assert logs.stderr.count("called without is_done.\ndone\n") == (0 if checks_status else stopped_count)


@pytest.mark.parametrize("command", [["pause", "job"], ["detach", 3], ["wait", "job"]], ids=lambda command: command[0])
def test_children_end_with_the_process_of_their_task(cluster, jobs, command):
    cluster.create(4)
    setup = """
        import subprocess
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        children = [subprocess.Popen(["sleep", "1000"], start_new_session=flag, **quiet) for flag in (False, True)]
        with open("children", "a") as file:
            print(*(child.pid for child in children), file=file)
    """
    run = jobs.start_job("job", "--tasks=1", "--on=3", setup=setup)
    children = [os.pidfd_open(int(word)) for word in (jobs.directory / "children").read_text().split()]
    if command[0] == "wait":
        jobs.create_files("job.done")
    cluster.run(*command)
    assert select.select(children, [], [], 0)[0] == children
    assert command[0] != "wait" or run.wait() == 0
    for child in children:
        os.close(child)


@pytest.mark.parametrize("nodes, setup", [("0", ""), ("1", ""), ("0,1", ""), ("0,1", "client.set_neighbors([])")])
def test_each_step_can_run_in_new_processes(installation, shared_cluster, nodes, setup):
    source = f"""if True:
        import floe
        client, steps = floe.connect(), []
        {setup}
        def run_step(task):
            steps.append(task.step_index)
            print(*steps)
            return floe.Step.DONE if task.step_index == 3 else floe.Step.NEXT
        client.run_task(run_step)
    """
    options = ["--name=replaced", "--tasks=2", f"--on={nodes}", "--replace-processes"]
    result = installation.run_job(shared_cluster.directory, *options, "--", installation.python, "-c", source)
    assert result.stdout.splitlines() == sorted("0123" * 2)
