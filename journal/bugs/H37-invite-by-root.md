# H37: After `sudo floe invite`, the owner could not freeze

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Every command of the owner failed on a directory that root had made.
- **Cause:** Only `floe up` checked the owner.
- **Fix:** `invite` and `revoke` check it too.
- **Test:** `test_root_cannot_invite_or_revoke_in_the_directory_of_another_account` in tests/test_command_files.py.
