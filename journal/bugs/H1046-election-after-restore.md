# H1046: A needless election just after a restore of 1,000 nodes

State: open, seen once and not diagnosed. It has no test, since nothing has reproduced it.

**Found by** a run of 1,000 nodes on 40 machines, after `floe restore --without` a destroyed rack. Nothing was lost, and the digest was right.

| Seconds after the restore | What the logs show |
|---|---|
| 0 to 9 | The tasks start and reload their pages, and the rebuild runs. |
| 5 | 796 nodes miss a heartbeat's 2 s, and answer within the next second. |
| 12 | 883 nodes miss one in the same second, and a controller on another machine is elected. |
| 16 | The nodes answer again, and the old leader resigns. |

**What is known.** No handshake failed or timed out in that time, so it is not [H1045](H1045-relayed-dials-hold-handshake-slots.md). The leader lost nearly all nodes at once while the controllers lost
the leader, which points to the leader's machine. That also ran 24 other nodes and their tasks. No samples of the processors were taken.

**Next.** Repeat it with `bench/sample_machine.py`, once with the leader alone on its machine.

## The thaw after 24 s

In the same run each thaw came 24 s after the mains returned, and 6 s after it on 36 nodes. That is the design. A node that is no controller polls its UPS every 10 ms for each member, plus or minus a quarter,
so that the server gets 100 requests a second. Every node must itself have seen the mains for 5 s, which takes two polls of up to 12.5 s.
