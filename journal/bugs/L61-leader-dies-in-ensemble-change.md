# L61: The leader's death while it replaced the etcd ensemble failed a freeze

State: fixed

- **Found by** an independent tester (a model). The idle leader was killed between its writes to the old and the new ensemble.
- **Cause.** Neither ensemble then allows an election. The formation waited a node timeout for the dead leader, and marked it as
  changed, as in L8.
- **Fix.** That of L8. A formation that continues a running generation also waits for silent nodes for only one lease time,
  since it drops none.
- **Cost.** That of L8.
- **Tests.** `LeaderDiesWhileItReplacesTheEnsemble` in `sim/controller_outage_test.cc`.
