# L700: One delayed handshake packet broke a link for good

State: fixed

**Found by** an independent tester (a model). Two nodes reconnected at once, and the last packet of one handshake was 0.3 s late. Both then
logged "a malformed segment" without end, and every freeze failed under `PROTECTED`.

**Cause.** The two ends adopted the two connections in opposite orders. One end rewound its stream to the first acknowledgement of a connection
that its peer had already replaced, and that connection ended before the bytes were sent again. `OutgoingStream` took the rewound offset for the
highest one sent, so the peer's true acknowledgement was "malformed" on every later connection.

**Fix.** The stream keeps the highest offset ever sent. It accepts any acknowledgement up to that offset, and skips ahead to it. Bytes count as
unacknowledged up to the same offset, so a new connection always waits for its peer's first acknowledgement before it sends data.

A repeated byte now ends the connection as one that the peer has replaced, with no fault and no long backoff. That was missing from the first
fix, on the wrong guess that no byte is ever repeated; the test showed old data waiting in a connection that its receiver adopts late.

**Rejected.** Skipping repeated bytes: the sender has left that connection, so it must be closed in any case.

**Cost.** None; the protocol is unchanged.

**Test.** `LinkChannelTest` attaches real TLS connections to both ends of a link late, in any order or never, and hides some closes. Without the
fix, 6 of its 8 seeds fail. Its first version, in which every close was seen at once, passed on the broken code.
