# H968: A laptop forgot the rates that SIGHUP had applied when it rejoined

State: fixed

**Found by** an independent tester (a model).

**Cause.** A rejoin builds a new disk and network from the configuration of the process's start, and the reload changed only the old ones.

**Fix.** The reload also stores the rates in that configuration.

**Test.** `test_battery_node_keeps_a_reloaded_rate_when_it_rejoins`.
