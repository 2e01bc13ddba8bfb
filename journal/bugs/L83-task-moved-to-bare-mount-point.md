# L83: A task moved to a node without the job's output mount

State: fixed

Found by an independent tester (a model). The job was done, but some of its records were under the bare mount point of a node
that had joined.

**Cause.** A new node was compared only by the working directory's mount.

**Fix.** The job waits if a mount that it uses on another node is absent on the new one, and the mount point there is empty
or missing. If it holds files, the job waits too, unless the node is its file server, by the inode, or is expected to have its own
copy. A job's first nodes are compared with each other if they differ in a mount that its command names.
Each node resolves those paths itself, so they may have symbolic links, or be the bare name of an entry of the working directory.

**Cost.** Such a difference needs `floe resume --accept-program` even if it is intended.

**Test.** `test_job_waits_for_its_output_mount_on_a_new_node` and `test_job_waits_for_its_output_mount_on_one_of_its_first_nodes`.

**Final fix.** The first nodes are also compared for the mounts in the working directory. For any other mount, comparing would pause jobs that never use it.
So each host gets the mounts of the others, and refuses a task's first write below a bare mount point. A job cannot pause inside a step, so it fails.
The test is `test_task_does_not_write_below_a_bare_mount_point_that_only_its_code_names`.
