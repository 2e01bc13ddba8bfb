# Halt permits

**Problem.** "Safe to power off" described one instant, and the machine went off later. `floe down` froze and then killed;
SIGTERM exited 100 ms after the leader's reply; `wait-safe --halt` held back only the automatic thaw, and only once a
report had reached the leader. A thaw or a restore in between admitted writes that died with the machines. The simulator's
oracle excused any thaw during halts, which hid all of this but seed 14025482.

| `floe thaw` 0 to 60 ms after `floe down`; 4 nodes, one writer, a loaded machine | Rounds that lost writes | Median `floe down` |
|---|---|---|
| f58a96d, release build | 4 of 16 | 0.09 s |
| With permits, partly unoptimized build | 0 of 16 | 0.24 s |

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Keep the permit in the cluster record, and let the thaw's compare-and-swap check it | The last machines halt after the controllers have, so they could get no permit. |
| A grace period after each freeze | A halt takes any time. |
| The node holds the permit in memory; the leader excludes permits before it ends a freeze | Chosen. A restart ends the permit, and a new leader needs no state. |

Heartbeats carry the exclusion, since they are already ordered by term and round, and repeated. Each names the oldest freeze
that still makes a machine safe. An abandoned thaw therefore needs no abort message: the next heartbeat of any leader is one.

**Costs.**
- It blocks, like any two-phase commit: a node whose last heartbeat announced a thaw is not safe until it hears a leader. The
  leader first polls without the announcement, so that it rarely makes one while machines halt.
- A silent node grants itself a permit after 5 s, so a thaw must wait for it, and after the node timeout restores without it.
  For an idle laptop that would end every client's generation, so a node that is no home and owns nothing is not waited for.
  Its permit stops its own writes instead.

**Wrong guesses.**
- A permit first waited for any request to join that was in flight. Seed 473 had a member whose request had lost its reply: it
  was not safe before a battery of 15 s ended. A member no longer waits.
- The poll of a thaw can be the first to find a restarted node. The thaw must then start again, as a restore.
- Permits did not cover SIGTERM before its freeze had completed. A thaw abandoned the attempt, and the nodes took that for
  a failed freeze and exited without 74,090 acknowledged writes. A thaw is now refused while an exit waits for a freeze.
- The automatic thaw of a power-on waited for its poll, and then superseded the restore that had begun meanwhile.
