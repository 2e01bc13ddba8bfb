# L140: A Fortran file with a second unit was not flushed

State: fixed

Found by an independent tester (a model). A task wrote a file on a unit from `NEWUNIT=` and read it on another. After a completed freeze
and a power cut, 147 of 200 records remained.

**Cause.** `INQUIRE(file=)` names one unit of a file, here the reader.

**Fix.** If such a file has several descriptors, libfloe inquires about each unit from -10 to -1024, and flushes those that write.

**Final fix.** That search omitted a unit with a `RECL=`. It is deleted: a cut ends the process, whose exit closes every unit ([closing and undoing files](../closing-and-undoing-files.md)).

**Test.** `test_fortran_file_with_several_units_and_a_record_length_is_flushed`.
