# W957: floe-ocean interpolated across the gap of a regional file

State: fixed

**Found by** an independent tester (a model). Winds from 30E to 290E, with longitudes from -179 to 179, also forced the whole Atlantic.

**Cause.** `make_longitude_axis` looked for a region's edge only between the last and the first value, and took this axis for periodic.

**Fix.** A gap of over three times every other becomes the edge, wherever the file has it.

**Test.** `AxisTest.RegionThatStraddlesTheFilesOriginHasNoDataInItsGap`.
