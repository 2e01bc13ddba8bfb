# L1070: A C++ stream overwrote the records after a header that its start had read

State: partly fixed

**Found by** an independent tester (a model), in the fix of [L1060](L1060-start-passes-header.md). A resumed start read the header through a `std::fstream`, and the steps overwrote the earlier records. The file was not named.

**Cause.** The stream reads ahead, and unlike `fflush`, `pubsync` does not move the descriptor back. The node saw it past the first record, and took that for the program's choice.

**Fix.** libfloe's flush seeks a stream with unread bytes to its own position.

**Rejected.** The node could move the descriptor at its first write instead. After a single step, that would append the record of a step that rewrites the file.

**What is left.** libfloe does not touch a C++ stream while another thread may use it, so the loss remains there.

**Cost.** Two seeks for each such flush, and the stream reads those bytes again.

**Test.** `test_records_follow_a_header_that_a_cpp_stream_has_read`. Its case with a thread is an expected failure.
