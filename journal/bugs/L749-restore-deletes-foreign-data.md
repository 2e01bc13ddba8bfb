# L749: A restore deleted another program's only copy of its data

State: fixed

**Found by** an independent tester (a model). The job had renamed a second delivery, or had compressed a log that another program appended to.

**Cause.** A log saved one origin for each path, a rename did not log the identity of its source, and an unexplained digest was ignored if the path was absent.

**Fix.** Every byte that a rollback removes is first kept in `.kept.floe-undo-JOB_ID` ([proof and preservation](../undo-proof-and-preservation.md)). Besides, a file
that was renamed from a path with an unexplained digest is kept in `PATH.floe-N` and named. A process retains a file that it deletes after another writer has
changed its size, and the rollback gives that one such a name too.

**Rejected.** Leaving every new file in place: the job would run on with files of later steps.

**Test.** The first three in tests/bindings/test_rollback_losses.py.
