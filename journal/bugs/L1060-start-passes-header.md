# L1060: A new process overwrote the records after a header that its start had read or skipped

State: fixed

**Found by** the model that fixed [W914](W914-first-step-reads-at-end.md), by reading. The start opened an existing file and read its header, and the steps appended. After a pause, the new steps overwrote the earlier records, with no copy and no name.

**Cause.** A descriptor counted as behind only at the offset up to which the start had written again.

**Fix.** A file key records the offset of the first step's first write. A new process whose descriptor is at that offset continues the file. A Fortran unit that is there gets its file copied and named.

**Test.** `test_records_follow_a_header_that_the_start_has_passed`.
