# K10: A restore's truncation of an append-only file was permanent

State: fixed

**Found by** an independent tester (a model). After the restore of an earlier cut and then of a later one, the file lacks the
records between them. The status names it.

**Cause.** The removed bytes are kept nowhere.

**Fix.** While a cut of another history is retained, a truncation first saves the bytes beside the file. A restore rebuilds a
file that lacks the end that its cut recorded, through several such tails if the history has branched more than once.
A job also measures its files when it is done. The restore of a cut that the space did not descend from rebuilds them to that size.
Other restores leave a finished job's files alone, since only the user can have changed them.

**Cost and limits.** The copy needs time, space and a writable directory. A job that was done before the upgrade, or whose file
server did not answer in 2 s at its end, has no final size. Its records stay in the copy.

**Test.** `test_a_later_cut_has_its_records_after_the_restore_of_an_earlier_one`,
`test_a_finished_job_has_its_records_after_the_restore_of_an_earlier_cut` and
`test_each_cut_of_a_branching_history_has_its_own_records`.

**Regression.** An independent tester (a model) found that a job that had failed on a full disk could not be restored, for lack of room
for the copy. A cut that holds the job only as failed needs none (`test_restore_of_a_failed_job_needs_no_space_for_its_later_records`).
The same tester had records that all end alike, and got the tail of another history. If different tails match, the file is left
and named (`AppendFilesTest.FileIsNotRebuiltIfDifferentTailsHaveItsFingerprint`).
