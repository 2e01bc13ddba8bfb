# L29: An application that hung in munmap blocked its node and the freeze

State: fixed

An independent tester (a model) found it. The application waited for a silent FUSE server, and the freeze failed with
"node 2 did not answer".

**Cause.** The event loop made the userfaultfd ioctls. They take the client's `mmap_lock`, in a wait that no signal ends.

**Fix.** A `PageTableWorker` thread for each client makes them. The event loop waits for at most 200 ms, from a budget that all clients
share, so many hung or slow clients cost little more than one. After a timeout the node uses only the memfd:

- To withdraw write access, it splices the frames into a pipe, punches the hole, and writes the frames back from the pipe. The pipe
  refers to the frames, so it has every store up to the punch.
- A blocked `UFFDIO_CONTINUE` cannot be cancelled, and would later map whatever frames it found. Until it returns, those frames move to
  a part of the memfd that no client maps.

The application goes on when its server answers. Nothing depends on the kind of server, but NFS was not run. An exiting node
also read its tasks' `/proc/PID/environ`, which takes the same lock; it waits for those reads for at most 1 s.

**Rejected.** A copy before the punch loses the stores of the client's other threads. Killing the client would fail a job whenever a
file server is slow.

**Cost.** On a loaded machine an ioctl took 7 to 9 us longer, and a fault 65 us instead of 51 us (one run of `page_mapping_benchmark`,
the new code at -O1). Each client takes a thread, a timer and a descriptor of the node. The event loop copies a hung client's writable
pages. The memfd's sparse size is 64 TiB. A node that is killed while a thread is blocked exits only once the application is released.

**Tests.** `test_client_that_hangs_in_munmap_blocks_no_freeze` in `tests/bindings/test_faulty_clients.py`, and the two `Blocked` cases
of `tests/client/client_test.cc`.

**Shutdown.** The blocked thread kept the killed node's sockets and disk lock, so `floe down` failed. Each such thread has a descriptor
table of its own, and `floe down` does not wait for it, as in [K31](K31-unanswered-fsync.md).
`test_client_that_hangs_in_munmap_blocks_no_shutdown` shows it.
