# L944: A power cut loses the lines that a rank's filter holds in a buffer of its own

State: open

Found by a developer (a model), as the rest of [L775](L775-pause-kills-output-filter.md). With `model | sort`, `mawk` or a script as the filter, the lines
before a save are missing after a crash or a power cut. The status names `/dev/stdout`.

**Cause.** Only the end of its input makes such a filter write, and the ranks continue after a checkpoint or a thaw.

**Workaround.** `--replace-processes` ends the ranks at each save, and drains their filters.

**Test.** `test_filter_with_a_buffer_of_its_own_loses_no_line_in_a_power_cut` is an expected failure.
