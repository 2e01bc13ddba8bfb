# H206: A new etcd member made an alarm omit a nearly full disk

State: fixed

- **Found by:** a run of the tests, in which a disk with 120 MiB free lost its etcd member just before an alarm.
- **How it showed:** The freeze completed without that disk, and so with less redundancy, although its share would have fitted.
- **Cause:** The new member preallocated up to 128 MB until its log was trimmed, and the holder took that shortage for a full disk.
- **Fix:** etcd has no option for this, but creates sparse files if `fallocate` is unsupported. A seccomp filter gives it that error.
- **Cost:** etcd runs with `no_new_privs`. If the kernel refuses the filter, etcd preallocates, so the 128 MiB stay reserved for a power-on.
- **Test:** The `kills_etcd` case of `test_alarm_keeps_a_disk_whose_reserve_fits_the_flush`, which failed 3 of 3 runs before.
