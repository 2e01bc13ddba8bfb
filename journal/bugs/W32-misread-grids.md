# W32: floe-ocean misread rotated and curvilinear grids, `degrees_west` and a float `missing_value`

State: fixed

**Found by** an independent tester (a model). A sea at 52.5 N ran at the equator, westward longitudes were mirrored, and missing
values became sea.

**Cause.** An axis was classified by its name even if its `standard_name` said otherwise. `grid_mapping` and `coordinates` were
not read, and a missing value was compared at the variable's precision.

**Fix.** Such grids are refused. Westward and southward axes are negated. A dimension's own variable takes precedence over others.
A float `missing_value` matches the doubles that round to it.

**Cost.** Two-dimensional coordinates are read in order to check them.

**Test.** `test_only_a_geographic_grid_mapping_is_accepted`, `test_auxiliary_coordinates_must_match_the_axes`, and two new
encodings in `examples/ocean/test_program.py`.
