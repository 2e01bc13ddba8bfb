# W541: The rotation of a large restart file kept every later file from being restored

State: fixed

**Found by** an independent tester (a model). The status named the files.

**Cause.** A renamed or deleted file returned as a copy, so one beyond the log's limit could not. The restore then kept every file that might hold its bytes.
It did so too if the bytes were in the log, and only the path was taken.

**Fix.** Such a file is [renamed back](../closing-and-undoing-files.md#large-files). A path that cannot be restored keeps only the files that have left it,
and its deleted file returns as `FILE.floe-N`.

**Test.** `test_each_restore_brings_back_the_rotated_restart_files_of_its_cut`, and `FileRollbackTest.EveryCutOfABranchingHistoryGetsItsLargeFilesBack`.
