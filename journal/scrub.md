# Finding damaged and missing fragments

## Problem
Only a reader's hint started a repair, so parity fragments, which no healthy read touches, were never repaired. A node
with an old copy of its disk keeps its disk id, so nothing noticed the fragments that it lacked, and cuts reported a
redundancy of 2. A migration also skips a stripe that looks abandoned, which a stripe lost on three disks does.

## Options
| Option | Verdict |
|---|---|
| The leader verifies each retained cut slowly, and repairs | Not built. A slow pass outlives its cut, which expires after two checkpoints, and it misses stripes that are in no cut yet |
| Each holder reads its own index | Finds corruption with no network traffic, but cannot know what is missing |
| Each holder compares its index with the marks of a sweep | The marks already name every live fragment of the holder, and a sweep follows each restore and cut: no new message |

The last two are combined, as the scrubbers of HDFS and Ceph combine a local pass with a comparison of inventories.
Marks of stripes begun in the holder's own generation are ignored, because such a stripe may still be open.

A restore also looks up each fragment of its cut in its holder's index, one small request each. Without that, deleted
or truncated files on three disks showed only as SIGBUS later, since their seals were intact. Its cost on a large
cluster is not measured.

## What was learned
Corruption in the last batch of a segment is found at start-up, where that batch is checked for a torn write. A test
that expected SIGBUS from such corruption got a refused power-on, and now corrupts the disks of a running cluster.
