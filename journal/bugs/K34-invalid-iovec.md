# K34: An invalid `iovec` killed the program

State: fixed

**Found by** an independent tester (a model). `readv` raised SIGSEGV instead of failing with EFAULT.

**Cause.** libfloe reads the vector in order to find region addresses.

**Fix.** libfloe first lets the kernel read a word of each page of a vector, a message header or an AIO request. It does the same for
the first 64 KiB of each private segment that it must copy.

**Cost.** One more system call for a vectored call, and two for a message.

**Test.** `test_an_invalid_call_is_refused`.
