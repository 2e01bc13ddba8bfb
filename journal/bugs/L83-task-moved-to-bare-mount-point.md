# L83: A task moved to a node without the job's output mount

State: partly fixed

Found by an independent tester (a model). The job was done, but some of its records were under the bare mount point of a node
that had joined.

**Cause.** A new node was compared only by the working directory's mount.

**Fix.** The job waits if a mount that it uses on another node is absent on the new one, and the mount point there is empty
or missing. If it holds files, the job waits too, unless the node is its file server, by the inode, or is expected to have its own
copy. A job's first nodes are compared with each other if they differ in a mount that its command names.

**Cost.** Such a difference needs `floe resume --accept-program` even if it is intended.

**Test.** `test_job_waits_for_its_output_mount_on_a_new_node` and `test_job_waits_for_its_output_mount_on_one_of_its_first_nodes`.

**Open.** The first nodes are not compared if the command names the mount only through a symbolic link, without a slash, or not at all.
Comparing every mount would pause jobs for those that they never use. The `[link]` case of the second test is expected to fail.
