# H719: Scattered pages take more memory than documented

State: open

**Found by** an independent tester (a model). With every second page of 8 GiB written and `memory` of 16 MiB, a node peaked at 265 MiB after a checkpoint,
against a documented 126 MiB. That is about 100 bytes for each extent.

**Cause.** The capture, the sweep and `read_manifest` each build whole lists of extents.

**Fix to try.** Pack the extents slice by slice, and let marks and restores read packed manifests without unpacking them whole.

**Test.** `test_scattered_pages_stay_within_the_documented_memory`, an expected failure.
