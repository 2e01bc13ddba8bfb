# W240: A part of a snapshot was read in the wrong order

State: fixed

**Found by** an independent tester (a model), as a lead. A read of (8, 8) in Fortran order from a C array of (10, 8, 8) returned the transposed
plane. One of (3, 10) from (3, 100) returned elements of the first row.

**Cause.** The check took any shape in the other order as reversed, and let it split a dimension. It refused only a symmetric region.

**Fix.** In the other order, a shape is refused if it also fits with both in one order, unless it is the whole shape reversed. A part in
the other order may not split a dimension. Fortran has no snapshot calls, but `floe_check_snapshot_layout` has the same check.

**Cost.** A square plane must be read in the recorded order. That holds for opening (1, N, N) as (N, N) too.

**Test.** `test_partial_snapshot_read_refuses_the_wrong_order`.
