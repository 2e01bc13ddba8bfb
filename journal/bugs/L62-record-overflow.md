# L62: Failed jobs overflowed the cluster record

State: fixed

Found by an independent tester (a model). After about 380 failed jobs the record passed 8 MiB. Every commit of a cut
then deposed the leader, also after a power-on.

**Cause.** Each failed job retained a restart cut, and each cut listed every job. Pins had no limit either.

**Fix.** Each commit of a cut bounds the lists, in the stages of docs/cuts.md: Retention, and so also shrinks a record
that an earlier release has filled. `floe pin` is refused at 2 MiB. Any other oversized update first shrinks the lists,
and is otherwise refused without a change of leader.

**Cost and limits.** The lists of a large record omit finished jobs, which the drop of their home then forgets. The
entries of unfinished jobs are never omitted, so about 25,000 of them at once would still fill the record.

**Test.** src/leader/cuts/retention_test.cc. `PinIsRefusedBeforeTheRecordIsFull` there shows that pinned cuts cannot overflow it either.
