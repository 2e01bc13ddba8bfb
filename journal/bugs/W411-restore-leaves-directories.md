# W411: A restore left a job's new directories and links

State: fixed

**Found by** an independent tester (a model). A repeated step failed with EEXIST, and a file that was renamed back lost its owner and time.

**Cause.** Only the contents of regular files were logged.

**Fix.** A log describes whatever is at a path, with its owner, mode, time and link target. The renaming of a directory is logged as that of each path below it.

**Test.** `test_each_restore_brings_back_the_directories_links_and_attributes_of_its_cut` in tests/bindings/test_file_rollback.py.
