# H370: The page stream of a move makes a detach miss its deadline

State: fixed

**Found by** an independent tester (a model). A laptop whose task had 90 MiB of clean and 30 MiB of dirty pages missed detach deadlines of
6, 7 and 9 s, while another job used most dirty credit. A mains node's detach missed 120 s. The fix of L48 caused it.

**Cause.** Scarce credit used to end the stream after 1 s. After the fix of L48 the stream waited for credit and went on, in the order of
addresses. Its clean pages filled the link even after the drain had stopped waiting for it, so the flush made no progress.

**Fix.** Dirty pages go first, in batches of their own, and only they wait for credit. When the drain stops waiting, the node cancels its
queued clean batches, and neither the job nor the remaining batches wait any longer.

**Measured** on a loaded machine. Side by side with the code before the fix of L48, the laptop met a deadline of 9 s in 4 of 4 runs against
1 of 4, and one of 6 s in 2 of 5 against 0 of 5.
A mains node's detach took 84 to 94 s in 8 runs; before the fix of L48 it took 82 to 96 s in 9 runs. With
the stream's former behaviour on the same code, 1 of 8 runs took over 100 s, for an unknown reason. In L48's case, alarms 1, 4, 7 and 9 s
after the detach left a job that resumed.

**Cost.** A job's step can begin before its pages have arrived, as it did before the fix of L48, in two cases: the stream from a leaving node takes
over a third of the deadline, or scarce credit ends the stream of clean pages. An alarm can then interrupt that step. No test has shown this.
A leaving node whose dirty pages get no credit begins its flush after that third, instead of after 1 s.

**What failed.** With only the order and the cancellation, the mains node's detach took over 115 s in 4 of 7 runs. It still did in 2 of 6 once
only dirty pages waited for credit.

**Test.** `CleanPagesOfAStreamDoNotDelayADetachPastItsDeadline` in sim/task_move_test.cc.
