# L230: An unfinished rebuild left zeros in an append-only file

State: fixed

Found by an independent tester (a model) as a lead, and reproduced by a developer (a model) on a full tmpfs. After the restore of a
later cut, the file had that cut's size, and zeros in place of most of its records.

**Cause.** The rebuild from `FILE.floe-removed/` set the size first, and then copied the bytes. Only the last 512 bytes identify the
file's contents, so records that end in zeros, or a power cut, could make the incomplete file pass for that of the cut.

**Fix.** A rebuild appends, and writes the last byte once the others are durable. A file that is a prefix of the cut's is extended
whatever its modification time, since that removes nothing. So a launch completes a rebuild that has failed or is still running.
A cut keeps the pending rebuild of a file that is shorter than recorded.

**Cost.** One more `fsync`. If a paused job's file is replaced by a shorter one after a restore, cuts do not measure it until the job starts.

**Test.** `test_rebuild_on_a_full_disk_leaves_a_prefix_and_continues_later`. The order of the syncs was not tested with a real power cut.
