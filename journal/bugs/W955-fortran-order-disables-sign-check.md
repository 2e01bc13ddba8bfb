# W955: In Python, `order="F"` disables the check of an integer's sign

State: open

**Found by** an independent tester (a model). An `int32` array in Fortran order opens as `uint32`, and -1 reads as 4294967295.

**Cause.** Fortran has no unsigned integers, so `is_type_compatible` lets a signed type match an unsigned one. It takes the order for the language.

**A fix** needs the region to record that a Fortran program created it, and a rule for the regions of earlier releases. None has been tried.

**Test.** `test_python_array_in_fortran_order_is_not_opened_with_another_sign`, an expected failure.
