# H40: Elections prevented the renewal of etcd

State: fixed

- **Found by** an independent tester (a model). After 16 elections etcd held 205 MiB.
- **Cause.** Each leader counted only the bytes that it had written itself.
- **Fix.** The count is in the record.
- **Cost.** None.
- **Tests.** `DoesNotPostponeTheRenewalOfEtcd` in `sim/leader_change_test.cc`.
