# L83: A task moved to a node without the job's output mount

State: partly fixed

Found by an independent tester (a model). The job was done, but some of its records were under the bare mount point of a node
that had joined.

**Cause.** A new node was compared only by the working directory's mount.

**Fix.** The job waits if a mount that it uses on another node is absent on the new one, and the mount point there is empty
or missing.

**Cost.** Such a difference needs `floe resume --accept-program` even if it is intended.

**Test.** `test_job_waits_for_its_output_mount_on_a_new_node`.

**Open.** A task still moves to a node whose bare mount point contains a file. The expected failure
`test_job_waits_for_its_output_mount_on_a_new_node[occupied]` in tests/bindings/test_job_moves.py shows it.
