# W3: Python ignored or misrecorded an array's type and order

State: fixed

An independent tester (a model) found it. `read_array` returned a float32 array's bytes as float64, `order="f"` was recorded as
C order, and a structured type of over 255 bytes was not recorded.

**Cause.** Snapshots had no layout check, and `encode_layout` compared the order with "F" only and dropped long descriptions.

**Fix.** Snapshot reads of Python and C++ have the node check the layout that the region had at the cut. A part may have any number of
rows. The order is accepted in either case, and any other is refused. A long type is recorded as a digest.

**Cost.** One more round trip to the node for each snapshot read. A region with a long type needs its `dtype` at every open.

**Tests.** `test_snapshot_refuses_a_layout_that_conflicts_with_its_cut` and the two after it in `tests/bindings/test_client_calls.py`.
