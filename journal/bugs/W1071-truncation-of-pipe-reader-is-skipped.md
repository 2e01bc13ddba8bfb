# W1071: A new process that read a pipe kept a record that it had truncated

State: partly fixed

**Found by** an independent tester (a model), as a regression from the fix of [L917](L917-late-filter-open.md). A process truncated its file for each record, and left it open. After a pause the file had two records, and was not named.

**Cause.** The first open by any process that read a pipe of the task counted as a filter's late open, which continues the file.

**Fix.** A process with libfloe is no filter. A filter that truncates its own records marks the file as irregular. The next process truncates such a file, after the node has copied and named it.

**What is left.** A filter that has got only one record cannot be told from a late `tee`, so its file is continued.

**Test.** `test_pipe_reader_that_truncates_its_file_for_each_record_keeps_only_the_last`. Its case with one record is an expected failure.
