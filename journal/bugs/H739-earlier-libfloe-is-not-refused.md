# H739: A job with an earlier libfloe hung, and blocked checkpoints

State: fixed

**Found by** an independent tester (a model). After an upgrade to another prefix, a frozen C job still loaded the old library. One task hung; three failed
for a collective that they had never called.

**Cause.** The layout of `TaskSegment` had changed, and nothing carried a version.

**Fix.** The node refuses every request of [another version](../versions.md), so `floe_connect` fails and names both. The job fails with that message, and
keeps its restart cut.

**Not done.** Pausing the job instead. A start can be paused only while no other task is inside a step.

**Test.** `test_only_the_commands_of_an_outage_work_across_versions`.
