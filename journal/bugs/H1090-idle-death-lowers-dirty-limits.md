# H1090: An idle node's death shortly before an alarm interrupts a job that is near its dirty limit

State: open

**Found by** an independent tester (a model), on real processes. Six nodes have a deadline of 30 s. A job on four of them rewrites about 85% of its dirty limit in each step of 0.3 s,
and the status says `PROTECTED`. A node without tasks dies 3 s before the alarm. The freeze completes after 23.4 s (11.2 s were predicted), but inside the step, so the job
returns to its last checkpoint. The tester also saw it with a death at the alarm (1 of 2 runs), and after an alarm during a checkpoint (3 of 6). f4d6f811 fails too.

**Cause.** `get_credited_drain_rate` allows at most twice the rate that remains after two losses, and counts those losses in addition to the unreachable holders. Six disks leave four,
which store the pages at twice the rate of one disk. Five leave three, which store them at the rate of one. So the limits halve once the node is unreachable, and fall below the working set.
Writeback then protects the pages, and the step needs credit for each of them again. The alarm lowers the limits to 0 as its time passes, before the step has had that credit.

**Options.** Twelve simulated cases had disks of 16 or 256 MiB, 900 or 1,050 pages a task, and a death 3, 5 or 8 s before the alarm. Six of them interrupt the job, and the alarms take 14.8 to 23.5 s.

- Count unreachable holders among the two losses: four still interrupt it, since five disks store a quarter less than six.
- In `CreditGranter::update_time_limit`, keep the limit while a holder is unreachable, up to what the other disks flush in 48% of the deadline: none does, and the alarms take 11.4 to 14.5 s.
  This is the best candidate. It is not adopted yet, since it spends the margin for a further loss or a disk at half speed, and those cases were not measured.
- Let a freeze give a step credit while the remaining time covers the flush at the actual rate. This changes the margin of every freeze that waits for a job, and was not tried.

**Test.** `AlarmCredit.IdleNodeThatDiesBeforeTheAlarmInterruptsNoStep` is an expected failure: 23.5 s, with 11.5 s predicted. With a death 0 or 1 s before the alarm, the simulated step ends in time.
