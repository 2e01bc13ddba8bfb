# H911: A job returns paused from a checkpoint because it links an unknown library

State: open

**Found by** an independent tester (a model), as a regression from 3ba315a6, which replaced the process. It affects a binary stream or a descriptor in a program that links any library outside libfloe's list,
such as libpng, and Python's compressors beside a thread. The C and C++ files of that test were exact after `floe resume`.

**Cause.** A checkpoint [ends no process](../checkpoints-without-restarts.md), and libfloe cannot tell whether such a library holds records for the file.

**Rejected.** Presuming the flush would turn the pause into a silent loss for a library that does buffer.

**Proposed fix.** Record which object opens and writes each stream, and count only those libraries.

**Test.** `test_checkpoint_flushes_a_compressor_beside_a_sleeping_thread` is an expected failure.
