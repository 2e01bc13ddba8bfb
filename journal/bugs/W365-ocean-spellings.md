# W365: floe-ocean read `deg_west` as east, and ignored a capitalized attribute

State: fixed

- **Found by** an independent tester (a model), as a lead. Coordinates in `deg_west`, `deg_south` or `degree_S` were mirrored if their variable's name
  identified them. `Units` and `Scale_Factor` were ignored.
- **Causes.** The directions were lists of whole spellings, and any other unit that began with `deg` counted as east or north. Attribute names were
  compared exactly.
- **Fix.** The direction is parsed after any of `degrees`, `degree`, `degs` and `deg`. An attribute is found in any case, and the exact name comes first.
- **Regression.** An independent tester (a model) showed that `degrees_west_east` and `degrees south to north` were negated. Only `ward`, `wards`,
  `longitude` or `latitude` may follow the direction.
- **Second fix.** Units were compared in lower case, so `degS` counted as a plural, and as north. An S in another case than its stem is now south, and degrees in
  an unknown direction are refused. So is a relief or a wind without units, unless an option gives them.
- **Tests.** `test_encoding_does_not_change_the_result` and `test_convention_does_not_change_the_result` in examples/ocean/test_program.py.
