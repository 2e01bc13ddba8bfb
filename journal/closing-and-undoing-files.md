# Each record of a task's file exactly once

**Problem.** Of 15 ordinary ways to write a file, 4 lacked records after a completed freeze and a power cut, and 8 repeated or lacked records after a
rollback. Nothing said so. libfloe flushed the buffers that it knew after each step, and only files of `--append-file` were truncated. Each further
library had needed its own code, and that code had corrupted a variable (L340), hung a job, and made steps 80 times slower (H142).

There are two halves: the cut must get what libraries have buffered, and a restore must remove what came later.

## Getting the buffers

| Option | Result |
|---|---|
| Flush each library after each step | The state before. It cannot reach a ZIP archive, `gzFile`, `_pyio`, Zarr or a diskless dataset, nor anything beside a busy thread. |
| Flush each library only at a cut | Tried earlier and reverted (H142): a kill between cuts left HDF5 files unreadable. |
| End the processes only at a freeze, and name the files at a checkpoint | Every automatic rollback goes to a checkpoint, so it would only report the loss. |
| Fork at the cut, and let the child exit into copies of the files | Not built. The child lacks the other threads, so an exit that joins one hangs. It also needs a copy of each file at each cut. |
| End every process at every cut | The main job, which has no file open, would pay a start and all its page faults at each checkpoint. |
| **End the processes that have a file open for writing, at every cut** | Chosen first, and [then narrowed](#flush-first-and-replace-only-with-evidence). The interface already lets a task continue in a new process between any two steps. |

Three things remain that know a library, and none runs library code while the program does.

- libnetcdf holds no descriptor for a Zarr or diskless dataset, and closes nothing at the exit. libfloe reads its count of datasets, and closes them at the exit.
  Asking each dataset for its mode was rejected: another thread may be inside `nc_open`, whose entry is listed before it is valid.
- A C++ stream that is never destroyed was flushed before. At the exit libfloe finds it through its `FILE`.
- C streams and plain Python files are still flushed after each step. They have locks, and cost a system call only if they hold data. Without it, a full
  buffer splits a record in a file that several tasks append to: an earlier trial tore 54 of 20,000 lines.

**A new process runs the start of the program again.** So `model > log` or `fopen("log", "w")` would lose its log at each checkpoint, where it had lost it only at a move.
The node therefore opens such a file without the truncation, at its end. That is sound only for a write-only stream. For any other file that the
start truncates, a checkpoint keeps the process and names the file. So it does if the program was rebuilt, since the new process would pause the job.

The first design took every truncating open for such a start. But "create it if it is absent, else append" looks the same in the first process, and
those jobs then had no exact checkpoint. Observing `stat` would not tell them apart, since libgfortran always calls it. So a process that has created such a
file is replaced once before its first step, when there is no record to lose. A Fortran unit at its default position makes no call
that shows it before its first record, so the binding asks each unit.

## Flush first, and replace only with evidence

Since replaced: [a checkpoint now ends no process](checkpoints-without-restarts.md).

The design above made a checkpoint without a fault change files ([L400](bugs/L400-checkpoint-changes-files.md)). With a start of 5 s, an open log and a checkpoint
every 3 s, a task also made 102 steps in 30 s instead of 484. And a cut inside a restartable step paused jobs that 36616be had resumed.

| Option | Result |
|---|---|
| Replace with evidence, and otherwise keep the process and name its files | A step that creates a file once in the job makes the same calls as one that does so once in each process. So every monthly history file would be named, and its job paused by a rollback. It does nothing for the cost, or inside a step. |
| Let the successor's first truncating `open` in a step continue the file | Only for write-only files. It is wrong for a file that a later step truncates on purpose, and repeats a header. |
| Skip the successor's renames and deletions, and kill the rest of a wrapper | A lie to the program for each kind of call, and no help for NetCDF or Fortran. |
| Try every start twice | The trial itself rotates logs and runs wrappers, also for the programs that need no replacement. |
| **Flush what libfloe knows, and replace for the rest, with evidence** | Chosen. |

The per-library flush had failed because an unknown library was silently wrong. Now libfloe must name each file that it has flushed, and the node,
which sees all descriptors, ends the process or names the file for any other. So the flush can give up on every hard case, and does:

- It runs at a cut, so steps do not pay for it (H142). Restartable jobs also flush after each step, within a twentieth of their time.
- It guesses no idle thread. A thread whose start function is not in OpenMP or OpenBLAS forbids the flush of libraries without locks.
- It rewrites no HDF5 superblock, and patches no C++ constructor. An HDF5 file needs the exit, and a C++ stream is found once by a search.
- A Fortran unit is flushed by the binding, in Fortran, and only if it is the file's one descriptor.

`nc_sync` failed for Zarr: libnetcdf 4.9.0 writes a variable's metadata only in `nc_close`, and crashes when it opens a dataset without that. Closing and reopening
the dataset could change its identifiers. So a forked child closes it. That is safe here, unlike the fork of the first table: the dataset
has no descriptor, the program has no other thread, and none of its code runs in the child. A diskless dataset takes the same path.

## Removing later changes

| Option | Result |
|---|---|
| Observe only `open`, and truncate appended files | Leaves NetCDF, HDF5 and ZIP files, which rewrite a header or an index, inconsistent after a kill. The flush after each step had hidden that. |
| Copy each file at its first writable `open` after a cut | A whole history file at each checkpoint. Few file servers have reflinks. |
| Keep the sizes in the job's record | A file that is first opened after the cut is unknown to it after a power cut. |
| Keep an undo log on the host's disk | The automatic rollback follows that host's death. |
| `LD_PRELOAD`, or libfloe's own redirection | Misses static programs and children with a cleared environment. |
| **Observe every write by seccomp notification, and log beside the job's files** | Chosen. It saves only the blocks that are overwritten. The same filter fences a woken child (K17), and sees loaded code (K18) and bare mount points (L83). |

- A rollback logs its own changes. So the logs stay one sequence in time, and a later cut of an abandoned history needs no second mechanism.
- An undeclared file may have other writers, whose lines must not be removed. Each log counts its process's growth of the file, without a sync. The count
  is written back once the task is idle. Bytes beyond a count that a crash has cut short are kept and named. The first design removed them, which could remove another job's lines.
- A cut that cannot end a process lacks its buffers, which the flush after each step had saved. The job is paused in that cut. Ending the processes
  of a restartable job after every step would be exact, but would cost each step a start for a rare event. Pausing for any open file would stop jobs whose logs are complete.
- A cut inside a step undoes nothing. The repeated step may skip work whose result is in the space, so neither the size at the step's start nor that at the cut is right.
- A freeze whose time ends while a process is exiting pauses the job too, although that exit usually completes. Simulator seeds 253 and 386 have
  that case. Not built: proving at the restore that the exit and its sync had finished.
- Sizes alone did not identify a file. An independent tester (a model) had a restore overwrite a hard link's other name, a file that a user had replaced with a shorter one, and
  the files of a renamed directory. The logs now hold each file's inode number and birth time, and the size and time of its last change, and a file that has replaced the original is separated from its other links.
- Empty files are left as they are. They have no record, and programs use them as markers, such as "this step has crashed once". Only one that would
  make a repeated step fail is rolled back: it was created exclusively, or is in a directory that the step creates.
- A small renamed file returns as a copy with its attributes, which stays valid whatever happens to the file later. A [large one](#large-files) is renamed back.
- `--append-file` stays for files that several jobs share, and for the cuts of earlier releases.

## Large files

A file beyond the log's limits could not be restored once it was renamed or deleted. Since any later file might hold its only copy, all of them
stayed too. So one rotation of a 300 MB restart file ended the rollback for its whole job ([W541](bugs/W541-rotation-keeps-all-files.md)).

| Option | Result |
|---|---|
| Raise the limit | Not built. Each rotation would copy two restart files, and some size still exceeds it. |
| Undo the renames in reverse | Not built. It needs an order among the renames of all machines, and cannot undo a deletion. |
| A hard link at each rename or deletion | Not built. The renamed file would have two links, which `gzip` and `xz` refuse. |
| Log blocks by inode, so that a renamed file may also be overwritten | Not built. It is a second format, and such a file is now named alone. |
| **Log the file's identity and checksum, and link it only when its last name goes** | Chosen. The rollback finds the identity at any logged path or among the links, moves each such file aside, and then renames it back. |

- The link cannot be beside the file, because `rm -r` would then fail. On another file system it is in the highest writable directory, which the job cannot remove.
- A file that was also changed before its rename returns as a copy. Undoing that in place would invalidate the checksum that a later cut has of it.
- The checksum proves that the file is unchanged, and keeps the sums that tell other writers. It costs a read, so beyond 8 GiB size and time decide.
- The first version followed only each path's first reference. By reading, a rollback could then overwrite a file that a later cut referred to.
- A smaller file that was referenced only because the log was full is lost to that cut if a later log deletes it, since that one copies it. It is named.
- The logs of a job that was restored to a cut before its first file never expired. That now matters, and is fixed.

A throwaway driver ran 84 random sequences of `mv`, `rm`, `mkdir` and writes on small and 257 MiB files in one real task, with 14 checkpoints and about 7 restores
to the last five cuts in each. Every path that was not named equalled its cut. The 56 sequences without writes to existing files named none.
Not tested: a rotation by several tasks, a rollback that is killed halfway, NFS, and a whole rollback with the logs on another file system.

The first `mv restart restart.old` after a cut, on ext4 with both files in the page cache, in three alternating runs on 8 cores of a loaded machine:

| Each file | Before | Now |
|---|---|---|
| 200 MiB, copied | 1.21-1.47 s | 0.75-1.04 s, since each file is now read once for its checksums |
| 300 MiB | 0.08-0.09 s, and no rollback | 0.53-0.60 s |

## Recreated files

A new process erased records silently unless its predecessor had truncated the file and then appended to it ([L542](bugs/L542-start-erases-records.md)).
Now any file that a start has opened and a step has written is noted in the job's record, and copied before a later process erases it. It is never
continued: a start that fills its file would put that behind the records.

- At first only the first 64 files that a process's steps created counted, and only from their second reopen. That left a silent loss.
  Now every file that a step writes counts, and each limit errs towards naming. The [one exemption](task-files.md#recreated-files) needs evidence.
- That evidence needs the step index, which the observer now reads from the task's segment, or from a rank's control file. Counting opens instead
  would name each restart file that is created and then reopened.
- Rejected, by reasoning: the modification time alone, since a rollback sets it; a Bloom filter, which when full copies every stale output of an earlier run;
  and withdrawing the name at the second replacement, since the program may have copied the incomplete file meanwhile.
- The price: a move between a restart file's first and second write names it. If checkpoints replace the process more often than it writes that file, that lasts.
- A file that a start deletes is only named, once the start has ended without creating it again. A copy beside it would make `rm -r` fail.

## Other writers

A restore undid another program's write in place whenever the job's writes explained the file's size ([L410](bugs/L410-restore-undoes-other-writer.md)).

| Option | Result |
|---|---|
| Compare the change time before each observed call | The observer sees a call before it runs, so it never learns the time that the call sets. Other tasks set it too, and NFS sets it at the writeback. |
| Let the observer make each write itself | It would know the result, but a write could then land after its task was killed, and without the task's limits. |
| A checksum of each write, or of each block after it | A later write to a part of the range invalidates the first. Two tasks that write to one block cannot predict the second. |
| fanotify | It gives an unprivileged node no process ids, and sees no other machine. |
| **A checksum that is a sum over the file's bytes** | Chosen. Each write adds its new bytes and subtracts the old ones, so the logs of all tasks add up in any order, in 16 bytes a file. |

- A signal can end a write at any page. The log therefore ends with what each page of each thread's last call adds, and the restore searches for the calls that did not finish.
- The offsets of concurrent appends are unknown. For those files only the sum that ignores offsets is compared, so a program that only reorders bytes is not noticed.
- Not measured: what the checksum adds to a large write, whose bytes the observer now reads.
- No observer can tell whose store changed a mapped file. Leaving every such file would keep the job's later writes, so it is restored, named, and its replaced blocks are kept in a copy.

## Costs

One C task on one node, linked with libnetcdf, on ext4 of a 32-core machine whose load average was 55 to 60. Each cell is the range of three
runs, which alternated between the builds. Step times are means of 3,000 steps that only write. The pause is the longest time between two steps of 5 ms across one checkpoint.

| Open file | Step, 36616be | Step, now | Pause, 36616be | Pause, now |
|---|---|---|---|---|
| None | 37-70 us | 2 us | 8-11 ms | 7-10 ms |
| A C stream, one line a step | 41-74 us | 17-31 us | 8-13 ms | 58-90 ms |
| NetCDF-4, 4 kB a step | 140-220 us | 9-14 us | 9 ms | 75-110 ms |

The pause is the start of a process, so it grows with the program's initialization and with the pages that it maps again.
36616be was a release build, and this one had -O1. Not measured: a file server, and a large model.

## Consecutive cuts, and other writers

A cut that follows another with no step between them stores the same version, so what a new process writes at its start is undone too.
Each log sums what its process adds to a file's size and checksum. A file that those sums do not explain has another writer (`file_history`).
