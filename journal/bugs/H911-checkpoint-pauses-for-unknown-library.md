# H911: A job returned paused from a checkpoint because it linked an unknown library

State: partly fixed

**Found by** an independent tester (a model), as a regression from 3ba315a6, which replaced the process. It affected a binary stream or a descriptor in a program that links any library outside libfloe's list,
such as libpng, Python's compressors beside a thread, and a `Pickler`. The C and C++ files of that test were exact after `floe resume`.

**Cause.** A checkpoint [ends no process](../checkpoints-without-restarts.md), and libfloe could not tell whether such a library holds records for the file. Python's compressors have no lock.

**Fix.** If an unknown library is loaded, libfloe redirects the imports of `write`, `fwrite`, `fprintf`, `ostream::write` and their relatives. A flush is presumed once the executable has written to the file in two steps,
with no unknown library on its stack, and no such library has written to it. A function that is missing from the list gives no evidence, and so at worst the pause.
A program that imports a known streaming encoder gets no such presumption: an independent tester (a model) lost records in zstd and OpenSSL without that rule.

| Option | Why not |
|---|---|
| Presume every flush | The pause would become a silent loss for a library that does buffer. |
| Count only the libraries that have opened or written the file | libjpeg and libxml2 take an open stream, and write nothing until their buffer is full. |
| Block Python's other threads while a compressor's member ends | Built, and undone. That tester showed that a thread's next flush began a member before the cut, which corrupted the restored file, and that a writer thread's queue was lost. |
| Accept one step | That step may have written only the header. |
| Examine the stack at the system call | libfloe's own `fflush` makes it. |

**What is left.** The job still pauses for a Python compressor beside a thread, or if the process has written the file in fewer than two steps, or only from a shared library of its own. A library that encodes records and returns them to the program counts as the program's own buffer,
unless it is on that list or the file has a known signature.

**Cost.** A table lookup for each such call, and two stack traces for each file. Programs without an unknown library pay nothing.

**Tests.** tests/bindings/test_unknown_libraries.py. `test_checkpoint_names_a_file_whose_records_pass_through_a_library` guards the other direction. `test_checkpoint_does_not_name_a_file_that_only_one_step_has_written` is an expected failure.
