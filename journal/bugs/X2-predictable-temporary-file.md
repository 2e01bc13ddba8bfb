# X2: `floe invite` wrote its key into a file of another account

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** With FILE.PID created in advance, the invitation had mode 0666.
- **Cause:** `write_text_file` opened a predictable name without `O_EXCL`.
- **Fix:** It creates a random name with `O_EXCL`.
- **Test:** `test_invite_writes_its_key_to_no_file_that_was_created_in_advance` in tests/test_command_files.py.
