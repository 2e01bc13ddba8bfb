# Links

## Problem
Page faults need the lowest round-trip time, and a freeze needs the whole link, at once and between the same nodes.
Both need exactly-once delivery across reconnects, TLS, and a rate limit that stays accurate on an overloaded machine.
One TLS stream was measured at 1.0 GB/s a core, which is less than 10 GbE.

## Design, and the options rejected
The rejected options were reasoned about, not built.

| Choice | Rejected | Why |
|---|---|---|
| One connection for each lane | Two lanes multiplexed on one | Bulk bytes already in the socket buffer would delay control messages. |
| Sequence numbers count bytes, in segments, as in TCP itself | One number for each packet | An acknowledgement would wait behind an 8 MiB packet, and a path that fails more often than one packet takes would make no progress. |
| A custom OpenSSL BIO with buffers of the thread | `asio::ssl::stream` | It makes a system call for each record, and keeps its buffers while idle. |
| Acknowledgements as the liveness signal (4 s) | `TCP_USER_TIMEOUT`, keepalives | The first also closes a connection to a receiver that is only throttled; the second is periodic work on idle links. |
| A queue of links, charged when their turn comes | Each link reserves its own time slot | A control message would wait behind one reservation for each peer. |
| Credit accumulates, up to 250 ms, while any link has a backlog | A fixed small burst | Every late timer would lose bandwidth. |

The control lane has strict priority, so control traffic that saturates the limit starves the bulk lane.

## Measurements
`link_benchmark 8` and `link_benchmark 100 100000000`: loopback, one thread for each node, no polling, on a 32-core
virtual machine shared with compilers. There was one run of each in each column; the machine's load differed, and
so did the copy that feeds OpenSSL (`std::ranges::copy`, then `std::copy_n`), so neither difference has a single cause.

| | Run 1 (load average 36) | Run 2 (load average 26) |
|---|---|---|
| Round trip, empty: p50 / p99 | 29 / 76 us | 100 / 193 us |
| Round trip, 4 KiB | 34 / 85 us | 103 / 211 us |
| Round trip, 256 KiB | 425 / 540 us | 295 / 508 us |
| Round trip, 2 MiB | 4.2 / 6.4 ms | 1.6 / 2.1 ms |
| Bulk to 1 peer | 536 MB/s | 1398 MB/s |
| Bulk to 8 peers, with handshakes | 1915 MB/s | 5243 MB/s |
| Empty round trip during that | 30 / 154 us | 103 / 285 us |
| 100 MB/s limit, 1 peer: bulk + control | 97.3 + 1.8 MB/s | 99.1 + 0.6 MB/s |
| 100 MB/s limit, 100 peers, with handshakes | 91.7 + 0.8 MB/s | 98.9 + 0.3 MB/s |
| The same, already connected | not run | 99.5 + 0.4 MB/s |
| Empty round trip at the limit, 100 peers | 31 / 85 us | 109 / 290 us |

Small round trips match a bare TCP round trip between sleeping cores (88 us) in run 2; in run 1 the cores probably never
slept. Not measured: a limit on the receiver alone, 256 limited processes, and the memory of 1,000 processes.

## What failed
- A change of a peer's address cancelled the dial in progress even while connected. When both nodes dialed at once,
  that dial was the winner for which the peer had just closed the other connection, so both were lost, repeatedly.
  The test with a cutting proxy found it.
- Asio 1.22 chooses between `aligned_alloc` and `operator new` by whether a standard header was included before it, so
  one file freed handlers that another had allocated differently. AddressSanitizer found it.

## Host names with several addresses
A node listened on the first address of its name, and dialed the first of a peer's. `getaddrinfo` orders them by the asker's own addresses, so the two
differed, and the cluster never formed (H391). A node now listens on every address of its name that the machine has. A failed dial moves on to the
peer's next address, and a connection from the peer selects its source. That choice is shared by all lanes, by relays and by etcd. Dialing all addresses
at once would save 2 s for each one that drops packets, once, but would multiply the dials to dead peers.

## The thresholds of the page lanes

These details were moved here from `docs/internals/architecture.md`, which defines the terms.

### Lanes

| Lane | Carries | Scheduling |
|---|---|---|
| control | The page protocol, barriers and the control plane | Waits for at most one small record of another lane |
| even pages, odd pages | Prefetched grants of 16 pages or more, to a node that has no copy of them, alternating every 512 KiB | The same priority, but worker threads encrypt them |
| bulk | Stripes, fragments, and other large transfers | The bandwidth that the others leave |
