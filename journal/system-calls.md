# System calls with region pointers

## Problem

The protocol controls access through page table entries. The kernel escapes that in two ways.

- An ordinary account gets a userfaultfd with `UFFD_USER_MODE_ONLY`. A `read` then stops at the first page that is absent or
  protected, and returns a short count, which gfortran and Python take for the end of the file.
- `O_DIRECT` and io_uring fixed buffers pin frames, and write to them after the node has protected and copied them. Another node
  keeps a stale copy, or a cut keeps old pages. Privilege does not help.

With the previous libfloe, 41 of the first 70 cases of `tests/bindings/test_system_calls.py` failed, among them every unprivileged
copy, and the direct read under a scanning node with and without privilege.

## Options

| Option | Finding |
|---|---|
| Touch the pages before the call | Not built. A checkpoint or a remote reader can protect them again during the call. |
| seccomp trap, with a bounce buffer in the SIGSYS handler | Tried. glibc's POSIX AIO threads block every signal, so the first trapped `aio_read` killed the process. A filter cannot read an iovec, so it must trap every `writev`, and a program that the client executes inherits it with no handler. `no_new_privs` would disable setuid helpers, such as `sendmail`, for every client. |
| seccomp user notification | Tried. It needs no signal, but once the listener is closed each filtered call fails with ENOSYS, which breaks a child that outlives the client. A second listener fails with EBUSY, so a child could not be a client. It needs `no_new_privs` too. |
| Export `read` and the like from libfloe, or patch the GOT | Not built. `fread` calls `read` inside glibc with no symbol lookup, and a library that Python loads with `dlopen` interposes nothing. |
| Syscall user dispatch | Not built. It is set for each thread, and a new thread does not inherit it. |
| Watch `VmPin` | Not built. It omits the short pins of `O_DIRECT`, does not say which memory is pinned, and reports after the stale read. |
| Overwrite the entry points of glibc's I/O functions | Chosen. It covers stdio, `dlopen`, iovecs and threads that block signals, and leaves nothing behind after `exec`. |

The redirection misses inline system calls, and liburing makes only those. So a trap filter remains as a second layer, limited
to asynchronous I/O, vectored reads, and buffers or ranges in the space, and to the addresses of the process's own code outside glibc. Where it
would need `no_new_privs`, libfloe installs it only if it finds an inline `io_uring_enter`, or another
[call that can lose data](bugs/K35-inline-madvise.md), in the loaded code. It then also keeps
SIGSYS out of signal masks. libgfortran installs its handlers before the main program runs, so `floe_connect` comes later.

An asynchronous request outlives its call, so a bounce buffer would need to intercept completions in shared memory. Those that pin
frames for input are refused instead. For io_uring, libfloe replaces the entry's address by an invalid one, so that the kernel
itself completes that one request with EFAULT. Refusing io_uring altogether was simpler, but breaks programs that use it on
private memory.

## Cost

Microseconds a call on a cached file, as the range of three alternating runs, each the best of five, on a heavily loaded machine:

| Call | Before | A mapping for each call | Pooled buffers |
|---|---|---|---|
| `pread` of 1 byte, private memory | 0.62 to 0.69 | 0.77 to 0.89 | 0.70 to 0.91 |
| `pread` of 4 KiB, region | 0.58 to 0.76 | 12.6 to 13.2 | 0.78 to 1.09 |
| `pread` of 1 MiB, region | 25 to 31 | 780 to 811 | 51 to 59 |
| `pread` of 32 MiB, region | 1,850 to 3,710 | 4,680 to 4,840 | 3,270 to 4,060 |
| `pwrite` of 32 MiB, region | 3,210 to 5,500 | 5,470 to 6,560 | 4,780 to 5,720 |
| liburing submission of a no-op | 0.41 to 0.53 | 3.6 to 4.5 | 4.4 to 4.6 |

The wrong guess was that an `mmap` for each call would be cheap. Its page faults cost 25 times the read.

## Cases that a review found

- **Futexes.** A thread that waited for a semaphore in a region never woke when another node posted it. Patching glibc's futex
  calls was rejected after reading its code: they are inline, and at 33 sites the load of the call's number is not next to the
  `syscall` instruction. A filter for every client would need `no_new_privs`. So the watchdog reads `/proc/self/task/*/syscall`,
  and a signal ends each such wait spuriously. `FUTEX_WAKE` would not do, since it needs the page, and the watchdog must not stall.
  That leaves the EFAULT on which glibc aborts, for which a filter is installed only in programs that import the functions that
  create such locks.
- **Breakpoints.** After `break write` and `run`, the jump overwrote gdb's `int3`. The breakpoint never fired, and gdb later
  restored the old first byte, which gave SIGILL. The jump now follows the first instruction if that is a known harmless one.
  Otherwise the function stays as it is.
- **Path names and `stat` results** failed with EFAULT for an ordinary account, depending on where the page was.
- **`posix_madvise`** makes its own system call and accepts MADV_REMOVE, which destroyed a page.

## Remaining risks

- A thread that is preempted inside the first five bytes of a function while they are overwritten resumes in the middle of the
  jump. So the redirection happens when the library loads, when most programs have one thread, and not in `floe_connect`.
- An executed child is killed by SIGSYS if it makes a trapped call from an address that held the parent's code. That is likely only
  without address randomization.
- A thread that blocked SIGSYS before `floe_connect` and then calls liburing kills the process.
- The search for `io_uring_enter` finds a constant near a system call instruction. It skips libraries with over 16 MiB of code.
- Drivers pin memory through `ioctl` calls of their own, which nothing inspects.
- The AArch64 code compiles with a GCC 12 cross compiler, but has not been linked or run.

## Details moved from docs/system-calls.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### Locks in a region

- Recursive and error-checking mutexes and read-write locks identify their owner by a thread id, which is unique on one machine only.
  libfloe adds the machine in the calls of each program or library that opens a region or calls a `pthread_*attr_setpshared` function.
  Load it before a call of `floe_connect` or `floe_open_region`, and take such a lock in no other library.

- Without kernel-mode faults, glibc aborts if the lock's page leaves just as a wait begins. libfloe prevents that in a program or
  library that opens a region and calls either `sem_init` or a `pthread_*attr_setpshared` function. Such a program's waits
  raise SIGSYS, which libfloe keeps unblocked. A signal handler or a timer's `SIGEV_THREAD` function may post, but must not wait.
- The same applies to a program that opens a region and can wait for any lock, while it is not dumpable, as after `setuid`, or
  has the `/proc` of another PID namespace.
- In any other program a signal ends the waits. Rarely it arrives just after one, and a call such as `poll` or `nanosleep` then fails
  with `EINTR`. If access to the space ends just as a wait begins, the program gets SIGABRT instead of SIGBUS.

### What Floe cannot refuse

Code that enters the kernel without the C library, as Go and liburing do, is covered only where the
[seccomp filter](../docs/system-calls.md#effects-on-the-process) is installed. Of its vectored calls, only the reads that libfloe finds are covered. Load such a library before a call of
`floe_connect` or `floe_open_region`, which extend the filter to it. libfloe does not search libraries with over 16 MiB of code for
calls. It finds only io_uring's in Go programs, and one with a computed number only in code that opens a region.
Otherwise, start the program with `setpriv --no-new-privs`.

### Effects on the process

libfloe sets `no_new_privs` only in a program that
  contains such a call, as liburing does, that opens a region in code with what looks like a system call
  instruction, or whose [lock waits](../docs/system-calls.md#locks-in-a-region) raise SIGSYS.
  Its children then gain nothing from setuid bits.

For a few glibc functions, such as `open`, a breakpoint that is set before libfloe loads turns off that
  function's redirection, and libfloe says so.

### Signals that end a lock wait

- Without kernel-mode faults, glibc aborts if the lock's page leaves just as a wait begins. libfloe prevents that in code that opens a region and calls
  `sem_init` or a `pthread_*attr_setpshared` function. Its waits then raise SIGSYS, so a signal handler or a `SIGEV_THREAD` function may post, but must not wait.
  That also holds in a program that is not dumpable, or has another PID namespace's `/proc`.
- In other programs a signal ends the waits, so a call such as `poll` can rarely fail with `EINTR`, and SIGABRT can replace SIGBUS.
