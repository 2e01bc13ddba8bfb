# H211: The dirty limits stayed low after SIGHUP had raised `network_rate`

State: fixed

- **Found by:** a developer (a model), from a tester's (a model's) lead.
- **How it showed:** After all links went from 1 to 30 MB/s, a throttled writer's limit stayed at 8 MB. A raised `disk_rate` was
  followed within 4 s of writes.
- **Cause:** The links of the holders limit the sum of the credit, and a holder that writes nothing never measured its link again.
- **Fix:** A node whose limit has risen probes its link, at intervals that double up to 5 minutes, since its peers may get their
  limits later. A result above the former limit replaces its measurements.
- **Cost:** Up to nine probes of a few tenths of a second.
- **Test:** `test_a_raised_network_rate_raises_the_dirty_limits` in `tests/test_flush_time.py`.
