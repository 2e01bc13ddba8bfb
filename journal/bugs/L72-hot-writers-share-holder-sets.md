# L72: A few hot writers shared four holder sets, and missed the deadline

State: fixed

**Found by** an independent tester (a model). On 256 nodes, six writers used 5 of the 16 holder sets. A freeze that was predicted at
25 s missed its deadline of 60 s, with no fault.

**Cause.** A writer compared its own set and three fixed others. Its credit and the prediction assume that it can use any disk.

**Fix.** While the sets that it compares are saturated, a writer continues to further sets, in an order of its own. The writers of a
set share a budget of 48 sets by their pending bytes, so a cluster in which all write opens no more links than before. A set whose
sampled node writes nothing itself is admitted at up to 80% load.

**What failed.** In the worst case of the test, the flush took 5.3 times its roofline before and about 2 times after; these disks
cannot do better than 1.35. Continuing only at an expected wait of 300 ms gave 4.2, and a penalty of 100 ms for the further sets gave
3.7: the write window keeps the queues shorter than that.

**Cost.** In `store_benchmark`, a flush from 32 to 128 of 256 nodes takes 7% to 12% longer. Six writers whose four sets hardly overlap
take about a fifth longer. The other scenarios change by under 4%. On 256 real processes and a loaded machine, the first case took 29.9 s for a
predicted 26.6 s.

**Test.** `HotWriterTest` in `src/store/store_test.cc`.
