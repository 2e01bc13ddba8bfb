# W581: A second restore of one backup repeated records, and named no file

State: partly fixed

**Cause.** The source's undo logs were complete, but the job of the first restore had logged its changes elsewhere.

**Fix.** Each restore leaves a marker among the source's logs. Any other rollback that finds it names the working directory. The restored job is paused, and the records repeat if the user resumes it.

**Test.** `test_second_restore_of_a_backup_names_the_directory`. `test_second_restore_of_a_backup_has_each_record_once` is a strict expected failure.

**What remains.** The first restored job's logs expire with its cuts, so an exact second restore needs the files in the backup.
