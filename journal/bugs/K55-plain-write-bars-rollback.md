# K55: After a plain client's write, no job recovers by itself until the next cut

State: partly fixed

Found by an independent tester (a model). The crash of a job's node left the cluster `degraded`.

**Proof.** The job's newest pages died with the node, so it can continue only from the last cut. A rollback of the whole space
discards the client's acknowledged write. A rollback of the job alone mixes two instants: any client may have read the job's newer
pages and written what it derived from them, and Floe sees no load of a mapped page. So only the operator can decide.

**Fix.** While a job runs, a plain write brings the periodic checkpoint forward to within 2 s. A client that keeps writing would cause one
checkpoint after another and gain nothing, so its delay doubles. A crash before that checkpoint still needs the operator.
A client in another [group](../groups.md) cannot read the job's pages, so it bars no rollback, unless the lost node holds its writes too.

**Tests.** `JobRollbackTest.PlainWriteIsSavedEarly` and `ClientThatKeepsWritingCausesEverFewerCheckpoints`. `test_plain_write_is_never_rolled_back_without_the_operator` shows that the status names the writer and the remedy.
