# L51: A power-on forgot that the UPS was drained

State: fixed

**Found by** an independent tester (a model). A UPS with no runtime or charge had carried a long outage. After the power-on the
status offered the whole deadline, and the next outage lost writes.

**Cause.** The estimate of the battery was only in each node's memory, and started full.

**Fix.** The leader keeps the drained fraction in the cluster record, rounded up to sixteenths. A node that starts on the mains
begins from its seal's value. An outage counts as draining all, since no machine may see its end.

**What failed**, as a second tester (a model) showed. At first machines that booted during the outage ignored the record. They apply it once a restore shows that it is a power-on.

**Cost.** With such a UPS, writers are slowed after a power-on, or a node's restart just after an outage, for up to ten deadlines.

**Test.** `PowerExecution.PowerOnsRememberThatAnUnmeasuredUpsIsDrained`.
