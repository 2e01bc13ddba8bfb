# H21: An unreadable second battery disabled the detach

State: fixed

**Found by** an independent tester (a model). A laptop stayed active at 1%.

**Cause.** The sum of the batteries was unknown unless each had a value, and an unknown charge counted as full.

**Fix.** A battery with no readable charge is left out.

**Cost.** None.

**Test.** `SysfsBatteryTest.AnUnreadableBatteryDoesNotHideTheOthers`.
