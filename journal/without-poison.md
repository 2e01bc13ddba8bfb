# Kernels without UFFDIO_POISON

**Problem.** RHEL 9.5's headers lack only `UFFDIO_POISON`, with which the node turns a fault that it cannot serve into SIGBUS.

**Options.** Only the last was built; the others were rejected on paper.
- `mprotect` of the page gives SIGSEGV, not SIGBUS.
- An empty file mapped over the page gives a true SIGBUS. But the page cannot be mapped and registered again in one call, and an access in between gets SIGSEGV.
- The client's watchdog sends SIGBUS to the blocked thread. No signal ends a fault inside a system call, so such kernels get a
  user-mode userfaultfd, which libfloe already supports.

**Reverted.** The design is 182c008. With the feature masked by a preloaded `ioctl`, its test passed with Clang, but in 5 of 5 runs of
the GCC Release build it failed or did not end within 25 s. The probable cause is that one fault can be reported twice: the second
notice finds the thread in its SIGBUS handler, where the signal is blocked, and ends the process. Floe still needs `UFFDIO_POISON`.
