# H60: `floe wait-safe --halt --timeout` exited at once without access to the directory

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The example `SHUTDOWNCMD` would then halt in mid-freeze.
- **Cause:** An exception of `std::filesystem` bypassed the loop that waits.
- **Fix:** It becomes an ordinary error inside that loop.
- **Test:** `test_halt_waits_for_its_timeout_if_the_directory_is_inaccessible` in tests/test_stopping_nodes.py.
