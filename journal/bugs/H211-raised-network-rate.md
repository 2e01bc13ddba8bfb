# H211: The dirty limits stay low after SIGHUP has raised `network_rate`

State: fixed

- **Found by:** a developer (a model), from a tester's (a model's) lead.
- **How it showed:** After all links went from 1 to 30 MB/s, a throttled writer's limit stayed at 8 MB. A raised `disk_rate` was
  followed within 4 s of writes.
- **Cause:** The links of the holders limit the sum of the credit, and a holder that writes nothing never measures its link again.
- **Reverted:** A node whose limit had risen probed its link by itself. An independent tester (a model) found that writers behind one uplink then
  got 2.5 times their share, and that an alarm's freeze missed its deadline, as in L76. Low limits are the lesser harm.
- **Fix:** The leader has all nodes that are not throttled probe and then verify their links at once, as at a restore. The probed rates count
  for the second or two that the verification takes.
- **Test:** `test_a_raised_network_rate_raises_the_dirty_limits` in `tests/test_flush_time.py`.
