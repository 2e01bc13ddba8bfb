# L480: a restore missed a truncation through /dev/fd, and renames to unlogged paths

Found by an independent tester (a model). After `echo text > /dev/stderr` under `2>> log`, a restore left the log empty. After a rename between a
job's file and `.cache` or an append-only file, it left the later state. The status named none of them.

**Cause.** The node resolved no link in /proc/self, which would lead to its own descriptors, and it logged a rename only if both names were logged.

**Fix.** Such a rename is not undone, but its logged name is named. The first fix for the links mapped four literal names to the caller's descriptors,
and only in `open`. It missed a user's own link to one of them, /dev/stdin, `truncate`, `chmod`, `unlink` and `rename`, paths below /proc/self/cwd or
a directory's descriptor, and every descriptor number that the node itself did not have. A file that was created through a dangling link also stayed, empty.
`caller_path.cc` now follows each symbolic link of a path itself, and takes `self` to the caller.

**Test.** `test_changes_through_symbolic_links_and_names_of_descriptors_are_undone`, and the two tests of renamed files that follow it.
