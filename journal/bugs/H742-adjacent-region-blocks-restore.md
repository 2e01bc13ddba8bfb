# H742: A pinned cut could not be restored once another group had created a region

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The restore said that the new region had the address of the deleted one.
- **Cause.** Only a live region kept the unused chunk after it free. The restore of a backup did not advance `next_region_page` either.
- **Fix.** The search for addresses starts one chunk after `next_region_page`, and a loaded backup raises that.
- **Rejected.** Permitting adjacent regions, between which an overrunning pointer would not fault. A region that an earlier release has placed so must
  still be deleted first.
- **Tests.** `test_pinned_cut_is_restored_after_another_group_has_created_a_region`.
