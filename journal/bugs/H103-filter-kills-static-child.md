# H103: The signal mask filter of a non-PIE client killed a static child

State: fixed

**Found by** an independent tester (a model), as a regression from [K16](K16-blocked-fence-signal.md)'s fix. The client contained an inline
`rt_sigprocmask`. Its static child died of SIGSYS at its first `sigprocmask`. So did a child's `readv` or `io_submit`, and a client that
executed its own program.

**Cause.** A seccomp filter survives `exec` and matches code by address, and both programs lie at 0x400000.

**Fix.** In a program at fixed addresses, the filters match only the addresses that follow the bytes of a system call instruction. That
includes every call that they trapped before. Such a program also installs the handler when libfloe is loaded, if it has inherited a filter.

**Rejected.** The search for bytes cannot tell an instruction from an operand, so patching could corrupt code. Syscall user dispatch is
set for each thread, and exempts only one range of code.

**Limits.** A child still dies if it makes a trapped call at exactly such an address: Debian's python3 has 8 in 2.8 MB of code. From the
256th on, the filter matches the rest of the segment.

**Tests.** `test_a_static_child_at_the_clients_addresses_is_not_trapped` and `test_calls_of_a_client_at_fixed_addresses_are_trapped`.
