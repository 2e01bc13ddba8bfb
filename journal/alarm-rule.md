# One rule for an alarm, and credit that ignores the steps

## Problem

Three faults had one cause: a decision was taken early, from a guess, and never revised.

| Fault | The early decision |
|---|---|
| L373 | The first failed attempt stopped all writes for good, so every retry cut in mid-step. |
| L374 | The wait ended by the pages that were forecast for the boundary. After 25 s in one step, that was the whole credit. |
| H390 | A slow step lowered the credit for later steps. Less credit made them slow. |

Their twins: a host that returned within the margin of the first attempt; an alarm that joined a freeze with a shorter deadline; a
change of leader after a failed attempt; a second change of leader, which lost the deadline; and a task that needs 6 s to save before
it yields, whose request had always been withdrawn by then.

## Decisions

The options that were rejected were reasoned about, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Writes after a failed attempt | Admitted until the alarm's deadline, while a job may be inside a step | Stopped, and admitted again once all nodes answer: a step of 150 s could not use the time for which nodes were absent. |
| The report | At the deadline, or once a writer is lost and writes are stopped | At the first failure: a script that halts on the reply would end an alarm that was about to complete. |
| The end of the wait | By the pages that are dirty now. The credit falls with the remaining time, which bounds their growth. | A shorter forecast: a writer that has just got credit can use all of it between two polls. Stopping and resuming the writers: the same. |
| Credit and steps | No relation | Leaving reloads out of the estimate, or a larger discount for stalls: each covers one cause of a slow step. |
| A request to yield | In force until a task has yielded, and then for half as long again | Windows that only double: a save of 6 s fits the sixth, after 25 s. |

Lowering the credit for long steps changed nothing for a working set under 18% of the deadline, and throttled any larger one in every
step. The falling credit now throttles it only during a freeze. The flush still fits its remaining time at half speed.

The margin stays a fifth of the time, for the sync of the tasks' files and for a node that dies at the stop point.

## Cost

- A plain client can write during the retries of an alarm, as it could during the first attempt, if a job may be inside a step.
- A job that fills its credit and has steps of over 30% of the deadline runs unthrottled, and is reported as at risk of a cut in mid-step.

## What the first runs showed

- The leader's flush budget had replaced a node's own deadline, so a laptop's limit ignored its battery. A shorter deadline of the node now counts.
- `BoundaryOracle` first failed a freeze of 95 ms that committed after 36 ms. A flush is predicted from reports that are a heartbeat period old,
  so the oracle's resolution is now that period. It also lacked the deadline of an outage that joins a running freeze, and now reads the UPS.
- Two of 2,048 seeds then failed it, and the product was right in both. In one, two nodes took the battery for drained by earlier outages and reported
  1 s, so the oracle now also reads the runtime that each node reports. In the other, a flush of 0.15 s on disks with 40 ms syncs had a deadline of 1 s.
  The rule lets a flush run at half speed, so the oracle now counts the measured flush twice.

## The early flush

Flushing every 50 ms made a step of 0.8 s last over 8 s ([L550](bugs/L550-early-flush-slows-step.md)). The job wrote 36 MiB at random on 4 nodes, 500,000 writes for each task and step.
With sequential writes, whose faults grant runs, the same freeze took 1.2 to 1.7 s.

| Option | Result |
|---|---|
| Hosts wait for a tenth of the time | It helps only a step that ends within that tenth. |
| Flush each page early only once | Not built. A page that is written twice and then turns cold would stay dirty until the stop point. |
| Back off while most flushed pages return | Chosen. A step pays for a number of passes that is logarithmic in its length. |

With steps of 2.8 to 3.2 s and hosts that wait for a tenth, three alarms of 12 s each took 8.9 s and interrupted the job. With the backoff they took 3.1 to 3.3 s, and interrupted nothing.

## A late leader

The failure of an attempt is sealed before it is reported. A leader that ran 12 ms late met the request's own timeout first, which said `unknown`. That timeout now reports
the failure of an attempt that it has outlived, unless a commit has begun since.
