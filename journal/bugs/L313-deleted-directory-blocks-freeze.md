# L313: A running node's deleted directory blocked freezes and changes of the controllers

State: fixed

- **Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model). The directory of one of three running nodes was
  emptied. An alarm's freeze failed at its deadline of 40 s, and the leader tried the same controllers every 10 s.
- **Causes.** Creating a file in a deleted directory gives ENOENT, which started no probe, so the disk never counted as failed and every stripe waited
  for it. An unreadable `ca.crt` failed the whole new ensemble, and not only that node's member.
- **Fix.** ENOENT at a file's creation is an I/O error. A running node does not read its credentials again (L362).
- **Cost.** Such a disk counts both as failed and as not durable, so `redundancy` is reported one too low until the node is detached or restarted.
- **Tests.** tests/test_deleted_directory.py.
