# L231: A shutdown ended the filter of a task's output

State: fixed

Found by an independent tester (a model) as a lead, and reproduced by a developer (a model). SIGTERM to a node's process group ended `cat` in
`model | cat`. The task's later writes failed with EPIPE, which lost its output and failed a Python job.

**Cause.** The task survived the signal, but its pipe had no reader.

**Fix.** libfloe opens the node's own pipe in advance. Once the filter has exited, the signal handler copies the unread bytes there and
makes it the task's stdout or stderr.

**Cost.** Until the task moves or freezes, its output reaches `floe logs` unfiltered, and not the filter's own file. Bytes that the filter
had read but not written are gone with it.

**Also fixed.** The handler never stored the id of the task's process, so a wrapper script that forwarded the signal ended the task.

**Test.** `test_sigterm_to_a_machine_keeps_the_output_of_a_wrapped_task`.
