# L12: A refused restore made a minority lead

State: fixed

- **Found by** an independent tester (a model). `floe restore --without` on a dropped minority exited with 1. Reads were stale
  afterwards, and the last cut was forgotten.
- **Cause.** Only a leader could check a cut, so the dry run declared the nodes absent and formed one.
- **Fix.** With no leader, the node checks the cut itself (`node/leaderless_restore_check`). Only a real restore that has passed
  that check declares nodes absent, the declaration ends with the request, and the leader that is formed gets the request with its
  role.
- **Cost.** With no leader the cut is read twice, and the question on a terminal lists no jobs or later cuts.
- **Tests.** `RefusedRestoreFormsNoLeader` and `AcceptedDryRunFormsNoLeader` in `sim/request_test.cc`.
