# W37: `floe invite --rack A` made another rack than the host file's `A`

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The nodes had the racks `a` and `A`.
- **Cause:** Only the host file lowered the case.
- **Fix:** `invite` does too.
- **Test:** `test_invite_spells_a_rack_as_the_host_file_does` in tests/test_command_files.py.
