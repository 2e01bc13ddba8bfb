# L772: A save zeroed a restart file that the rank still had open

State: fixed

Found by an independent tester (a model). A thread that archived the file read zeros for 7 of 8 MiB.

**Cause.** To bound the memory, the agent punched holes in each file with one link while it copied it.

**Fix.** It unlinks the file first, and punches only if the kernel then grants a write lease, which proves that no other descriptor or mapping exists.

**Rejected.** Never punching doubles the memory of a rank with one large file.

**Cost.** An open file keeps its memory until the rank closes it.

**Test.** `test_save_keeps_the_bytes_of_an_open_restart_file` and `RestartFilesTest.PackingKeepsTheBytesOfFilesThatAProcessCanRead`.
