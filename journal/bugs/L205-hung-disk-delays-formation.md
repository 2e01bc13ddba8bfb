# L205: A hung disk delays the formation after most controllers reboot

State: fixed

- **Found by** an independent tester (a model). The disk of idle node 0 hung, and three of five controllers rebooted at an alarm. The leader
  formed after 40 s instead of 22 s, so a deadline of 35 s lost the writes. The default deadline is safe.
- **Cause.** Three waits for that node follow each other: for its precedence, for its promise, and for it as a silent node.
  If its log hangs too, [L200](L200-blocked-log.md)'s fix has added this case, since such a node used to fall silent.
- **Fix.** A formation that continues a running generation counts the last wait from the start of the round of promises, which saves a second
  round of 10 s. The freeze of the original case takes 29 s. It needs the same quorum as before. A power-on still waits the whole node timeout after the round.
- **Cost.** None. The first round still waits 10 s for the hung disk, since a slow disk's promise may be needed.
- **Test.** `IdleMajorityRebootsBesideAHungDisk` in sim/controller_outage_test.cc.
