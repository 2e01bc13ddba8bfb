# K10: A restore's truncation of an append-only file is permanent

State: open

**Found by** an independent tester (a model). After the restore of an earlier cut and then of a later one, the file lacks the
records between them. The status names it.

**Cause.** The removed bytes are kept nowhere.

**Proposed fix.** Keep them beside the file while a later cut is retained. Not tried yet.

**Test.** `test_a_later_cut_has_its_records_after_the_restore_of_an_earlier_one`, an expected failure.
