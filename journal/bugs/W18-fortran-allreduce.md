# W18: Fortran's floe_allreduce of a strided associate name changed other elements

State: fixed

An independent tester (a model) found it. The call reduced the array's first four elements instead of its first row.

**Cause.** gfortran 12 does not pack an associate name for a `contiguous` assumed-rank dummy argument.

**Fix.** The binding packs and unpacks the values itself.

**Cost.** Copies of the values, unless their addresses are adjacent.

**Test.** `test_fortran_allreduce_changes_only_its_section` in `tests/bindings/test_client_calls.py`.
