# H786: A signal save was abandoned after 10 s

State: fixed

Found by an independent tester (a model). Rank 0 wrote a header, and all ranks wrote their state 12 s later. The manual allows 10 minutes.

**Cause.** A shorter timeout applied while any rank had written nothing, to end ranks that had acted on the signal in different steps.

**Fix.** The 10 s apply only once a rank has exited.

**Cost.** A program whose ranks do not agree, and whose rank 0 then waits in `MPI_Finalize`, was stuck for the 10 minutes. H985 ended that.

**Test.** `test_save_may_write_nothing_for_more_than_ten_seconds`.
