# Language bindings, and the check of a job's program

All three bindings only convert arguments and errors; every rule is in libfloe or the node.

## Python: ctypes, not an extension module

A pure Python wheel installs offline with no compiler and no Python headers, and ctypes releases the GIL. Every call but
`should_yield` is a round trip to the node of 20 to 30 µs, and ctypes' share of that was inside the noise. An extension
module was not built.

The first timings (`bench/bindings/run.py`, medians of five, load average 69 to 84 on 32 cores) showed three gaps:

| Gap | C | Before | Change | After |
|---|---|---|---|---|
| Python `should_yield` | 0.004 µs | 0.37 µs | Keep the GIL, and pass a prebuilt pointer | 0.23 µs |
| Python `read` of 64 MiB | 87 ms, then 57 ms | 120 ms | `out=`, so that no new array is faulted in | 61 ms |
| Fortran loop over 64 MiB | 2.0 ms, then 1.9 ms | 3.8 ms | Pass the array to a `contiguous` dummy argument | 1.9 ms |

The Fortran gap was first taken for noise. `-fopt-info-vec` shows that gfortran 12 does not vectorize a loop over a module
pointer, even a `contiguous` one. The module cannot change that, so docs/fortran.md says it. `should_yield` was still 50
times slower than C. `floe_get_yield_flag` then replaced the ctypes call with a load: 0.23 to 0.075 µs, in a benchmark
whose loop and method call are Python's own.

## An array that outlives its client

`floe_disconnect` unmaps the space. The options were to map zeros over it (silently wrong data), to copy the arrays (they
may exceed memory), to refuse `close` as `mmap` does (the usual `with` block would then always raise), or to defer the
disconnect until the last array is gone. The last was chosen. `connect` then has to reuse the mapping that such arrays keep,
or replace it if its generation has ended. An access after a restore or a node's death is still SIGBUS: a handler cannot
raise a Python exception from inside a NumPy loop. Mapping zeros at the fault and raising at the next bytecode was rejected:
the same call, such as `tofile`, could already have written those zeros out.

## Fortran: installed as source

A `.mod` file is specific to the compiler and its version, and modellers often use another compiler than the system's. With
source, Floe's build needs no Fortran at all. Any rank comes from an assumed-rank pointer and `select rank`, in one include
file for all types; a C descriptor would have needed a C file built against each Fortran compiler's header. gfortran warns
that an undefined pointer argument may be uninitialized; `intent(out)` did not stop that.

## The program check

The home asks every host for the digests before a launch, in parallel with the assignment, while the job is stopped anyway.
A check in the launcher would have come after the release, when other tasks have already begun the step. A check in the
command line would have seen only that machine's file, and no command runs at an automatic restore. Contents are compared,
not modification times, since nodes may each have their own copy.

A job that waits is `paused` with a reason, which needs no new state in the JSON, and holds no process, so cuts and detaches
treat it as any paused job. Only the node that failed is polled, so that the state does not alternate. Known gap: a file
that is replaced between the check and the launch is not noticed.

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### `floe_checkpoint` in a task

Inside and after `floe_run_task` it returns `FLOE_INVALID_ARGUMENT`, and before that it times out.

### Opening and deleting regions

Opening and deleting retry for 10 s while the
controllers are unavailable. A deletion waits until every silent node has returned or been dropped, for at least twice
`node_timeout`. In a frozen cluster, creating and deleting wait for the thaw. A call takes effect at most once. If its
node loses the leader meanwhile, it can return `FLOE_UNAVAILABLE` although it took effect.

### Parts of snapshots

A part of a snapshot is contiguous. In the other order it may not split a dimension, and is
refused if its shape also fits without reversing, as (8, 8) does in (10, 8, 8). Read such a part in the recorded order.

### Calls that change the mapping

| Call on any part of the space | Result |
|---|---|
| `mprotect`, `mbind`, `msync`, and `madvise` with advice not listed below | Works. `MADV_DONTNEED` keeps the contents, as for any shared mapping, `MADV_HUGEPAGE` has no effect, and `msync` saves no cut. |
| `mlock`, `mlock2`, `mlockall` | Works, but the node still takes pages away. `mlockall` needs `ulimit -l unlimited`. |
| `MADV_POPULATE_READ`, `MADV_POPULATE_WRITE`, and the populating that `mlock` does | Needs access to `/dev/userfaultfd`. Otherwise it can fail with EFAULT or ENOMEM. |
| `munmap` | This process's accesses to the range raise SIGSEGV until it connects again. The region is unchanged. |
| `MADV_REMOVE` | EINVAL. Use `floe_discard`. |
| `MADV_DOFORK`, `MADV_COLLAPSE`, `MADV_GUARD_INSTALL`, `MADV_HWPOISON`, `mremap`, `remap_file_pages`, `mseal`, `mmap` with `MAP_FIXED`, `shmat` with `SHM_REMAP` | EINVAL. |

The refusals apply to calls through the C library, `syscall` included. Where the [seccomp filter](../docs/system-calls.md#effects-on-the-process) is installed,
they also apply to inline assembly, except for `mmap`, `shmat` and `mseal`.
A program's own seccomp filter must allow `madvise`: otherwise the process is killed when it must drop its pages.

### Accesses after a SIGBUS

After a SIGBUS, the process's other accesses to that page can fail for about 10 ms.

### Late timeouts of `floe_read` and `floe_write`

If the node is paused or starved, a read returns 0.5 s late, and a write returns `FLOE_OUTCOME_UNKNOWN` 2 s late.
