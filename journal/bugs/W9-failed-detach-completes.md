# W9: A node detached after its detach was reported as failed

State: fixed

- **Found by** an independent tester (a model). `floe detach --deadline 300ms` exited with 1, and the node was detached 2 s later.
- **Cause.** The command sends two requests. The leader kept the later deadline, so it reported failure without withdrawing the
  detach.
- **Fix.** Both requests carry one `command_id`, and so have one deadline. A node that is still leaving for another command is
  reported as `unknown`, and so is any error after the admission.
- **Cost.** `result` has a third value.
- **Tests.** `DetachFailsOnlyIfTheNodeIsActiveAgain` in `sim/request_test.cc`.
