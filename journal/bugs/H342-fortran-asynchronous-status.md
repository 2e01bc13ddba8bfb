# H342: The flush after a step deadlocked an asynchronous Fortran unit

State: fixed

**Found by** an independent tester (a model). After an asynchronous READ had reached the end of its file, the program's WAIT never returned. It was a
regression by the fix of [L25](L25-gfortran-units.md).

**Cause.** libfloe ran FLUSH on the unit. That statement takes the status of pending transfers, and libgfortran's `st_flush` then returns with the unit locked.

**Fix.** For an asynchronous unit that can read, libfloe polls `INQUIRE(PENDING=)` and then flushes with `INQUIRE(SIZE=)`. The program's WAIT gets every status.
A unit that only writes still gets FLUSH, and its failure fails the step with the `iostat`.

**Test.** `test_flush_leaves_the_status_of_an_asynchronous_read_to_the_program`.
