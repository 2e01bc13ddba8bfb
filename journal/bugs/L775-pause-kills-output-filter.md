# L775: A pause killed a rank's output filter with its lines

State: fixed

Found by an independent tester (a model). With `model | grep -v DEBUG`, 209 of 400 lines were missing, with no notice.

**Cause.** The agent killed all its descendants. A crash after any save lost the filter's buffer too.

**Fix.** The preloaded library makes the common filters line-buffered, and a save waits until each filter is blocked on its input. When ranks are
ended, the filters get the end of their input and are awaited, and the home adds their lines to the save. Any other filter makes the status name
`/dev/stdout`.

**Rejected.** A terminal as stdout helps only the last filter of a chain. Restarting the ranks at each checkpoint would truncate the file of `| tee
log`.

**Cost.** `grep`, `sed`, `cut`, `tr` and `gawk` make one write for each line in any pipeline of a rank. `mawk`, `sort` or a script still lose their
buffers in a crash or a power cut, which is named.

**Test.** `test_output_filters_lose_no_line_in_a_pause_or_a_power_cut` and `test_filter_with_a_buffer_of_its_own_is_drained_at_a_pause_and_named`.
