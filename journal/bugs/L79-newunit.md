# L79: A gfortran unit from NEWUNIT= was never flushed

State: fixed

Found by an independent tester (a model). A power cut lost all its records before a completed freeze.

**Cause.** libgfortran's flush of all units omits the negative ones.

**Fix.** That of L25: libfloe flushes the unit of each file that is open for writing.

**Cost and limits.** As for L25.

**Test.** `test_fortran_unit_from_newunit_is_flushed` in tests/bindings/test_file_buffers.py.
