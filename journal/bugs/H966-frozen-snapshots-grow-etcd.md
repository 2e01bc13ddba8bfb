# H966: In a frozen cluster, each snapshot grew etcd's memory

State: fixed

**Found by** an independent tester (a model). 750 snapshots of a frozen cluster with 600 regions took etcd to 379 MiB, against a documented 160.

**Cause.** Each open and close commits the whole record, etcd keeps its last 5,000 writes, and a frozen cluster never replaced its ensemble.

**Fix.** It does, at twice the bytes of a running one. The margin keeps a freeze's own commits from starting a renewal while the machines halt.

**Test.** `sim/ensemble_renewal_test.cc`.
