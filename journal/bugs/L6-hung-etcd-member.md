# L6: A hung etcd member was never replaced

State: fixed

- **Found by** an independent tester (a model). One of three members was stopped by a signal. An idle node then died at an
  alarm, etcd had no majority, and the freeze failed.
- **Cause.** A member counted as working until its process exited.
- **Fix.** Each controller reads through its member every second, and reports it as failed after two timeouts. The leader then
  forms a new ensemble, preferably without nodes whose members have failed. If the second fault comes sooner, the fixes of L8
  and L61 apply.
- **Cost.** One small etcd read a second on each controller.
- **Tests.** `HungEtcdMemberIsReplaced` in `sim/controller_outage_test.cc`.
- **Regression.** An independent tester (a model) found that the new ensemble stopped a controller whose disk hung, which defeated
  the freeze: the member's directory was prepared on the event loop. That file I/O runs on workers.
  `test_node_answers_while_its_new_etcd_member_waits_for_a_hung_disk` in `tests/test_failed_disks.py` shows it.
