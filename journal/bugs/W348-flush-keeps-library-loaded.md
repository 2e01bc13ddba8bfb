# W348: The flush after a step kept a plug-in loaded

State: fixed

**Found by** an independent tester (a model). A task reloaded a Fortran kernel to reset its SAVE variables, and they kept their values. It was a regression by
the fix of [L25](L25-gfortran-units.md).

**Cause.** libfloe kept the handle of the first library through which it found libgfortran, libnetcdf or libhdf5. That can be a library that depends on them.

**Fix.** It keeps no handle between steps, and searches again after any load or unload. It holds libgfortran during the flush, since other threads may run.

**Cost.** One `dlopen` and `dlclose` of a shared libgfortran after each step.

**Test.** `test_flush_keeps_no_library_loaded`.
