# K26: Writers might never resume on tiny disks

State: not seen

The simulator showed it with an earlier design of compaction, at 6 MB in use on each disk. An independent tester (a model) found no
lasting stall on real disks of 16 and 24 MiB, although throughput fell about 100-fold at times.

**Test.** `TinyDisks.WritersOutlastSparseStripes` rewrites a third of a region twelve times on disks of 8 MiB.
