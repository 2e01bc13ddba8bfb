# A checkpoint flushes, and a restart continues

**Problem.** A checkpoint replaced a process whose file libfloe could not flush, if it predicted that the next process would continue that file. A trial
start supplied the evidence. With no fault, the trial unlinked a shared file ([L744](bugs/L744-trial-start-unlinks-shared-file.md)), and wrong predictions
corrupted archives and erased preallocated files ([L748](bugs/L748-checkpoint-corrupts-files.md)). Each patched case had added a guess.

| Option | Result |
|---|---|
| Delete the trial, and replace only with the remaining evidence | Not built. A first process has no evidence, so gzip, HDF5 and binary streams would pause their job after every crash. A replacement still repeats the text of the start and of the exit. |
| Observe `stat`, to prove that the start does not test whether its file exists | Not built. `"a" if exists else "w"` makes the same calls as a rotation, and every `stat` of a child could fail with EINTR. |
| Skip the next start's renames and deletions | Not built. The next command of a wrapper would fail. |
| Fork, let the child exit, and divert its writes to a redo log | Not built. The exit may do anything, and a child filter cannot be forked. |
| **End no process, and flush more libraries in place** | Chosen. The files equal a plain run's by construction. It deleted the trial and the prediction. |

One replacement remains: `model | gzip > log.gz` has a buffer in another process. It is replaced only if the command is that pipeline alone, the start prints
nothing, and the task has no other file. Text that its exit prints still repeats ([W910](bugs/W910-exit-text-in-compressed-pipeline.md)).

## Two grades of flush

A flush is *known* if nothing can hold records above what was flushed, and otherwise at best *presumed*. A freeze ends the process unless every file is known, since
that costs only time. A checkpoint has no such choice, and accepts a presumed flush. Naming those files instead would pause nearly every Python job after a crash.

- A C or C++ stream is known if the program links only libraries of a list. Otherwise it is presumed if the file ends with a line of text, or is empty, or if [the executable writes it](bugs/H911-checkpoint-pauses-for-unknown-library.md).
  **Limit:** a library that holds whole lines above a stream, or a buffer in the program itself, escapes a checkpoint. A freeze is exact for the former.
- Python's binary file is presumed unless an object of a library refers to it. For `gzip`, `bz2`, `lzma` and zlib the flush ends the member, so the compressed
  bytes differ from a plain run's and the contents do not. Python's later members have the default level. Ending a member after each step was rejected for its ratio.
- HDF5's latest format marks a file as open. The flush clears that flag, and sets it again before the next step, so a rollback brings back a file that opens.
- Beside other threads, a library without a lock is flushed if each waits on a private futex without a timeout, and its stack has no address in the library. In Python the
  flush holds the interpreter's lock instead. Stopping the threads by a signal was rejected: one may hold the allocator's lock.
- A mapping needed the exit only because a new version must log its bytes. The process now makes one observed call before it runs again.

## Continuing

A freeze and a move still start a new process. Earlier it continued only a write-only file that the start truncates. Now the evidence is what the steps did:
if they only appended through the descriptor's position, the file is a stream. The start runs at offset 0, its writes must match, and the position moves to the end before the first step.
libgfortran counts its own offsets, so libfloe moves the unit with FSEEK. Anything else is [preserved](bugs/L746-new-process-overwrites-file.md) before it is destroyed.

## Which programs pause

Of the 47 ways to write a file in tests/bindings/test_file_writers.py, none pauses or is named after a checkpoint, a restore, a move, a freeze or a power cut.
These pause only when a **checkpoint** is restored, and come through a freeze or a move:

- An open file of `tarfile`, `wave`, CFITSIO, Parquet, libc++ or another unknown library, and a binary C stream or a descriptor in a program that links an unknown library, until its executable has written the file in two steps.
- C++ streams, NetCDF and HDF5 beside a thread that is busy, or that can wake by itself outside Python. Python's compressors, PyTables and Zarr beside any thread.
- SQLite with a write transaction that spans steps.
- A file that a child holds, other than `tee` and the plain compressed pipeline.

Before, most of those were replaced at each checkpoint, with the risks above. These are named and copied at each restart, without a pause: a dataset that each start
creates with `"w"`, a preallocated file, a log that the first step of each process truncates, and a Fortran unit on a static libgfortran that is no stream.

**Cost of the kept bytes.** Once in each resumed process: the whole file if it is truncated or rewritten beyond 1 MiB, 1 MiB if only its header is rewritten
through the position, and a hard link if it is deleted or replaced. So a restart file that is overwritten in place costs one copy for each freeze or move.
