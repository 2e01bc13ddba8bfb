# L703: A freeze's commits waited behind every queued change of a client

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** 2,048 threads each created a region, and the UPS went on battery 1 s later. The status said `PROTECTED`, but the freeze
  did not complete in 20 s, and the power cut lost an acknowledged write. Snapshots and pins did the same.
- **Cause:** `RecordWriter` has one FIFO queue with one etcd commit for each change, and a freeze enters it three times. Clients could also grow the record to
  the size at which etcd refuses the commit of a cut.
- **Fix:** Clients' changes first take a second mutex, so only one of them is in the queue. A region's creation checks for a stop point while it holds that
  mutex. The nodes' lists of unsynced files have a mutex of their own. Clients cannot grow the record beyond 6 of its 8 MiB.
- **Rejected:** Priorities in the queue: `wait_for_queued_updates` and the restore rely on its order. One commit for all queued changes: a change that
  fails needs its own copy of the record, so 2,048 of them would block the event loop for seconds.
- **Cost:** One more serialization of the record for each change of a client. A step that creates a region still waits behind the earlier creations.
- **Tests:** `AlarmDuringBurstTest` and `AlarmPriorityTest.ClientsLeaveRoomInTheRecordForACut` in sim/alarm_priority_test.cc.
