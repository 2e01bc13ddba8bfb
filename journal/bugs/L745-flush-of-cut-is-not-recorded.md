# L745: A cut did not record the writes of its own flush

State: fixed

**Found by** an independent tester (a model). `floe down` and `floe up` erased a C++, Fortran or NetCDF file whose first write was that flush.

**Cause.** The host replied to the listing before the home had the file events, so the cut's record lacked the file.

**Fix.** The host sends its events first, which costs a cut one round trip if there are any. A start now also preserves what it truncates, whatever the record says.

**Tests.** `test_file_whose_first_write_is_the_flush_of_a_freeze_is_kept`, and the `streams` cases of tests/bindings/test_file_writers.py.
