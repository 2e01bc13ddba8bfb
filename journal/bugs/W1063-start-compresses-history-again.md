# W1063: A start that writes its history to a compressed file again repeats the records

State: open

**Found by** a model that ran an independent tester's writers through a pause. The start opened `gzip.open(path, "wt")` and wrote the earlier steps' records from the region. The file had them twice, and was not named.

**Cause.** The node skips the truncation of a continued file, and recognizes repeated bytes only if they are not compressed. The start's text is also still in the compressor when the first step begins. [W910](W910-exit-text-in-compressed-pipeline.md) has the same cause for a banner.

**A fix** would end the member before the first step, and compare the decompressed bytes. None has been tried. A program avoids it by appending, with `"at"`.

**Test.** `test_start_that_compresses_its_history_again_repeats_no_record` is an expected failure.
