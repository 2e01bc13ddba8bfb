# L702: Fast disks filled first, and a freeze missed its deadline under PROTECTED

State: fixed

**Found by** an independent tester (a model). Of 16 disks of one size, 10 wrote 5 MB/s and 6 wrote 0.4 MB/s. After a checkpoint and a rewrite,
a freeze that was predicted at 2.6 s had not ended after 20 s.

**Cause.** Writers prefer fast holders, so those fill first. The credit and the prediction counted how many disks had room, and gave them the mean rate.

**Fix.** `FlushSchedule` pairs each holder's room with its rate, and follows a flush from one full disk to the next. The credit, both predictions
and that of a detach use it. The margin of a fifth applies to the room too, and this limit has no hysteresis, since a byte beyond it may take
12 times as long. Writers stall at once while they hold more. A remainder with under half of its set's rate counts at half of its own: without that,
the tester's freezes took 5.4 and 13.1 s for predictions of 2.1 and 5.3 s.

**Rejected.** Filling all disks evenly: every flush would have the speed of the slowest disk, also with ample room. Only a true `UNPROTECTED`:
a lower credit saves the job.

**Cost.** Once the fast disks are full, the dirty limits are those of the slow ones.

**Test.** `FlushSpace.FreezeIsInTimeAlthoughTheFastDisksFillFirst`, which loses the rewrite without the fix, and `FlushScheduleTest`.
