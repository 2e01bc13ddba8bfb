# L916: A checkpoint omitted a C++ stream in a large object

State: fixed

**Found by** an independent tester (a model), in the fix of W913. An `ofstream` was a member of an object of 80 MiB. After a power cut its file lacked 16 of 60 records, and nothing was named.

**Cause.** The search for a stream's owner omitted mappings over 64 MiB, and a stream with no owner counted as unused.

**Fix.** In a program that imports C++ file streams, a second search reads the mappings of up to 4 GiB. If it omits one too, the file counts as unflushed and is named.
The second search runs once for each stream that the first did not find. Its time is unmeasured. A search with no bound could read terabytes of reserved address space.

**Test.** `test_checkpoint_flushes_a_cpp_stream_in_a_large_object`.
