# K14: A laptop suspended with the only copies of pages

State: fixed

- **Found by** reasoning about the design. A laptop suspended during a long step, and an alarm's freeze then failed.
- **Cause.** The detach waits for a step boundary, and logind delays a suspend for only 5 s.
- **Fix.** If its tasks have not moved about 2 s before the suspend, the node stops their writes and returns all its pages to a mains
  node. A freeze leaves it out, and saves its job in mid-step. After a resume the step continues.
- **Cost.** A step that would have ended in those 2 s does not.
- **Second cause.** The node kept its read copies. A writer of such a page waited for its acknowledgement, and so did the stop point.
- **Second fix.** The node also drops its copies and tells every node (`coherence/copy_releaser`), and hands its jobs to a mains node. An owner
  skips its invalidations until it next serves it a read, so the resume needs no message.
- **Rejected.** A drop, since the job would wait for the lost task after a thaw. Skipping the acknowledgement of any reader whose lease has
  ended, since its next lease could overtake the invalidation; that needs a fence in the cluster record.
- **Third cause.** A job that ran only on laptops had its home on one, so a freeze needed that laptop even if it owned no page.
- **Third fix.** The home is a mains node. A freeze leaves out a laptop that has suspended unannounced and owns no page, and saves its job in mid-step.
- **Limit.** A laptop that suspends unannounced with stores that only it has is a dead writer ([K7](K7-dead-writer.md)).
- **Tests.** `OnlyHostIsALaptopThatSuspendsUnannounced` in `sim/idle_host_test.cc`;
  `SuspendDuringALongStep` and `SuspendedReaderTest` in `sim/laptop_return_test.cc`; `test_a_suspend_during_a_long_step_defeats_no_freeze`.
