# H762: A task that mounted FUSE hung

State: fixed

**Found by** an independent tester (a model).

**Cause.** The task's one observer thread read a file on the mount, while the server's reply waited for that thread.

**Fix.** Once a task opens /dev/fuse, a second thread receives the calls, and lets those of the server continue. A second thread for every task would cost each call two context switches.

**Tests.** `test_task_may_run_its_own_fuse_server`.
