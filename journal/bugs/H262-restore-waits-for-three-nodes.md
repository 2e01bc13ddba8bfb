# H262: `floe restore` waited indefinitely if three nodes died during it

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The command was still waiting after 70 s, with most controllers alive. A `floe thaw` that restores did the same.
- **Cause:** A restore leaves out at most two silent nodes, and its reply waited with it. K29's fix covers only a lost leader.
- **Fix:** Once those nodes have been silent for the node timeout, the leader names them and reports an unknown outcome, which is exit
  code 3. The restore continues if they return.
- **Cost:** None.
- **Test:** sim/interrupted_restore_test.cc.
