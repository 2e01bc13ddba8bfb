# H307: One disk received all fragments of a lost node, and the rebuild never ended

State: fixed

- **Found by** an independent tester (a model). One of 24 nodes died or detached while the disks were 57% full. One other disk filled, and the redundancy stayed 1.
- **Cause.** Two sets merged, and a node that kept its share of the retired set also took the vacated slot.
- **Fix.** Such a node takes an unused slot, so the vacated slot's fragments spread over the set. The tester's rebuild now ends in 1.8 s.
- **Test.** `PlacementTest.NodeOfAMergedSetTakesNoVacatedSlot`.
