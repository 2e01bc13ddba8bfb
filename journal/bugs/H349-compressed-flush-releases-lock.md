# H349: The flush of a compressed Python file released the program's lock on it

State: fixed

**Found by** an independent tester (a model). After the first step, another process could take the `lockf` lock that a task held on its gzip file.

**Cause.** The package opened the file again to read its header. Closing any descriptor of a file releases the process's POSIX locks on it.

**Fix.** If the process holds a POSIX lock, `head` reads the header in a child process. The header is remembered, so that is done once or twice a file.

**Test.** `test_flush_of_a_compressed_file_keeps_its_lock`.
