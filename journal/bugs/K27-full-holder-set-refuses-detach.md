# K27: One full holder set refused a detach

State: not seen

It was measured on 256 nearly full disks with 30 writers, before [space was reserved](../space-reservation.md). An independent
tester (a model) found no stall on small real clusters. The run on 256 nodes was not repeated.

**Test.** `TinyDisks.FewWritersPreventNoDetach`, with four writers among 48 simulated nodes.
