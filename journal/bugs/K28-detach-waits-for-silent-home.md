# K28: Every detach waits for any silent home

State: open

**Found by** an independent tester (a model). An idle laptop could not leave until another node answered or was dropped.

**Cause.** A detach's stop point needs every node.

**Proposed fix.** Drop a silent node after its lease when a detach waits, as during an alarm. Not tried yet.

**Test.** `test_an_idle_laptop_detaches_beside_a_silent_node`, an expected failure.
