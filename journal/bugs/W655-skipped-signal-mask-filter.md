# W655: On a loaded machine, a thread could block the fence signal and read stale pages

State: fixed

**Found by** one failure of `test_a_thread_that_blocks_every_signal_reads_no_stale_page`, at a load average of about 100 on 32 cores.
Of 2,160 clients, 11 then had signal 33 blocked, and one of them read a stale page.

**Cause.** The filter of [K16](K16-blocked-fence-signal.md) is installed only once no thread blocks SIGSYS. libfloe waited 20 ms for that,
and then went on without it. Its own new watchdog thread blocks every signal until the scheduler runs it.

**Fix.** If the filter is needed, libfloe waits up to 10 s. It ignores the threads of io_uring, which run no code of the program.

**Remains.** A thread that has blocked signals 33 and SIGSYS by an inline call before `floe_connect`, and keeps them blocked, still prevents the filter.

**Test.** `test_a_thread_that_starts_late_does_not_let_another_block_the_fence_signal`.
