# L305: A laptop on a weak charger stayed active until its battery was empty

State: fixed

- **Found by** an independent tester (a model), as a lead. With `Charging`, or `Not charging` and a charger online, a node at 2% did not detach.
- **Cause.** Only the driver's status showed a discharge.
- **Fix.** At 10% or less, a charge that has fallen by more than 1.5% since it last rose counts as a discharge.
- **Rejected.** Detaching at any low charge. A laptop that is charging from empty, or has a dead battery, could then never take part.
- **Test.** tests/test_weak_charger.py, with mock sysfs files.

An independent tester (a model) showed that the fix came late with `charge_now` batteries: a varying voltage changed the last bit of the
charge, which counted as a rise. A rise must exceed 1e-9 (`IgnoresARiseInTheLastBitOfTheCharge`).
