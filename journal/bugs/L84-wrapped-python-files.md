# L84: Wrapped Python files were never flushed

State: fixed

Found by an independent tester (a model). A `gzip` file, a subclass of `TextIOWrapper`, and a wrapper that a later step
put on an open file had no records after a completed freeze.

**Cause.** The search skipped compressed text and subclasses, and ran only when the descriptors changed.

**Fix.** It includes `gzip` files and subclasses. It also runs when the reference count of a known binary file has
changed, as it does when a wrapper is put on it.

**Cost and limits.** A flush in each step lowers the compression ratio. A `gzip` member that a power cut ends has no
trailer. `bz2` and `lzma` cannot be flushed.

**Test.** `test_hidden_python_file_is_flushed` in tests/bindings/test_file_buffers.py.
