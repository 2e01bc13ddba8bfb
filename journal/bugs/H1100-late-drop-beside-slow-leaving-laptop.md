# H1100: A dead node is dropped over a minute late while a laptop leaves over a slow link

State: open

**Found by** the reproducer of W721, when a developer (a model) ran it again after the speed work. It is a regression since f4d6f811.

**How it showed.** Six nodes have a node timeout of 5 s. A laptop detaches over a link of 100 kB/s, its group is restored, and an idle mains node is killed.
At f4d6f811 that node was dropped after 6 to 7 s in 9 of 9 attempts. At 0580bac3 it took 51, 87 and 91 s in 3 of 6. The group's pages were right each time.
An alarm with a deadline of 40 s completed in 23 s in that state, once.

**Cause.** Not diagnosed. The drop probably waits for the laptop, whose link may be full of the [new probes of its rate](../throttled-hosts.md).

**Test.** `test_idle_node_is_dropped_soon_after_its_timeout`, an expected failure. It is not strict, since it failed in 8 of 10 runs.
