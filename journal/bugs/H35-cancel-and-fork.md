# H35: pthread_cancel in a call, or a fork, hung the next call

State: fixed

An independent tester (a model) found it. After a thread was cancelled in `floe_write`, every call blocked. A child that was
forked during `floe_discard` blocked in its own.

**Cause.** The cancelled thread remained the connection's receiver. The child inherited a locked mutex.

**Fix.** Cancellation takes effect before a request is sent, and is deferred while one is in progress, so no write outlives its thread. Calls
check for an inherited connection before they take a lock.

**Cost.** A thread whose call waits with no timeout is cancelled only after the reply.

**Tests.** `test_calls_work_after_a_thread_is_cancelled_in_one` in `tests/bindings/test_faulty_clients.py`, and
`test_child_that_is_forked_during_a_discard_is_refused` in `tests/bindings/test_client_calls.py`.
