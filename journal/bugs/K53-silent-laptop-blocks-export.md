# K53: A silent laptop with one written page blocks every cut and export

State: open

**Found by** an independent tester (a model). The export of a region that it had never touched failed.

**Cause.** The stop point checks the ownership of the whole space. No cut can complete without the only copy of a write, but an
export could.

**Proposed fix.** Check only the exported region. Not tried yet.

**Test.** `test_a_silent_laptop_blocks_no_export_of_another_region`, an expected failure.
