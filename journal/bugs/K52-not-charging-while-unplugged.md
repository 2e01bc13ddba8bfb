# K52: A laptop whose battery said `Not charging` with its charger offline stayed active

State: fixed

**Found by** an independent tester (a model). It was still active at 2%.

**Cause.** Only the status `Unknown` was decided by the charger.

**Fix.** With no charger online, every status but `Charging` counts as discharging. The unit test demanded the wrong behaviour,
and checks `Not charging` both online and offline instead.

**Cost.** None.

**Test.** `SysfsBatteryTest.DecidesAnUnknownStatusByTheAdapter`.
