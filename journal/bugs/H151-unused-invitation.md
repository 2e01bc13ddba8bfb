# H151: An unused invitation blocked every power-on of one or two members

State: fixed

- **Found by:** An independent tester (a model), as a regression of the fix of L60.
- **How it showed:** After `floe invite` and any `floe up --node`, a power-on waited for the invited machine, even a revoked one.
- **Cause:** `floe up --node` wrote every invitation into the seeds, and so few members wait for each seed that their record lacks.
- **Fix:** `floe up` and `floe revoke` remove from the seeds the invited machines that are revoked or have never joined. A power-on does
  so only once it has succeeded, because disks from a backup do not show who has joined.
- **Cost:** Seeds that an earlier release wrote need `floe up --without` once.
- **Test:** `test_power_on_of_two_members_does_not_wait_for_an_unused_invitation` in tests/test_power_on_progress.py.
