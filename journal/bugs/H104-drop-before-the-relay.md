# H104: A node whose link to the leader had just broken was dropped or lost

State: fixed

- **Found by:** The simulator: seed 41009614 at 1fbe18e.
- **How it showed:** An alarm dropped an idle node, so the cut had less redundancy, and the command on that node reported `unknown`.
  With a `node_timeout` under 7 s, a node with unsaved writes counted as lost, and the freeze failed.
- **Cause:** The lease, or a short node timeout, ends before a relay has replaced the link, which takes up to 7 s.
- **Fix:** The leader probes a node that misses a heartbeat through the other nodes. While one of them reaches it, its silence does
  not count, for at most 9 s.
- **Cost:** If no relay connects, such a node is dropped after 9 s instead of 6 to 7.3 s. A `node_timeout` of 2 s or less takes effect
  0.4 s later. A dead node is dropped as early as before otherwise.
- **Tests:** `LeaseAgeTest` and `ShortNodeTimeoutTest` in `sim/broken_link_test.cc`. The simulator's `faulty-alarm` now breaks the
  leader's link with any node timeout.
