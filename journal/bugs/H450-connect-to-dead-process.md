# H450: A reader got no answer after a power-on

State: fixed

- **Found by** an independent tester (a model): 2 of 174 runs of one script on 36616be, on a loaded machine. No log was kept.
- **Reproduced** on 36616be once in about 30 runs of that script, at a load average of 127, with the processes kept for inspection.
- **Cause.** The script leaves `strace -f` attached to the nodes, and simulates the power cut with SIGSTOP and SIGKILL. One node had just
  started an etcd member. strace 6.1 blocked in `wait4` for that member's main thread, a zombie whose other threads it had not released.
  So threads of the killed node stayed in their exit stop, and the process kept its disk's lock and its listening socket.
  The new process exited with "in use by another node process", and the cluster reached `running` without that node.
  The kernel accepted the reader's connection to the old socket, and `floe_connect` waited for a reply with no timeout.
- **No data was lost.** Once strace was killed and the node started, a reader found all 1,024 pages intact. The join played no part.
- **Fix.** `floe_connect` and `floe_open_snapshot` fail after 30 s without an answer, and name the process that listens.
- **Not proven.** That the two original runs had this cause. They had the same script, symptom and load.
- **Test.** tests/bindings/test_unresponsive_node.py.
