# L744: A trial start unlinked a file that other tasks had open

State: fixed

**Found by** an independent tester (a model). Four tasks shared a file, which the first created with `O_EXCL`. With no fault, it had 50 of 200 records.

**Cause.** The node started the creator twice to learn what a restart would do, and unlinked the file so that the second `O_EXCL` would succeed.

**Fix.** The trial is deleted ([the options](../checkpoints-without-restarts.md)).

**Tests.** `test_task_that_creates_a_shared_file_exclusively_starts_once`.
