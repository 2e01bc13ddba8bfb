# W713: The time to close files was not predicted

State: fixed

**Found by** an independent review (a model). A task had a gzip file open, and needed 25 s to exit. The deadline was 20 s. The status said `PROTECTED` with 0.1 s, and
the job came back paused with an unfinished file.

**Cause.** A freeze ends the processes whose files libfloe cannot flush for certain, and waits for their exit. The prediction had only the step and the flush.

**Fix.** The job's record says whether a freeze needs the exit, which each cut's flush shows, and how long the last one took. The prediction adds twice that time.
Until a freeze has measured it, or while a job with files has had no cut, it adds 60 s, after which a process is killed. If the last process was killed
with an unflushed file, the status is `UNPROTECTED`.

| Option | Why not |
|---|---|
| Measure the exit by a trial | Floe never restarts a task as a test: that has destroyed files. |
| `UNPROTECTED` until the exit is measured | Most jobs with HDF5 or binary files would be unprotected until their first outage, although 60 s fit in the default deadline. |
| List the open files at each heartbeat | It reads `/proc` for each task, and counts files that the step closes before it ends. |

**Cost.** With a deadline below about 90 s, a job with files is `UNPROTECTED` until its next checkpoint, and one that needs the exit until a freeze.

**Tests.** `ExitThatClosesFilesCountsInFullUntilAFreezeHasMeasuredIt` in `sim/stop_time_test.cc`, and `tests/bindings/test_stop_times.py`.

**Not covered.** An exit that has never run may take over 60 s. A file that is first opened after a checkpoint, by a job that has had other files, counts only from
the next one. The dirty limits do not shrink for the exit.
