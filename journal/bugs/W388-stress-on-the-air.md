# W388: floe-ocean reversed the gyres for a stress on the air

State: fixed

**Found by** an independent tester (a model), with an atmosphere model's history file.

**Cause.** `TAUX` without a `positive` attribute was taken as the stress on the sea.

**Fix.** An unmarked stress is refused until `--stress-positive` gives its sign, unless it follows the file's own wind, or both the trade winds and the westerlies.
Refusing every unmarked stress would have refused most ocean climatologies. The first fix refused only a stress that opposed that evidence, so a
regional file without any passed, and so did the stress on the air in a monsoon.

**Tests.** `test_unmarked_stress_on_the_air_is_refused` and `test_unmarked_regional_stress_is_refused`.
