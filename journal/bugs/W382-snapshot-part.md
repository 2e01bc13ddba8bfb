# W382: A part of a snapshot had other elements

State: fixed

**Found by** an independent tester (a model). A read of (3, 10) or (3, 1) from (3, 100) returned the start of the first row.

**Cause.** The check took short rows for a split of the recorded ones, and ignored extents of 1 and the offset.

**Fix.** A part must only merge, or only split, the recorded inner dimensions, and must begin at an element and at a row.

**Cost.** One row of 100 elements cannot be read as (10, 10). Read it flat and reshape it.

**Test.** `test_part_of_a_snapshot_is_refused_or_is_that_block_of_the_array` tries every leading block of seven shapes, in both orders.
