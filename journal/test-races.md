# Races in tests

CI refused a submission because a job had become fast enough to end before the fault that it was to survive. A model then read every
end-to-end test for that kind of race: what happens on a machine that is 3 times as fast, or 5 times as slow? No assertion was removed.

`StepGate` (tests/harness/step_gate.py) holds a job of any program from a given step on, and lets it reach a step boundary for each cut or move.

| Test | What raced | What synchronizes now |
|---|---|---|
| `test_the_ocean_model_survives_an_outage_with_nobody_present` | 6,000 steps (about 1 s) against the UPS driver's and the node's polls (up to 2 s) | A `StepGate` at step 3,000 until the cluster serves again. The test also asserts that the restored job is mid-run. |
