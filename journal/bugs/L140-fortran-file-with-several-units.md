# L140: A Fortran file with a second unit was not flushed

State: partly fixed

Found by an independent tester (a model). A task wrote a file on a unit from `NEWUNIT=` and read it on another. After a completed freeze
and a power cut, 147 of 200 records remained.

**Cause.** `INQUIRE(file=)` names one unit of a file, here the reader.

**Fix.** If such a file has several descriptors, libfloe inquires about each unit from -10 to -1024, and flushes those that write.

**Remains.** The flush of a finished internal unit would crash. So that search omits a unit that looks like one: sequential, formatted, open
for reading and writing, and with a `RECL=`. `test_fortran_file_with_several_units_and_a_record_length_is_flushed` is an expected failure.

**Test.** `test_fortran_file_with_several_units_is_flushed` in tests/bindings/test_file_buffers.py.
