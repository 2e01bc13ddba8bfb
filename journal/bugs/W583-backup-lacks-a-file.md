# W583: A backup completed although one of its files had been deleted

State: fixed

**Fix.** The commit checks that each file of the catalog exists.

**Test.** `Backups.FailsIfAFinishedFileVanishes`.
