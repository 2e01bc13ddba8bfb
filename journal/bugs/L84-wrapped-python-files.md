# L84: Wrapped Python files were never flushed

State: fixed

Found by an independent tester (a model). A `gzip` file, a subclass of `TextIOWrapper`, and a wrapper that a later step
put on an open file had no records after a completed freeze.

**Cause.** The search skipped compressed text and subclasses, and ran only when the descriptors changed.

**Fix.** It includes subclasses. It also runs when the reference count of a known binary file has changed, as it does
when a wrapper is put on it.

After a step that wrote to a gzip, bzip2 or xz file, the binding ends the current member, and starts the next with the next write. It
does so only while the other threads are idle, which is the limit of [K9](K9-library-buffers.md).

**Tried.** A plain flush of each `GzipFile` failed jobs whose threads write such files. It also left the member without a trailer, so
the restored job's next member made the file unreadable.

**Cost.** Small records compress badly, and a reader must accept several members. Later bzip2 and xz members use the default level,
as do gzip members of levels other than 1 and 9, because the file objects do not keep theirs.
A tar archive is left alone, since no job can append to it and `tarfile` reads only one member in stream mode.

**Lead: readers of one member.** A file of five members was read whole by `zcat`, `bzcat`, `xzcat`, zlib's `gzread`, `numpy.loadtxt` and Python's
`open` and `decompress` of all three modules. `zlib.decompress` returns only the first member, with no error, and `gzip -l` gives the last one's size.
They misread any file that a resumed job has appended to, too. One member would need its trailer overwritten in each step, which changes bytes that
a cut has saved. So the members stay.

**Tests.** `test_hidden_python_file_is_flushed`, `test_open_compressed_file_is_readable_after_a_power_cut` and
`test_compressed_file_is_whole_after_its_close`, in tests/bindings/test_file_buffers.py.
