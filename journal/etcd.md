# Running etcd under a node

## Problem
Floe forms a new, empty ensemble at every power-on and controller change, so etcd's start-up time is part of every
restore. A plain 3-member start took 2.5 s. etcd also shares a disk that may be saturated by a freeze, or limited to
64 MiB.

All figures: Debian's etcd 3.4.23, every member on its own loopback address of one 32-core virtual machine that was
also compiling (load average 6 to 16), through `EtcdMetadataStore`.

## Start-up
Time from `start_member` until a linearizable read has succeeded on every member.

| Variant | Members | Runs | Median | Worst |
|---|---|---|---|---|
| Chosen | 1 | 20 | 0.34 s | 0.62 s |
| Chosen | 3 | 15 | 0.29 s | 0.53 s |
| Chosen | 5 | 20 | 0.36 s | 0.53 s |
| Chosen, all on 2 cores | 5 | 12 | 0.51 s | 0.82 s |
| All members spawned at once | 5 | 5 | 4.34 s | 4.40 s |
| With fsync | 5 | 12 | 0.39 s | 0.56 s |

The election is not the slow part. A new member opens its peer port, asks each peer whether the cluster already exists,
and only then serves that port. Members that start together wait for each other, 1 s per peer, which matches the 4.3 s.
So the member whose URL sorts first starts at once, and the others start when it answers, or after 300 ms plus 50 ms
per rank if it is absent. That alone gains 4 s. The rest is one randomized election timeout.

## Election timeout and fsync
The heartbeat is 50 ms and the election timeout 500 ms, with pre-vote. Other values were not measured. Time from
signalling the leader and one follower of 5 until a compare-and-swap succeeds:

| Signal | Runs | Median | Worst |
|---|---|---|---|
| SIGKILL | 10 | 0.61 s | 0.77 s |
| SIGSTOP | 8 | 0.64 s | 0.84 s |

An fsync of 400 ms in the leader's loop would come close to that timeout. Raft syncs only so that a member can restart
on its data, which a Floe member never does: durability across a power cut comes from the seals. Members therefore run
with `--unsafe-no-fsync`, and `start_member` refuses an ensemble whose local member has ended. On this fast disk the
flag gains nothing measurable (table above); it was not measured on a slow one.

## Footprint
etcd preallocates two write-ahead log segments of 64 MB and reads them only at a restart. The node truncates them
every 250 ms, and the text log when it exceeds 1 MiB. The writer compacts the history after a write, at most once a second.

That was first left to `--auto-compaction-retention=1s`. On an emulated machine every member then died at each start, with a nil
dereference in `processInternalRaftRequestOnce`: etcd 3.4 starts its compactor before the server, and a start that outlasts the
retention lets it send a request too early. A longer retention would only have moved the limit, and kept more garbage.

| State of a member of 3 | Disk blocks | Resident memory | Threads (GOMAXPROCS=2) |
|---|---|---|---|
| After one write | 108 KiB | 30 MiB | 7 |
| 10,000 to 15,000 back-to-back writes of 50 KiB | 19 to 21 MiB | 700 MiB | 10 |

Limits that remain:
- A seccomp filter makes the segments sparse (H206). Without it, the preallocation exists until the next truncation: two segments
  at start-up, and one after each 64 MB written (81 MiB in 2 of 200 samples).
- The memory is presumably the Raft log, of which etcd keeps 5,000 entries past a snapshot, with no flag to change
  that. It grows with the size of the record, so the record should stay small.
- A 50 KiB compare-and-swap takes 13 ms on 3 members and 10.5 ms on one (medians of 300), so the cost is not
  replication. At that rate the planned run of 100,000 writes takes over 20 minutes, and it was cut short.

## TLS
- etcd compares a peer's certificate with its source address, but dials from the default one. With a loopback address
  for each node, every peer was rejected ("valid for 127.201.175.2, not 127.0.0.1") and no ensemble formed.
  `--experimental-peer-skip-client-san-verification` removes that comparison. A test shows that both ports still refuse
  a certificate of another authority. Both negotiate TLS 1.3 with a current client.
- The gateway accepts client certificates with a common name while etcd's own authentication is off. It logs a
  warning per request.
- Values of 8 MiB pass through the gateway with `--max-request-bytes` at 9 MiB.
- A wrong guess: upstream cpp-httplib can use `select`, which fails above descriptor 1023, so the worker threads first
  had private descriptor tables. Debian's build imports only `poll`, and that code was removed.

## Compare-and-swap
Repeating a write whose answer was lost could report a conflict with itself. Each write is sent once, after a
linearizable read, which can be repeated, has shown that a leader exists. Keys carry the ensemble id, and an answer is
discarded if the member has ended meanwhile, because a successor reuses the port.

## Later versions
etcd 3.7 has removed the experimental flags (H394), and 3.6 accepts both names of the one that Floe passes. Asking for the version would add a
start of etcd to every formation. So a member that refuses the old name is started again with the new one: it has created no data by then.
`--max-snapshots` is to be removed in 3.8, and is now an environment variable, which etcd only warns of if it does not know it. Only a stand-in
for those versions has been run.
