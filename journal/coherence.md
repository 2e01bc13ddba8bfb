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

## Tuning thresholds of the page protocol

These details were moved here from `docs/internals/coherence.md`, which defines the terms.

### Prefetches

A scan with any constant stride prefetches copies or ownership (`run_predictor`, `stride_predictor`). So does a
first read of short interleaved streams (`sweep_predictor`). An invalidation can overtake large grants on their own
lanes, so a reader discards a prefetch that was invalidated meanwhile.

Such pages, and a lost node's after a restore, may have the wrong owner. Once a writer has used 2 MiB that their owners had not,
`unused_page_mover` requests up to 66 chunks ahead. Owners grant only unused pages, and the writer's node loads them.

### Writing ahead

| Writer | Gets | The compute pool prepares |
|---|---|---|
| A stream of 1 MiB or more (`write_extender`) | An eighth of its length, or all of it if an earlier stream went that way, up to 8 MiB a fault | The next 16 MiB of frames, or of copy-on-write images |
| A pass that got half of the last two chunks (`first_access_predictor`) | The chunk's zero pages | The next 12 MiB of frames |
| First writes that return to a chunk with 12 written pages (4 in a long burst), at over 2,500 a second (`chunk_filler`) | All zero pages of the chunk | Their frames |
| A pass over discarded pages | Those that were writable, up to 10 MiB a fault | Zeros in the next 18 MiB |

### Large nodes

Whole-memory work runs in **slices** of 8,192 pages (`LocalPages::for_each_slice`), and yields the event loop every
2 ms. So do faults. Scans visit packed runs, and a single slice completes in its call.

| Work | How it runs | What waits for it |
|---|---|---|
| Write protection at a stop point | Up to 8 threads protect the kernel's entries in parallel, also those of one client. Slices then clear `is_writable`, and protect what remains. No write fault is resolved meanwhile. | The reply to the stop, and the capture |
| Capture | Each slice takes the owner table and the directory of its chunks at one instant. It fails if the stop point ends first. | The reply to the capture |
| A detach or a drop | Slices list, forget and release the pages. Each home has one hand-over message of at most a slice in flight. | The reply to each step |
| A client's exit | The same background protection. Meanwhile other protections cover that client too. | The release of the client's locks |
| A manifest, or another list of extents | On the compute pool | The step that uses it |
| The end of a generation | The compute pool truncates the memfd, and another thread frees the page table. | The ownership check of the restore, and any lease |
| The deletion of a region | The entries go at once, in whole groups that keep their counts, and the frames in slices. A new region at the same addresses frees the rest at once. | The reply to any stop |

### Prediction

| Part | What it does |
|---|---|
| `phase_sequence` | Finds a cycle of up to 512 intervals of one page, counted in barriers. |
| `copy_patterns` | Tells a reader when to release each copy, and when to have it pushed again. |
| `transfer_patterns` | Lets a task's first fault in a phase request the ownership of all pages that it will take in that phase. |
| `PageMapping::map_runs` | Maps the pages of one message in one hand-off to the client's thread. |
| `ipc/revocation_queue` | Has the task unmap its released copies, and protect its pushed pages, as it ends the phase. The node does whatever the task has not confirmed. |
| `kept_frames`, `frame_view` | Keep up to 32 MiB of such frames for 5 s, mapped in the node. |
