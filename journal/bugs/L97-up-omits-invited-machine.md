# L97: `floe up` discarded the writes of a paused invited machine

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The local nodes crashed while an invited machine with an acknowledged write was paused. A plain `floe up`
  restored the last cut.
- **Cause:** `floe invite` sets `nodeI/absent`, and `floe up` passed each such node in `--without`, which counts as the operator's word.
- **Fix:** The marker of an invited machine only keeps `floe up` from starting it.
- **Cost:** `floe up` waits for an invited member that is off as for any silent node.
- **Test:** `test_up_does_not_discard_writes_while_an_invited_machine_is_silent` in tests/test_power_on_progress.py.
