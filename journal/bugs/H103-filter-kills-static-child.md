# H103: The signal mask filter of a non-PIE client kills a static child

State: open

- **Found by:** An independent tester (a model). It is a regression from [K16](K16-blocked-fence-signal.md)'s fix.
- **How it showed:** The client contains an inline `rt_sigprocmask`. Its static child died of SIGSYS at its first `sigprocmask`.
- **Cause:** A seccomp filter survives `exec` and matches code by address, and both programs lie at 0x400000. The filter of vectored reads has the same form.
- **Rejected:** Omitting the filter for such a client. Its threads could then read stale pages, which is worse than the death of a child. No fix was tried.
- **Test:** `test_a_static_child_at_the_clients_addresses_can_block_signals`, an expected failure.
