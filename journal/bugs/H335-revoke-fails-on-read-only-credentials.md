# H335: `floe revoke` exited 1 after its effect if a node's credentials were read-only

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The machine was detached and refused, but the command failed, and the later nodes got no copy of the list.
- **Cause:** The first copy of the list that could not be written ended the command.
- **Fix:** It writes all other copies. If the cluster record has the list, the failure is a warning. For a stopped cluster, which has
  only the files, it is still an error.
- **Test:** `test_revoke_continues_after_a_read_only_credentials_directory`.
