# L122: An idle node's death kept a laptop from returning its pages

State: fixed

- **Found by** an independent tester (a model). The laptop vanished seconds after its last write, and the next freeze failed.
- **Cause.** A return is a transfer of ownership. It needs the receiver, the page's home and its readers, and an alarm stops all transfers.
- **Fix.** If no idle page has left in a period, the laptop writes its pages back and has their locations recorded as a hand-over image.
  It can then be dropped. The leader refuses the image if a stop point or another image has come in between.
- **Rejected.** Probing the receiver: the dead node is also the home of some pages.
- **Cost.** One flush and two small stripe writes, only when a return is blocked.
- **Tests.** `HomeAndReaderOfItsPagesIsDead` and `AlarmHasStoppedTheTransfers` in `sim/laptop_return_test.cc`.
