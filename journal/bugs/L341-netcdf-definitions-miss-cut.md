# L341: A cut omitted the definitions of a NetCDF-4 file without records

State: fixed

**Found by** an independent tester (a model). After a completed freeze the file had no dimension and no variable, and the restored job failed.

**Cause.** libfloe did not sync a file while the storage of its last variable could still be set. netCDF4-python leaves a file so until its first write.

**Fix.** libfloe always ends define mode, which writes the definitions, and enters it again.

**Cost.** A variable's chunks and filters must be set before the end of the first step in which it exists. Later calls fail with `NC_ELATEDEF`, as they
would after any move or restore. So the test of a definition across steps was replaced by `test_define_mode_may_span_steps`.

**Test.** `test_freeze_holds_the_unchanged_definition_of_a_variable_without_records`.
