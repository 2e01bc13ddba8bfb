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
