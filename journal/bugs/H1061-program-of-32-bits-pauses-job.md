# H1061: A restore paused a job that had run a 32-bit program

State: fixed for i386

**Found by** an independent tester's script for [W759](W759-unobserved-changes.md), which expects the job to run on.

**Cause.** The observer did not decode the calls of another architecture, so each `write`, even to a pipe, marked the file version as not exact.

**Fix.** A table translates the numbers and the split 64-bit arguments of i386, and the calls are logged like native ones.

**Limits.** `pwritev2`, the first forms of `mmap` and `sendfile`, and 32-bit ARM still pause the job. So does an execute-only program on an unprivileged node: Linux hides its memory and descriptors, so no path is known.

**Tests.** `test_restore_undoes_the_change_of_a_program_of_32_bits` and `test_restore_names_the_directory_after_an_untranslated_call_of_32_bits`.
