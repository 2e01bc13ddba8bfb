# L701: A node whose record was behind dropped a rejoined node's page request

State: fixed

**Found by** an independent tester (a model), in a recorded history. The leader was cut off for 5 s while a detached node joined again. That node's
store to a page of the old leader never completed, and the alarm's freeze failed under `PROTECTED`.

**Cause.** A home or owner that counted the requester as departed fetched the record once, and dropped the request if nothing had changed. A deposed leader
fetches from itself. A `FindOwner` that such a node forwarded was dropped with no fetch at all. Requesters do not repeat.

**Fix.** Each request carries the newest version of the record on its path. A node that counts the sender as departed keeps the request until its own
record is that new. It drops the request only on that evidence, which shows that the request precedes the departure.
An owner also pushes no predicted copy to a node that it counts as departed, since it would not invalidate that copy.

| Option | Why not |
|---|---|
| Keep every such request until the node rejoins or the directory is reset | A laptop that is dropped as a reader causes no reset. Its old request would be granted to its next process, which drops the grant, and with it the page. |
| Fetch only from a leader that confirms its term | A read of etcd for each request, and a hung etcd would stall page faults. It also cannot tell an old request from a new one. |

**Cost.** 8 bytes in each page request, and link protocol 9.

**Tests.** `sim/lagging_record_test.cc`. Four of its six cases hang without the fix; in the other two, the fetch waits for the true leader.

**Not covered.** `PageAccess::validate_range` still trusts one fetch. By reading, a client of a deposed leader that follows a pointer into a region
created in the last seconds can be refused; it reads no wrong byte.
