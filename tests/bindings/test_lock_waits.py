"""A wait for a lock in a region ends when it should, and neither kills the program nor disturbs its other calls."""

import os
import signal
import uuid
from pathlib import Path

import pytest

from harness.processes import wait_until


@pytest.fixture(scope="module")
def lock_waits(installation):
    return installation.compile_program(Path(__file__).parent / "system_calls" / "lock_waits.c", "-D_GNU_SOURCE")


def start_waiter(cluster, *command):
    waiter = cluster.start_client(0, *command)
    assert waiter.stdout.readline() == "waiting\n"

    def is_asleep():
        assert waiter.poll() is None
        return all(") S " in path.read_text() for path in Path(f"/proc/{waiter.pid}/task").glob("*/stat"))

    wait_until(is_asleep, "the waiter sleeps")
    return waiter


def check_remote_post(cluster, launcher, program, case):
    name = uuid.uuid4().hex
    waiter = start_waiter(cluster, *launcher, program, case, name)
    assert cluster.start_client(1, program, "post_semaphore", name).wait(timeout=30) == 0
    assert waiter.wait(timeout=30) == 0


@pytest.mark.parametrize("case", ["wait_with_signals_blocked", "wait_with_trap_signal_blocked"])
def test_thread_that_blocks_signals_is_woken_by_another_node(shared_cluster, launcher, lock_waits, case):
    check_remote_post(shared_cluster, launcher, lock_waits, case)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs CAP_SETUID")
def test_process_that_changed_its_user_is_woken_by_another_node(shared_cluster, lock_waits):
    check_remote_post(shared_cluster, (), lock_waits, "wait_after_setuid")


def test_waiter_ends_when_its_node_dies(cluster, launcher, lock_waits):
    cluster.create(1)
    waiter = start_waiter(cluster, *launcher, lock_waits, "wait_plainly", "lock")
    cluster.kill_nodes(0)
    # With kernel-mode faults, glibc aborts if access is revoked just as a wait begins.
    assert -waiter.wait(timeout=30) in ([signal.SIGBUS] if launcher else [signal.SIGBUS, signal.SIGABRT])


@pytest.mark.parametrize("case", [
    "post_in_masked_handler", "wait_with_small_signal_stack", "wait_until_timeout", "receive_after_each_wait",
])
def test_wait_within_one_process(installation, shared_cluster, launcher, lock_waits, case):
    installation.run(*launcher, lock_waits, case, uuid.uuid4().hex, socket=shared_cluster.get_socket(0))


POLLING_PROGRAM = """
#include <errno.h>
#include <floe/floe.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
static sem_t* semaphores;
static void* pass_semaphore(void* argument) {
  for (int count = 0; count < 2000; ++count) {
    sem_wait(&semaphores[(long)argument]);
    if (poll(NULL, 0, 1) < 0 && errno == EINTR) exit(3);
    sem_post(&semaphores[1 - (long)argument]);
  }
  return NULL;
}
int main(void) {
  floe_client* client;
  floe_region region;
  if (floe_connect(NULL, &client) || floe_open_region(client, "polling", 4096, &region)) return 1;
  semaphores = region.address;
  sem_init(&semaphores[0], 1, 1);
  sem_init(&semaphores[1], 1, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, pass_semaphore, (void*)1);
  pass_semaphore(NULL);
  return pthread_join(thread, NULL);
}
"""


@pytest.mark.xfail(reason="H969: the signal that ends a wait can arrive after it", raises=AssertionError)
def test_call_after_a_wait_is_not_interrupted(installation, shared_cluster, tmp_path):
    source = tmp_path / "polling.c"
    source.write_text(POLLING_PROGRAM)
    program = installation.compile_program(source)
    assert installation.run(program, socket=shared_cluster.get_socket(0), exit_code=None).returncode == 0
