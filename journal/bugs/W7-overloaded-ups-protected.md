# W7: `OL OVER`, and `OL LB` with no runtime, gave `PROTECTED`

State: fixed

**Found by** an independent tester (a model). The status offered the whole deadline for a UPS that could not carry the load.

**Cause.** Neither was among the defects.

**Fix.** Both are defects.

**Cost.** None.

**Test.** `test_a_ups_that_cannot_carry_the_load_gives_no_protection`.
