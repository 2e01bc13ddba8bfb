# L131: A pending truncation kept later cuts from measuring a file

State: fixed

Found by an independent tester (a model). A paused job shared an append-only file with a running one. After one restore, the
restore of any later cut repeated the paused job's records.

**Cause.** A cut kept the old size of a file whose truncation was pending, even once another writer had made it impossible.

**Fix.** Such a cut gives the truncation up and records the file's present size.

**Cost.** The file stays in `untruncated_files`, since the job cannot know that another job has truncated it.

**Test.** `test_cut_measures_a_shared_file_whose_truncation_another_job_has_done`.
