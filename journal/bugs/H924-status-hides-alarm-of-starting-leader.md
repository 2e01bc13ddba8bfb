# H924: The status advised a restore that a recorded alarm refused

State: fixed

**Found by** the simulator (seed 486). The leader rebooted with a plain client's writes, and an alarm reached its successor, which could not start without it.
The status said `degraded` and advised `floe restore --group`, which was refused with "run `floe thaw` first".

**Cause.** Since [L725](L725-starting-leader-ignores-alarm.md) a starting leader records an alarm, but the status knew only the alarms that the scheduler of cuts had.

**Fix.** A recorded alarm is `freezing` under such a leader too.

**Test.** `GroupAlarmTest.StatusShowsAnAlarmThatAStartingLeaderHasRecorded`.
