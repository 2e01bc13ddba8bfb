# H34: A read overran its timeout behind waiting writes, or with its buffer in a region

State: fixed

An independent tester (a model) found it. In a frozen cluster a read with a timeout of 0.5 s blocked until the thaw.

**Cause.** The node reads no request while 64 MiB of a connection's calls wait, and a timeout began only when it read the request. A buffer
in a region was filled by stores, which have no timeout.

**Fix.** libfloe keeps its reads, and separately its writes, within a window that the node always accepts. A call that finds no room times
out before it is sent. A buffer in a region is copied through the node.

**Cost.** A second request for such a buffer. A process has at most 26 MiB of reads and 36 MiB of writes in progress.

**Tests.** `test_calls_return_while_others_wait_for_a_thaw` and the next in `tests/bindings/test_client_calls.py`.
