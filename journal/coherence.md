# The coherence protocol

**Problem.** Plain loads, stores and atomics from up to 1,000 machines must behave as on one, with one writer a page, and
the state must be capturable at one instant.

**Prior work.** IVY's fixed distributed manager (Li and Hudak) gives the homes. Mirage gives the hold time. Producer-push
gives the moves at barriers. GiantVM's and Popcorn's bug reports name the race to avoid: an invalidation that overtakes
its data.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Consistency | Sequential, write-invalidate | Release consistency (Munin, TreadMarks) is faster under false sharing, but a read must return the latest write. |
| Finding the owner | A fixed home, with hints for reads | Chains of probable owners can end at a node that has left. |
| The map of homes | Rendezvous hashing over the set of homes | A stored table is 8 KB or more in every copy of the record, and needs its own balancing code. |
| Copy set at a transfer | The old owner invalidates first | Moving the set saves one round trip when third parties read, but the new owner's invalidation can overtake the old owner's grant. |
| The old owner's bytes | Freed when the grant is sent | Keeping them until the home commits protects nothing: a node with an open transfer can be neither dropped nor left out of a cut, and the link keeps the message until it is acknowledged. |
| First read of an untouched page | The home becomes the owner | If the reader did, a laptop that only reads would own pages, and a stop would have to wait for reads. |
| Stale writebacks | A page refers to its slot in a stripe | Version numbers would have to travel with ownership. With slots, copy-on-write is the same copy made early, and one counter bounds both. |
| Directory | An array of 512 owners a chunk, 0.05% of the space | Extents in a tree are smaller only when ownership is not scattered. They are used on disk. |

These were decided by reasoning, not by building both.

## Holds

A thread that spins on a contended page cannot be told from one that never ran. Doubling the hold on each refault would
drive every contended page to the maximum. The ruler sequence (1, 2, 1, 4, ...) times 50 µs has a mean of about 225 µs and
still reaches 6.4 ms.

## Runs

A window that doubles overshoots into a neighbour's rows. Remembering every page that was fetched would keep that
overshoot for ever, and under random access would soon mark every page. So a page is linked to its predecessor only when
a later fault proves that the thread went through it, and any fault that starts at the page unlinks it.

## Barrier prediction

The first sketch had owners decide. An owner cannot see whether a pushed page was used, so the reader decides, and its
release carries the round in which it wants the page back.

Three races came up on paper, all from the release being unacknowledged:

- A request that goes through the home overtakes the release, which then removes a reader that has a copy. The next
  request now goes to the same owner.
- A push reaches a node whose ownership request said that it had a copy. The grant then has no data, so that push is never
  ignored.
- A push is still in flight when its owner detaches or its region is deleted. Moves carry their epoch.

Updating a mapped copy in place at the barrier would save both protection changes, but another thread of the task could
read a stale page. It was rejected for that.
