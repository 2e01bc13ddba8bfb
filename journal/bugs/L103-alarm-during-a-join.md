# L103: An alarm's freeze fails if a laptop is joining

State: open

- **Found by:** The simulator: seed 41009064 at 1fbe18e.
- **How it showed:** The status was `PROTECTED`. An alarm came 19 ms before a battery node's join ended, and its freeze was reported as failed 0.2 s later.
- **Cause:** The freeze contacted the new member, which refused because it was still starting. Whether a later attempt completes was not checked. No fix was tried.
- **Test:** That seed in tests/test_failing_seeds.py, an expected failure. It needs a scripted test before a fix.
