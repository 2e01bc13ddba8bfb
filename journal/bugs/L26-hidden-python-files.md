# L26: Some Python files were never flushed

State: fixed

Found by an independent tester (a model). A file on a reused descriptor, or one that was open at `gc.freeze()`, lost its
records at a power cut.

**Cause.** The search for file objects ran only when the descriptor numbers changed, and `gc.get_objects` omits frozen
objects.

**Fix.** The binding compares devices and inodes too, and an audit hook notices a new object for a file that is already
open. If a new writable descriptor has no object, it also searches the frozen ones.

**Cost and limits.** That search freezes the live objects that were created since the program's `gc.freeze()` as well.

**Test.** `test_hidden_python_file_is_flushed` in tests/bindings/test_file_buffers.py.
