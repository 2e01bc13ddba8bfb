# K32: A node aborts on a peer's message that contradicts its ownership of a page

State: no fix possible

**Found by** the fuzzer, with a grant of a dirty page that has no data. No node has been seen to send such a message.

**Why the abort stays.** Links are authenticated, so the message proves that the page table of the sender or of the receiver is wrong, and
the receiver cannot tell which. If it obeys, it discards or invents a page. If it ignores the message, it goes on serving from a table that
may be wrong, and the next checkpoints replace the last good cut. Stopping turns the fault into a lost node, which the cluster reports
and recovers from its last cut. Tolerating it would need replicas of every dirty page and a vote.

**Test.** `NodeStopsWhenAPeerClaimsItsPage` in sim/protocol_violation_test.cc: the node stops at once, and names the page.
