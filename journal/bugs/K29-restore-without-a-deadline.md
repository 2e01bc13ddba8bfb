# K29: `floe restore` waits indefinitely if most controllers die

State: open

Found by the fault campaign (seed 402). Two of three controllers were killed during a restore.

**Cause.** The command has no deadline, and waits until the controllers return.

No fix was tried. The expected failure `test_restore_ends_if_most_controllers_die` in tests/test_request_outcomes.py
shows it.
