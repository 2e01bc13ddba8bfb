# W36: A client in a time namespace read stale pages

State: fixed

An independent tester (a model) found it. With a boot time 600 s behind, the client never saw its node's lease end.

**Cause.** Each process compared the lease's expiry with its own `CLOCK_BOOTTIME`.

**Fix.** The lease clock is that of the initial time namespace. The node and each client subtract the offset in
`/proc/self/timens_offsets`. The fence, its timers and the suspension of tasks all use that clock. If the offset cannot be known,
`floe_connect` fails.

**Test.** The second case of `test_signal_handler_reads_no_stale_page_after_a_stop` in `tests/bindings/test_faulty_clients.py`.

**Tasks.** Tried on real processes, and not seen. Eight tasks with a boot time 600 s behind stayed suspended after their node's lease had
ended.
