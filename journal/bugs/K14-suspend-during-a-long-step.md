# K14: A laptop suspends with the only copies of pages

State: open

Found by reasoning about the design. A laptop suspends during a long step, and an alarm's freeze then fails.

**Cause.** The detach waits for a step boundary, and logind delays a suspend for only 5 s.

No fix was tried. The expected failure `test_a_suspend_during_a_long_step_defeats_no_freeze` in tests/test_battery.py
shows it.
