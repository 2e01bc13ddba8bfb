# L480: a restore missed a truncation through /dev/fd, and renames to unlogged paths

Found by an independent tester (a model). After `echo text > /dev/stderr` under `2>> log`, a restore left the log empty. After a rename between a
job's file and `.cache` or an append-only file, it left the later state. The status named none of them.

The node resolves no link in /proc/self, which would lead to its own descriptors, and it logged a rename only if both names were logged.
It now maps /dev/stdout, /dev/stderr, /dev/fd/N and /proc/self/fd/N to the caller's descriptor. Such a rename is not undone, but its logged name is
named. The tests are in `tests/bindings/test_file_rollback.py`; the rename of an append-only file has none.

**What remains.** A truncation through a user's own symbolic link to one of those names is still missed.
