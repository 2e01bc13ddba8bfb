# H206: A new etcd member makes an alarm omit a nearly full disk

State: open

- **Found by** a run of the tests, in which a disk with 120 MiB free lost its etcd member just before an alarm. The freeze completed without that disk,
  and so with less redundancy, although its share would have fitted.
- **Likely cause.** The new member preallocates 128 MiB until its log is trimmed, and the leader takes that shortage for a full disk. No fix was tried.
- **Test.** The `kills_etcd` case of `test_alarm_keeps_a_disk_whose_reserve_fits_the_flush`, an expected failure that depends on timing.
