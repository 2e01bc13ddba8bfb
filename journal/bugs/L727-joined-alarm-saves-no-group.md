# L727: An alarm that joined a waiting freeze saved no group

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** `floe freeze` waited for a dead home. An alarm of 24 s joined it, ended as `unknown`, and the power cut lost the other groups' writes.
- **Cause:** Only the first commit of an attempt recorded an alarm, and the drop that would have saved them needs that record.
- **Fix:** Every alarm is [committed on receipt](L725-starting-leader-ignores-alarm.md). One that begins an attempt still shares that attempt's commit.
- **Test:** `GroupAlarmTest.AlarmJoinsAFreezeThatWaitsForADeadHome`.
