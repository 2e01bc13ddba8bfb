# K14: A laptop suspended with the only copies of pages

State: partly fixed

- **Found by** reasoning about the design. A laptop suspended during a long step, and an alarm's freeze then failed.
- **Cause.** The detach waits for a step boundary, and logind delays a suspend for only 5 s.
- **Fix.** If its tasks have not moved about 2 s before the suspend, the node stops their writes and returns all its pages to a mains
  node. A freeze leaves it out, and saves its job in mid-step. After a resume the step continues.
- **Cost.** A step that would have ended in those 2 s does not.
- **Remains.** The node keeps its read copies, and cannot be dropped while it has a task. If another node then requests the ownership of
  such a page, the stop point waits for the invalidation, and the freeze fails. A drop was rejected, since the job would wait for the
  lost task after a thaw. The protocol has no message that gives a read copy up. A laptop that is a home is always needed.
- **Tests.** `SuspendDuringALongStep` in `sim/laptop_return_test.cc`; `test_a_suspend_during_a_long_step_defeats_no_freeze`, whose case
  with a waiting writer is an expected failure.
