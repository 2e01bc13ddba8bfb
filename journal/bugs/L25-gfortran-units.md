# L25: gfortran units were not flushed

State: fixed

Found by an independent tester (a model). With libgfortran loaded after libfloe, or linked statically, a power cut lost
the records before a completed freeze.

**Cause.** libfloe bound `_gfortran_flush_i4` once, when it was loaded. libgfortran's source showed a third case: its
flush of all units omits the negative ones, so no unit from `NEWUNIT=` was ever flushed.

**Fix.** libfloe searches all loaded libraries again whenever one has been added. For each file that is open for
writing, it asks each libgfortran for the unit and flushes that. floe.f90 has the statements that link this code into a
static program. Trying each negative unit was rejected, since internal units have such numbers too.

A static libgfortran in a program without that module, or hidden inside a shared library, cannot be reached. So in a task libfloe
redirects `getenv`, and answers such a copy's query of `GFORTRAN_UNBUFFERED_ALL` with yes. Setting the variable would slow every copy.

**Cost and limits.** A process with libgfortran lists its descriptors after each step. An unbuffered copy makes a system call for each
record. A hidden copy that starts before libfloe is among the buffers of [K9](K9-library-buffers.md). Debian's libgfortran.a cannot be
linked into a shared library, so only the program was tested.

**Tests.** `test_static_libgfortran_in_a_c_program_loses_no_record`,
`test_fortran_unit_from_newunit_is_flushed` and `test_fortran_library_that_is_loaded_in_a_step_is_flushed` in
tests/bindings/test_file_buffers.py.
