# K24: `floe_read` and `floe_write` overrun their timeout on a starved node

State: open

**Found by** the fault campaign, with 256 nodes on 8 cores. Calls returned up to 30 s late after a drop.

**Cause.** Only the node enforces the timeout, and the handshakes of the drop left it no processor time.

**Not tried.** The library could abandon a read by itself. It cannot abandon a write: `FLOE_UNAVAILABLE` promises that the write had
no effect, which only the node knows.

**Test.** `test_a_read_returns_by_its_timeout_on_a_starved_node`, an expected failure.
