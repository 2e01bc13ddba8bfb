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
