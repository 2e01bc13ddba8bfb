# W388: floe-ocean reversed the gyres for a stress on the air

State: fixed

**Found by** an independent tester (a model), with an atmosphere model's history file.

**Cause.** `TAUX` without a `positive` attribute was taken as the stress on the sea.

**Fix.** An unmarked stress that opposes the file's own wind, or else the trade winds and westerlies, is refused until `--stress-positive` gives its sign.
Refusing every unmarked stress would have refused most ocean climatologies.

**Limit.** A regional file with no wind, outside the latitudes of 5 to 25 and 40 to 60 degrees, gives no evidence.

**Test.** `test_unmarked_stress_on_the_air_is_refused`.
