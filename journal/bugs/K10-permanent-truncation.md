# K10: A restore's truncation of an append-only file is permanent

State: partly fixed

**Found by** an independent tester (a model). After the restore of an earlier cut and then of a later one, the file lacks the
records between them. The status names it.

**Cause.** The removed bytes are kept nowhere.

**Fix.** While a cut of another history is retained, a truncation first saves the bytes beside the file. A restore rebuilds a
file that lacks the end that its cut recorded, through several such tails if the history has branched more than once.

**Cost and limits.** The copy needs time, space and a writable directory. A cut records no size for a job that has ended, so
that job's records are kept but must be put back by hand.

**Test.** `test_a_later_cut_has_its_records_after_the_restore_of_an_earlier_one` and
`test_each_cut_of_a_branching_history_has_its_own_records`.

**Regression.** An independent tester (a model) found that a job that had failed on a full disk could not be restored, for lack of room
for the copy. A cut that holds the job only as failed needs none (`test_restore_of_a_failed_job_needs_no_space_for_its_later_records`).
The same tester had records that all end alike, and got the tail of another history. If different tails match, the file is left
and named (`AppendFilesTest.FileIsNotRebuiltIfDifferentTailsHaveItsFingerprint`).
