# W955: In Python, `order="F"` disabled the check of an integer's sign

State: fixed

**Found by** an independent tester (a model). An `int32` array in Fortran order opened as `uint32`, and -1 read as 4294967295.

**Cause.** Fortran has no unsigned integers, so the leader let a signed type match an unsigned one. It took the order for the language.

**Fix.** The leader compares the types exactly. The Fortran module asks for the unsigned type if the signed one is refused. Recording the creator's language was rejected: an array that Fortran creates is signed,
so opening it as unsigned is the same wrong answer.

**Cost.** A Fortran program that opens an unsigned array must be compiled with the new module. No other program can open Fortran's integers as unsigned. The manual had allowed neither.

**Tests.** `test_python_array_in_fortran_order_is_not_opened_with_another_sign` and `test_fortran_opens_an_unsigned_array_as_integers`.
