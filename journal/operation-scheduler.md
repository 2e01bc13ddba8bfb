# The leader's scheduler and freeze state

**Problem.** Eight callers shared a first-come mutex for stop points. A freeze could wait 5 s behind each sweep, reassignment
or deletion that waited for a silent node. A drop polled every 10 ms to destroy whichever cut held the mutex. Flags in two
classes held the freeze state, and which of their combinations were legal was written nowhere.

**Cancellation.** Only the last option was built.

| Option | Why not |
|---|---|
| Destroy the preempted coroutine | A frame is destroyed only when the future that it awaits completes, so its locks stay held. It could also end in mid-commit. |
| A cancellation token in every future | Every page fault would pay for it. |
| The operation marks the waits that it can abandon | Chosen. It unwinds through the error path that a timeout already takes. |

Preemption is a state, not an event: an operation is preempted for as long as one of a higher priority is queued or running.
An event would miss a sweep that takes the placement lock during a drop's turn, and the two would deadlock.

A freeze does not preempt a drop or an inherited reassignment, since it cannot complete without them. They preempt it, and it
starts again with the same deadline. A drop during an alarm can use that priority. Writes then resume between the two attempts
unless the state is `kAlarmRetrying`, so that will need one more event in the transition table.

No such event was needed. Writes may resume between two attempts, since nothing has been reported. But jobs must stay held, so the hold
now follows from the freeze state. A review also found that a drop waited for the node timeout behind a sweep that held the placement
lock and needed the dead node. Supervised work now fails as soon as a drop has selected one of its nodes.

**Not preemptible:** commits, the publication of a join, a reassignment once a node may have changed its homes, and the 2 s
after a successor has accepted the leadership.

**Size.** The aim was less code, and it was missed: the table and the scheduler are longer than the flags and loops that they
replace. No time was measured.

## Priorities

| Priority, highest first | Operations |
|---|---|
| freeze prerequisite | A view change that drops a node, has failed once, or was opened by an earlier leader |
| freeze | A freeze. A sweep that makes room for it shares its stop point. |
| urgent detach | The view change for a battery node, or for a node near its deadline. The publication of a leaving node, which shares the turn of any view change. |
| urgent sweep | A sweep while the disks lack the space that is reserved for a flush |
| routine | All others, in the order of their submission |
