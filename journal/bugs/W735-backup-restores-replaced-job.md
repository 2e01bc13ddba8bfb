# W735: The restore of a backup brought back a replaced job

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A job of one group had taken the name of a finished job of another. After `floe restore --from`, only the earlier job existed.
- **Cause.** The part with the higher cut id keeps a name, and all loaded parts get one id.
- **Fix.** The load leaves out each job that loses its name by the ids in the catalog.
- **Tests.** `test_backup_restores_the_later_of_two_jobs_with_one_name`.
