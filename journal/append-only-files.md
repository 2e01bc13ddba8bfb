# Append-only files

**Problem.** After a rollback, a file that a job appended to had 368 records for 301 steps.

**Options.** Only the last was built; the others were rejected on paper.
- Each task reports the sizes after every step. That is exact even for a cut inside a step, but adds file system calls to every step.
- Nodes measure while they sync files for the cut. A checkpoint may have released the job by then, so the sizes would be too great.
- The job's home asks the hosts whenever the job stops, and neither a cut nor a release precedes the answer. Jobs that name no file pay nothing.

**Choices.** Every doubt leaves a duplicate, and never removes a record: the greatest size on any node is used, and a measurement
that takes over 2 s, or a cut inside a step, truncates nothing. Truncation precedes the launch rather than being part of the restore,
since the file system may not be mounted yet at a power-on. It has no timeout, since a late one would remove new records.
`O_APPEND` alone would not identify other appended files, since Fortran seeks to the end instead; so the offset counts too.

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### Truncation

An append-only file is left as it is, and named in `untruncated_files`, if:

- The cut is inside a step, or at the cut the file was unreachable for 2 s or had vanished.
- It is shorter than at the cut, or its last 512 bytes up to that size differ, and it cannot be rebuilt from `FILE.floe-removed`.
- Something has written to it between the restore and the job's start.
- It was absent at a cut after the job's start, and its creation time is earlier or unknown.
- Several jobs name it, and it is unreachable during the restore.
- The job's home is dropped before the job's start and the next cut, and the next home has joined or restarted since the restore.

While a retained cut that the space does not descend from holds the job as running, paused or done,
a truncation first copies the removed bytes to
`FILE.floe-removed/OFFSET-ID`, and the job pauses if it cannot. A restore of that cut puts them back at once, for a job that is done up to the size at its end.
If the disk is full, a job that can resume pauses, and `floe resume` appends the rest. For a job that is done, `untruncated_files` names the
file: truncate it to `OFFSET` and append the copy yourself. The directory is deleted by the first
truncation after such cuts have expired.

The path must name the same file on every node. Otherwise the greatest of their sizes is used. A server that does not answer
stalls all writes for 2 s at each cut, and a link to a host that has just broken for up to 8 s.
