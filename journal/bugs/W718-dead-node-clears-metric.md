# W718: A dead node's `floe_node_unreachable` returned to 0 at its drop

State: fixed

**Found by** an independent tester (a model). The drop comes after 30 s, and the example alert needs 60.

**Cause.** The metric followed the node's state, which is `detached` after a drop.

**Fix.** It stays 1 for a dropped node until that rejoins, or an operator detaches it and its disk is no longer needed. The status then shows the node as
`detached`, no longer as `dropped`.

**Rejected.** Following the JSON status, which says `unreachable` until the rebuild ends: a small cluster rebuilds within the alert's minute.

**Test.** `test_dead_node_counts_as_unreachable_until_it_is_detached`.
