# L543: A node aborted when a task renamed the directory of an append-only file

State: fixed

**Found by** a mutation that checked the test of L480, and then reproduced with `floe run --append-file run/log -- mv run archive`. The node's unsaved writes were lost.

**Cause.** The log omits append-only files. Only the two arguments of a rename were checked for that, so the log had the file's arrival without its source, and the lookup threw.

**Fix.** Each moved path is checked, and a restore names the other name of such a file.

**Test.** `test_append_only_file_in_a_renamed_directory_is_kept_and_named`.
