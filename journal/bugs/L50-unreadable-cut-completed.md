# L50: `down` and `verify` exited with 0 for a cut that was known to be unreadable

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** With three corrupt disks, or the fragment files of three nodes deleted, `floe down` ended the processes that
  had the last copies.
- **Cause:** A negative redundancy was reported as 0, and clean pages were never written again.
- **Fix:** While too many disks are faulty, a requested cut first has the owners rewrite the resident pages of unreadable stripes.
  A freeze that is no alarm fails if other pages stay unreadable. Any other cut commits, since failing it would risk all later
  writes, but its result is `unknown` unless a verification reads it. `verify` leaves out disks whose files were deleted or moved.
- **Cost:** Two reads of the stored pages for each requested cut, only in that state. Alarms and periodic checkpoints rewrite
  nothing, and neither do nodes that only have read copies.
- **Test:** `FreezeRewritesTheResidentPagesOfUnreadableStripes` and `NoCutWithUnreadablePagesIsReportedAsCompleted` in
  `sim/failed_disk_test.cc`; `test_cut_that_needs_deleted_files_is_refused` in `tests/test_failed_disks.py`.
