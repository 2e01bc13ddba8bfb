# Syncing the files of tasks

## Problem

A job resumes after the steps that a cut holds, so it never writes their records again. The cut made the space durable
and left those records in the page cache: an outside check found 33 MiB unsynced while the status said `SAFE`.

## Options

Only the last was built. The others were rejected for what they cannot do.

| Option | Why not |
|---|---|
| fsync of the descriptors in `/proc/PID/fd` | Misses closed files, renames, and processes that have exited. A model usually opens, appends and closes. |
| Intercept `close` in libfloe | Misses children that do not link it, and puts a sync in every step. |
| fanotify or inotify | A mark on a mount needs CAP_SYS_ADMIN, and inotify needs every directory in advance. |
| `sync()` | Visits the file systems in turn, so one hung server blocks the rest. It reports no error. |
| syncfs of every writable file system, each on a thread, after fsync of the open files | Chosen. It also writes other programs' dirty pages. |

On the development machine's ext4, `sync -f` took 596 ms with 307 MiB dirty, and 13 and 7 ms with almost none. The open
files are synced first because FUSE does not pass syncfs to its server, and because they give the result its names.

## Decisions

- The sync starts at the flush request, not at the capture. A job's home may capture later than a host does, and the job
  may have ended a step in between.
- A local disk is awaited for half of the cut's remaining time. A file server is awaited while the machine's dirty bytes
  fall by 1 MiB a second. A fixed timeout would either give up on a busy server or wait long for a dead one.
- A sync can hang in the kernel for good, so nothing joins its thread, and the thread unshares its descriptor table.
  Otherwise it would keep the disk's lock after the node's exit, and a task's `vfork` would inherit a FUSE descriptor whose
  close waits for the server, with the event loop suspended.
- A hung server that no task is known to use is not named, and blocks no detach. NFS, SMB and FUSE flush on close.
- A detach has no stored result that could name files, and the machine then leaves. So it waits, and fails at its deadline.
- A `fprintf` or Fortran `write` leaves its record in the process, where no sync reaches it. libfloe flushes C streams and
  gfortran units after each step, since a task does not know which boundary becomes a cut. `fflush(NULL)` would wait for a
  thread that is blocked reading a stream, so it walks glibc's list instead. Python has no list of files: a search of all
  objects took 1.3 ms with only NumPy loaded, so it runs only when the open descriptors have changed, a check of 12 µs.

Not done: the predicted freeze time does not include the files' dirty bytes.

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### Recreated files

A *snapshot* is kept in the job's directory, and is not named. It is a file that no step has extended, and that one process has written in one step and replaced in a later one,
such as a restart file. Before its first replacement it looks like a log with one record, so a new process copies and names it then.

- A job that has had a diskless dataset may also replace such a file once it has opened it for reading, as it must to continue that dataset.
- A step's deletion is not named unless the process then creates that path.
- A job's record holds about 2,000 paths. Beyond them, every file that has changed since an hour before the job's submission counts as written by a step.
- The steps of an MPI rank are its calls of `floe_should_save`. With `--save-signal`, each open of a file counts as a step.

### Open files that a cut names

A cut names an open file in `unsynced_files`, and a restore of it in `untruncated_files`, in these cases:

- The cut is inside a step of a `--restartable` job, whose records may repeat.
- The file needed the exit, but the cut was a checkpoint, a freeze could not wait, or the process died of a signal or failed with a `.gz` file open.
  libfloe kills a stopped process whose write finds the disk full or damaged, since Fortran and C++ ignore that error at exit.

In that cut the job is `paused` if a library is likely to have held records. Restore an earlier cut, or accept the file with `floe resume`.
To avoid this, close such files in each step.

### What a restore leaves as it is

Beyond the limits of the undo log, a deleted or moved file is renamed back, so a deleted one keeps its space until the logs expire.
On another file system it stays in a `.floe-undo-JOB_ID` in the highest writable directory above it.

A restore leaves a file as it is, and names it, if:

- Another program or job has replaced it, or has written to a part that the restore would change. Declare a shared log as [append-only](../docs/cuts.md#append-only-files).
- The job has given it another hard link, and then changed it.
- It is a new directory that holds another program's file.
- It was overwritten beyond the log's limits.
- It was renamed from or to an append-only file, an omitted path, or a path that is left as it is.
- The cut is inside a step.

A deleted file whose path is left as it is returns as `FILE.floe-N`. If it is lost, as when it exceeded the free space, every file that the job has since
created or overwritten stays too, since it may hold the only copy.

A checksum tells the job's writes from others. It cannot cover mappings, AIO, io_uring, overlapping writes of several tasks, a host's crash, or
over 8 GiB of moved files. If it fails for such a reason, the file is restored and named, and `FILE.floe-N` keeps the replaced blocks at their offsets.
A file that was mapped for writing is named even if it is unchanged.
The working directory is named if a task has set up io_uring, which can open files unobserved, or has written through mounts that only it has.

An empty file stays, as a marker, unless it was created exclusively or its directory is rolled back.

### Syncing

A node that has run a task since its last sync calls `fsync` on the files that its tasks and their children have open for
writing, or have written on a file server. It also calls `syncfs` on every writable file system, which covers closed files, and other programs' files too.
It omits one that is mounted only at its own disk directory, or at another `nodeI/disk` of its local cluster, unless a task is known to use it.
It does the same, and waits for up to 5 s, when a job finishes, pauses or moves off the node.

| File system | The cut waits |
|---|---|
| Local disk | Until it is synced, for at most half of the time left to the deadline |
| Network or FUSE | The same, but only while the machine's unsynced data shrinks by 1 MiB a second. A hung server gets 1 s, while the pages are being written. |

After that wait the cut completes and the sync continues. `unsynced_files`, in the result and in `floe status`, names up to 64
paths that are not yet durable, and the status says `UNPROTECTED`.

- A path that ends in `/` is a mount point, and stands for its closed files.
- Linux discards data whose writeback has failed. So a path whose sync failed is named by every later cut, also after a power-on.
  Its node cannot be detached until it restarts. Check the files and restart that node. Then `floe freeze`, `floe restore` and
  `floe checkpoint` end the warning.
- If another program's `sync` has received such an error first, Floe sees it only on a file system that holds a task's working
  directory, a path in its arguments, or a file that it had open at a cut. Those cannot be unmounted while the task runs.
- A file on a memory file system is named if it is an append-only file, or is open between steps and is outside /dev and /run.
- For a local file system whose root the account cannot list, the node calls `sync`, which a hung file server delays.
- A file server is named only if a task has had its working directory there, or has written to it.
- If a FUSE server accepts an `fsync` and never answers, a thread of the node
  outlasts `floe down`, and keeps the node's memory until the server ends.
