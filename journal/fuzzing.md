# Fuzzing

## Problem
The first three targets flipped bytes of valid messages and files. Nearly every such input failed the FlatBuffers verifier or a checksum,
and one that passed could not gain a field that its sample lacked. Three minutes added only 3 to 7% to the coverage of the seeds.

## Options
| Option | Outcome |
|---|---|
| More valid seeds | Not tried: the mutations would still be flipped bytes. |
| Edit one message in transit, in a running cluster | Not built. It reaches replies too, but the other nodes then abort on the contradictions. |
| The input lists edits, which a copier applies by reflection on the schemas | Chosen. Every input is well formed, and new fields are covered with no new code. |

An input is up to four samples with up to four edits each. The fixture gained a running job, and the peer target now addresses the follower as
well as the leader, so part of the gain below is a richer fixture. The disk target edits each of the five records that nest in a seal.

## Results
libFuzzer's count of covered edges, of about 251,000 in each binary, with AddressSanitizer on a heavily loaded machine:

| Target | Before (inputs run) | After (inputs run) |
|---|---|---|
| Client protocol | 29,188 (5,613) | 38,060 (2,907) |
| Peer protocol | 26,519 (3,028) | 36,284 (about 830) |
| Disk formats | 25,538 (2,359) | 33,990 (467) |

Each input builds a cluster, so these runs are still short. Random inputs to a build without sanitizers ran about 20 times as fast.

| Finding | Outcome |
|---|---|
| A directive with an epoch out of range aborted the node. | Refused. |
| A drain request carried a record that ended the leader's generation but left it leading. It then used a freed store. | The record must name its sender as the leader. |
| An ownership grant of a dirty page with no data aborts a node that has no copy. | Kept: it contradicts the page's state, so the target omits it. |

## CI
A timed run tries different inputs each time, and would fail at random on a commit that is not at fault. CI runs only the generated seeds.
