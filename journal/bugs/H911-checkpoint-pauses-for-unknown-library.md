# H911: A job returned paused from a checkpoint because it linked an unknown library

State: partly fixed

**Found by** an independent tester (a model), as a regression from 3ba315a6, which replaced the process. It affected a binary stream or a descriptor in a program that links any library outside libfloe's list,
such as libpng, Python's compressors beside a thread, and a `Pickler`. The C and C++ files of that test were exact after `floe resume`.

**Cause.** A checkpoint [ends no process](../checkpoints-without-restarts.md), and libfloe could not tell whether such a library holds records for the file. Python's compressors have no lock.

**Fix.** If an unknown library is loaded, libfloe redirects the imports of `write`, `fwrite`, `fprintf`, `ostream::write` and their relatives. A flush is presumed once the executable has written to the file in two steps,
with no unknown library on its stack, and no such library has written to it. A function that is missing from the list gives no evidence, and so at worst the pause.
Each unknown library that the program uses directly must also be on an allow list of libraries that return no partly encoded stream, and the executable must not import zlib's `deflate`.
Without such a rule, an independent tester (a model) lost records in zstd and OpenSSL. The list is model-labelled from the libraries' interfaces, and only libpng is tested.

| Option | Why not |
|---|---|
| Presume every flush | The pause would become a silent loss for a library that does buffer. |
| Count only the libraries that have opened or written the file | libjpeg and libxml2 take an open stream, and write nothing until their buffer is full. |
| Block Python's other threads while a compressor's member ends | Built, and undone. That tester showed that a thread's next flush began a member before the cut, which corrupted the restored file, and that a writer thread's queue was lost. |
| A deny list of the encoders' symbols | Built, and replaced. Any other encoder lost records silently, such as OpenSSL's `BIO` filters. |
| Accept one step | That step may have written only the header. |
| Examine the stack at the system call | libfloe's own `fflush` makes it. |

**What is left.** The job still pauses for a library that is not on the allow list, for a Python compressor beside a thread, or if the process has written the file in fewer than two steps, or only from a shared library of its own.
An encoder that is linked statically counts as the program's own buffer, unless the file has a known signature or suffix. So does `deflate` in a program without an unknown library.

**Cost.** A table lookup for each such call, and two stack traces for each file. Programs without an unknown library pay nothing.

**Tests.** tests/bindings/test_unknown_libraries.py. `test_checkpoint_names_a_file_whose_records_pass_through_a_library` and `test_checkpoint_names_the_file_of_a_streaming_encoder` guard the other direction.
The unlisted library, the single step and the Python compressor are expected failures.
