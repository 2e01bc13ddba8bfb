# H39: floe-ocean left `.tmp` files after a move or a power cut

State: fixed

**Found by** an independent tester (a model). The job was done, but the file of the killed process remained.

**Cause.** The name held only the process id, so no later process knew the file as its job's.

**Fix.** The name also holds the job's id, and each process removes its job's earlier files.

**Cost.** None.

**Test.** `test_job_removes_the_temporary_files_of_its_earlier_processes`.
