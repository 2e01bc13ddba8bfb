# L41: Jobs' kept output defeated the freeze

State: partly fixed

Found by an independent tester (a model). After 16 jobs with 4 MB of output each, the prediction was 0.1 s, and the freeze
ran out of time or space.

**Cause.** Every manifest holds up to 4 MiB for each job, which nothing counted.

**Fix.** The output counts as part of the manifest in the prediction, the credit and the reservation. A node saves no more of
it than fits in a tenth of the deadline and 1/16 of its disk. Storing output once would have needed a new cut format, and
would still fill small disks.

**Cost.** Beyond that limit a restore loses the oldest part of the longest outputs, and says so.

**Test.** `test_output_of_many_jobs_does_not_defeat_the_freeze` in `tests/test_shared_resources.py`.

**Regression.** An independent tester (a model) found that a home with under 128 MiB free saved no output, and that unfinished lines
bypassed the limit. A full file system leaves a limit of 4 MiB, and unfinished lines count. The tests are
`test_freeze_saves_the_output_of_a_nearly_full_home` and `OutputLogTest.UnterminatedLinesCountTowardsTheLimitOfACut`.

**Second fix.** Output beyond that limit was omitted although the disks were idle and empty. A cut now also gives it half of the node's unused dirty credit, which is
time and space that the freeze has for certain. The other half is for the writers that resume during a checkpoint. The test is `test_cut_on_small_disks_holds_all_kept_output`.

**What remains.** If pages and output together approach what a freeze can save, the oldest output is omitted, and the cut's result names those jobs in `truncated_output_jobs`.
The output already exists, so no credit can refuse it, and saving all of it is what defeated the freeze. Writing it back ahead of a cut would save time but no space.
