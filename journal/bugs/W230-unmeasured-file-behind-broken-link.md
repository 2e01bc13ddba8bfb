# W230: A cut during a broken link recorded no size for an append-only file

State: fixed

Found by an independent tester (a model) as a lead, and reproduced by a developer (a model). The link between a paused job's home and its
host broke just before a freeze. A restore left the file's later records in it, and named it in `untruncated_files`.

**Cause.** The timeout of 2 s for a hung file server also covered the link, which needs up to 7 s to find a relay.

**Fix.** The home first waits up to 8 s for an answer of each host. Both waits together still take at most an eighth of the time left.

**Cost.** One more round trip at each cut for a job with such a file. Writes stall until the relay is found. With less than about
a minute left, the size can still be unknown, since the freeze comes first.

**Test.** `test_freeze_measures_an_append_only_file_behind_a_broken_link`.
