# L10: One restore ran twice, and discarded a later freeze

State: fixed

- **Found by** an independent tester (a model). The leader was paused just before its reply. When it returned, long after the
  command had ended, it sent the request to its successor.
- **Cause.** A node resent every request after a change of leader, and requests had no identity or lifetime.
- **Fix.** Each request has a ticket. The commit that begins a restore records its id, and a repetition gets the recorded result.
  The leader asks the sender whether the caller still waits, and refuses a restore that a freeze or another restore has overtaken.
  See [requests](../../docs/internals/control-plane.md#requests). Fetching a precondition from the leader first was rejected: a
  node that can send but not receive could then make no request, and the second message could be delayed just as well.
- **Cost.** One round trip for each restore, and up to 1 KiB in the record. A restore that races a freeze or another restore can
  be refused.
- **Tests.** `ResentRestoreRunsOnce` and `DelayedRestoreSparesALaterFreeze` in `sim/request_test.cc`.
