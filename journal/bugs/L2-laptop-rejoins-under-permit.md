# L2: A laptop rejoined after it was reported safe to power off

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** After `floe wait-safe --halt` or `floe detach` exited with 0, connecting the charger made the node active. Its power-off lost writes.
- **Cause:** A rejoin replaces the node inside its process, which discarded the permit. A detach of a node that had already left changed nothing.
- **Fix:** The replacement waits until there is no permit, and no permit is granted once it has begun. An operator's detach sets `Member.is_detach_final`, and the leader refuses the join of that process's replacement. The leader decides because a suspended laptop hears of no detach.
- **Cost:** One more commit when an operator detaches a battery node.
- **Also found:** An export failed with `node 3 has detached` when another node detached while the export waited for its stop point. The leader starts such an image again: sim/export_during_detach_test.cc.
- **Test:** sim/laptop_halt_test.cc.
