# L9: A power-on discarded the writes of a paused node

State: fixed

**Found by** the simulator (K3), whose oracle was then changed to allow it, and again on real processes by an independent tester (a model).
All nodes restarted but a paused one whose plain client had written. After the node timeout the last cut was restored with no operator.

**Cause.** `Leader::is_powering_on` counted a silent node as one without memory.

**Fix.** If the record shows a write since the last cut that no job can recompute, a power-on waits until every participant has
answered or is named in `--without`. The status is `degraded`, and names the nodes and the command. That needs an exact record, so
the first plain write after a cut is sealed on a majority of the controllers before it is granted.

**Rejected.** The earlier, conservative record assumed unsaved writes if a plain client had ever written. Every power-on after an
import would then have waited for a dead machine. A full publication of each first write would stall three nodes while one is silent.

**Cost.** That write waits for one more sync, unless some plain client wrote while the cut was flushed. A power cut with no freeze,
unsaved plain writes and a dead machine needs the operator.

**Tests.** `StaleState.PowerOnWaitsUntilAPausedWriterHasRestarted` and `OperatorDiscardsTheWritesOfAPausedWriter`.
`PowerOnOmitsASilentNodeIfEveryPlainWriteIsSaved` checks the other side. `CutOracle` has no exemption for silent nodes.
