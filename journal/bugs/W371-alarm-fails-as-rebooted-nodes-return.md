# W371: An alarm's freeze reports a failure as rebooted nodes return

State: open

- **Found by** the simulator, in one of 6,000 new seeds (54005841). Seven nodes with no unsaved write rebooted at an alarm. The freeze reported `failed`
  after 2 s of its 60 s, "while contacting the nodes", just as five of them answered again.
- **Cause.** Not diagnosed, and no fix was tried. An alarm's freeze is retried after a failure, but the seed ends before it shows whether that retry completes.
- **Test.** tests/test_failing_seed.py, an expected failure. It is not yet a scripted test.
