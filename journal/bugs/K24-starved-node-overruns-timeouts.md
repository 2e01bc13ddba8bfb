# K24: `floe_read` and `floe_write` overrun their timeout on a starved node

State: fixed

**Found by** the fault campaign, with 256 nodes on 8 cores. Calls returned up to 30 s late after a drop.

**Cause.** Only the node enforced the timeout, and the handshakes of the drop left it no processor time.

**Fix.** libfloe abandons a read 0.5 s after its timeout. The read keeps its room in the transfer window until the late reply has been
received, since the node would otherwise reach its limits, stop reading, and block a later write for good.

**Cost.** A read that a slow node would have answered over 0.5 s late now returns `FLOE_UNAVAILABLE`.

**Writes.** `FLOE_UNAVAILABLE` promises that a write had no effect, and the node can stop between applying it and replying. So 2 s after its timeout a write
returns `FLOE_OUTCOME_UNKNOWN`. The watchdog thread sends the rest of a request that filled the socket, since closing the connection would end the client.

**Tests.** tests/bindings/test_starved_nodes.py.
