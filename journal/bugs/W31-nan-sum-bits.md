# W31: The sign of a sum of NaNs depended on the placement

State: fixed

Found by an independent tester (a model). `floe_allreduce` of NaN and -NaN gave either.

**Cause.** The compiler may swap the operands of an addition, whose result has the bits of the first NaN.

**Fix.** A sum that is NaN is the canonical quiet NaN.

**Cost.** A sum drops a NaN's payload.

**Test.** `test_sum_of_nans_has_the_same_bits_for_every_arrival_order`.
