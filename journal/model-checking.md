# Model checking the coherence protocol, the cut and detach

## Problem
The simulator samples schedules. The claims that matter most hold for every schedule or not at all: an invalidation never
overtakes its data, a stop leaves no transfer half done, and a departed node is never needed again.

## Prior work
Cache protocols have long been checked in Murphi and Spin with one line and three caches, since races need two
requesters and a third party and lines are independent. Spin is in Debian and has FIFO channels, as our links do.

## The model
`models/coherence.pml` was written from the code, function by function, rather than from the design. It has one page,
three nodes, nine FIFO links, any 4 requests and 2 stores, and write-back and eviction at any moment. Meanwhile the leader
saves a cut, and then detaches the home or another node.

| In the code | In the model |
|---|---|
| A turn of the event loop | One `d_step` |
| Holds, loads and budgets delay a request | A waiting request is retried at any later time |
| Page contents | The number of stores so far, so "current" is one comparison |
| The leader's requests and the fan-out tree | They reach the nodes in any order |
| Each node reports its stop | The leader waits until all could report; a node that could report stays so |
| Handover messages | Applied in the sender's step; nothing else is in flight then |

Not modelled: runs of pages and their prefixes, write-back in flight, copy-on-write, failures, and a detach that
overlaps a freeze. The simulator has those.

## Results
| Requests | States | Errors |
|---|---|---|
| 3 | 788,720 | 0 |
| 4 | 2,608,620 (11 s of CPU, 550 MB) | 0 |

It found no bug in the protocol. `scripts/check-model` also removes each rule in turn, and fails unless the check does.
With 3 requests:

| Removed rule | Caught by |
|---|---|
| A writer awaits its invalidations | A stale copy |
| A read grant write-protects the owner's page | A stale copy |
| A transfer invalidates the readers | A stale copy |
| The home serializes transfers | The directory names a requester as the owner already |
| A requester that evicted its copy gets the data | A dirty page with no frame |
| A stop write-protects | A store after the cut's instant |
| A stopped node requests no ownership | The owner tables differ from the directory |
| A stop awaits the home's commit | The owner tables differ from the directory |
| A stopped node still serves transfers | Deadlock: the stop never completes |
| A departing node flushes | The stored page is stale |
| A detach awaits open reads and invalidations | A request reaches the old home |
| Readers drop the copies of a departing owner | A stale copy |
| Owners remove a departing reader from their copy sets | A message to the detached node |
| The directory moves to the new home | The owner tables differ from the directory |

## What failed
Spin 6.5 crashed on an `inline` whose argument was a conditional expression, so those functions are macros.
