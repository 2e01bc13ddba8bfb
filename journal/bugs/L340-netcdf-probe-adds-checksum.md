# L340: The flush after a step changed a NetCDF-4 variable

State: fixed

**Found by** an independent tester (a model). A variable that one step defined and a later step wrote had the Fletcher32 filter and chunks. With
szip, all its records were unreadable. It was a regression by the fix of [K9](K9-library-buffers.md).

**Cause.** libfloe called `nc_def_var_fletcher32` with 0 to learn whether a variable's storage could still be set. libnetcdf 4.9.0 adds the filter whatever the value.

**Fix.** That of [L341](L341-netcdf-definitions-miss-cut.md): there is no probe.

**Test.** `test_freeze_holds_the_unchanged_definition_of_a_variable_without_records`.
