# L27: `last_good_cut` named an abandoned cut, or one that then expired

State: fixed

Found by an independent tester (a model). After `floe restore --cut OLD`, a failed job was pointed to the abandoned
later cut, and OLD expired (also known as H18). If a job failed while a checkpoint was written, the named cut expired in
favour of that checkpoint.

**Cause.** Retention, `floe wait` and the advice for an unreadable cut took the highest id, with no regard to ancestry.
`floe wait` did not know of the cut that was being written.

**Fix.** Each cut stores its parent, which is updated when the parent expires. All three follow that chain, and the
parent of the newest cut is retained. `floe run` and `floe wait` first wait for a cut that has reached its stop point.

**Cost and limits.** The report of a failure can wait for a flush. A cut of an earlier release counts as descending from
the one before it.

**Test.** tests/test_restart_cuts.py, and `RestartCutIsInTheRestoredHistory` in src/leader/cuts/retention_test.cc.
