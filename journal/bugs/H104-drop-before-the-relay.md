# H104: An alarm drops an idle node whose link to the leader has just broken

State: open

- **Found by:** The simulator: seed 41009614 at 1fbe18e.
- **How it showed:** The alarm's command ran on that node, and its outcome was `unknown`. Whether the freeze went on was not checked.
- **Cause:** The node's lease ends at about the time that a relay takes, 7 s. No fix was tried.
- **Test:** That seed in tests/test_failing_seeds.py, an expected failure.
