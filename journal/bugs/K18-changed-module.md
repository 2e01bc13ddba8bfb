# K18: A job resumes with a changed library or module

State: open

**Found by** an independent tester (a model). A restored Python job imported a module that had changed since the freeze.

**Cause.** Only the program files that `floe run` names are checked.

**Proposed fix.** Record the files that a task has mapped or imported. Not tried yet.

**Test.** `test_a_changed_module_pauses_the_restored_job`, an expected failure.
