# W232: floe-ocean misread four kinds of metadata

State: fixed

Found by an independent tester (a model). Each input gave exit code 0 and another digest than its plain equivalent.

| Input | Cause | Fix |
|---|---|---|
| `depth` with `standard_name = "bathymetry"` | Any standard name overrode the variable's name, so land and sea were swapped. | Only one that implies a sign counts. |
| `positive = "downward"` | Every value but `down` meant up. | A value must begin with `up` or `down`. |
| Currents `u` and `v` beside `taux` and `tauy` | They were taken for the wind. | Those names come last, and a variable whose standard name is a current is never a default. |
| `_Unsigned = "false"` on an unsigned type | It was ignored. | The values are signed. |

**Cost.** A file with both winds `u` and `v` and a stress is now read by its stress.

**Test.** Cases of `test_convention_does_not_change_the_result` and `test_bad_input_is_named`, and
`test_stress_is_preferred_to_variables_that_may_be_currents`.
