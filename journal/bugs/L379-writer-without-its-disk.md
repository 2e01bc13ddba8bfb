# L379: The only node with memory could not lead without its disk

State: fixed

- **Found by** an independent tester (a model). The writer's disk hung, and the other nodes restarted. The alarm failed, and the status advised
  the restore that discards the writer's memory.
- **Cause.** A coordinator had to store its promise and run an etcd member, both on that disk. The leader without memory ignored nodes that answered with theirs.
- **Fix.** Such a node coordinates if no node with memory has a working disk. Paxos does not need its vote, so it counts as silent, or promises
  in `members.json` if the quorum needs it. The other nodes run etcd, and it uses their members as proxies until it has readmitted them and one takes over.
  The status advises a restore only if no node with memory answers, and blames the controllers only if they are silent.
- **A twin, found by the new test.** With two or three nodes, a new leader's first publication waited for the seal of a full disk, which only a
  started leader can exclude. That publication, and those of a leader without its disk, now do without a minority of full disks.
- **Rejected.** An etcd member in /dev/shm: a killed node would leave its keys there, and the threads and ports of a hung member stay in use.
- **Tests.** `sim/diskless_leader_test.cc`, `test_writer_with_a_hung_disk_saves_its_memory_after_the_others_restart`, and `models/takeover.pml`.
