# L726: An alarm discarded a group's writes with much of its time left

State: fixed

- **Found by:** Two independent testers (models), on real processes.
- **What happened:** A home paused for 10 s in the second half of an alarm of 100 s. Its group was rolled back, although it returned 38 s before the deadline. With no named group, its
  writes would have been saved. So naming one group made the default group less safe.
- **Cause:** The drop was allowed from half of the deadline on, even if the other groups had nothing to save.
- **Fix:** An alarm discards writes only if another group has unsaved state that no cut of this alarm holds, the mains is not back, and
  `DiscardTimer` finds that the time left is needed: the drop, the flush, a tenth of the alarm's time and, if the other groups' jobs are stalled, one of their steps and its flush.
  Writes that a restart has destroyed are discarded at once. The default group's jobs are no longer rolled back at the node timeout during an alarm.
- **What failed:** At first the timer had no margin beyond its estimate of 4.6 s. Drops in the simulator took up to 6.7 s, and 2 of 60 seeds lost the other groups.
  A third tester (a model) then found three faults. A step was reserved only for lost nodes, and without its flush, so stalled jobs were interrupted. It was reserved although the jobs ran, so a laptop's
  writes were discarded at half of the deadline. And a new leader's attempt made the partial freeze count as outdated. Jobs now count as stalled once they take 1.5 times their step, or if a home is lost.
- **Rejected:** A cut of the other groups that leaves a silent home in the view. It would need a directory rebuild that can be undone for one group.
  Never discarding the default group: a dead home would then cost every named group its writes.
- **Cost and limits:** Such a freeze ends late: in an idle cluster, after about 210 of 240 s. If the node returns in the remaining time while another group had unsaved writes,
  its own are lost, which they would not be with one group. The drop's time for each page, 4 µs, is an estimate that was not measured at scale.
- **Tests:** The tests of sim/group_alarm_test.cc that name L726, and the simulator's `silent-writer-alarm`.
