# The simulator and the fan-out tree

## Problem
The promises concern rare orderings of messages, faults and power cuts. Real processes reach few of them and replay none.
The approach is that of FoundationDB and TigerBeetle: the real code on a seeded environment. The alternatives below were
rejected by reasoning; they were not built or measured.

## Network rates
One token bucket for each direction, charged with whole packets, lets one large packet or one slow receiver block a sender's
other links, which would misstate every flush time. Exact max-min sharing needs a global recomputation at each packet.
Chosen: 64 KiB segments pass two FIFO ports, with a window of four segments for each link. Equal windows give equal shares.
At 100 MB/s the tests hold it to 20 ms of the ideal: two 100 MB senders into one port both end at 2 s, and a 90 MB transfer
beside one to a 10 MB/s receiver ends at 1 s.

## Pausing a machine
Futures post to one executor for the thread, so callbacks have no owner. But posted callbacks take no virtual time, and every
event enters a machine through a timer, so suspending the timers of its clock is enough.

## The oracle
Checking a recorded history for linearizability is a search. The simulated mapping sees the instant of each access, so a
sequential model suffices and the run stops at the first wrong load. Two cases have no visible instant:
- The node performs `floe_write` with the same call that installs a fetched page. The written values are unique, and take effect
  when they first appear in a frame.
- A cut is some instant between its request and its reply. After a restore the oracle reads only the pages stored in that interval and
  searches it for a match. Reading everything would load every page and hide bugs in loading on demand.

## The fan-out tree
A request may run for minutes, yet a silent relay must be noticed in a few hundred milliseconds. Heartbeats from relays need state at
each relay, and queue without bound towards a partitioned origin. Chosen: long polls of 100 ms through stateless relays. A prompt
request costs one round trip for each node (1,998 messages for 1,000 nodes, and at most 64 peers for any node). After a missed poll the
origin calls the affected targets itself, at the price of up to 32 more links for each silent relay, and avoids that relay afterwards.
Two levels are enough: 4,096 ids make 128 groups.

A paused relay can forward a request arbitrarily late, so expiring the record of a dispatch by time would break at-most-once.
Each delivery instead carries the origin's oldest active sequence number, below which targets discard and refuse.
