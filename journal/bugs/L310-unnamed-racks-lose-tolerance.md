# L310: Without rack names, a node's drop and return ended the tolerance of a rack's loss

State: fixed

- **Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model). On 24 nodes without rack names, an outage
  had dropped ids 0 to 2. After their return, the death of ids 9 to 11 defeated an alarm's freeze under `PROTECTED`, and 347 writes were lost.
- **Cause.** The fix of [L1](L1-rack-tolerance-ends.md) limited only named racks. The 21 nodes had formed one holder set, and after its split all
  of them kept their fragments of it.
- **Fix.** Any consecutive mains nodes without a rack, up to an eighth of the cluster, count as a rack: a set has at most two of them, a set is
  added if they need one, and the status names them until the fragments have moved. A joining node prefers the set that a round-robin by id gives it.
  If a plan that keeps the other nodes' sets breaks the limit, all holders are partitioned anew, but not while a node is leaving.
- **Rejected.** Eight fixed ranges of ids. A real rack that straddles two ranges would have had up to four nodes in a set.
- **Cost.** A new partition moves most fragments, and the status is `UNPROTECTED` meanwhile. It can follow a change of the number of sets, growth past a
  multiple of eight nodes, or the first power-on after the upgrade. 24 nodes with a failed disk keep two sets, of 11 and 12.
- **Tests.** `RejoinedRackTest` in sim/unnamed_rack_test.cc, and the four `PlacementTest` tests of unracked nodes. The tester's script passes for ids
  9 to 11 and 13 to 15.
