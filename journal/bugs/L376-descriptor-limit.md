# L376: A node at its descriptor limit aborted, or counted its disk as failed

State: fixed

- **Found by** an independent tester (a model), with 400 idle clients under `ulimit -n 1024`.
- **Causes.** Clients could take every descriptor. The stream of a UPS query then threw. A failed `open` of a segment counted as an I/O error, and as a corrupt fragment.
- **Fix.** Clients get no descriptor of the top quarter. The UPS query returns an error. A disk operation that fails with EMFILE, ENFILE or ENOMEM is unavailable, and is repeated.
- **Kernel memory.** Asio throws if `epoll_ctl` fails with ENOMEM or ENOSPC. In a node that call now waits, as [an allocation](K36-refused-heap-allocation.md) does, so the node counts as paused.
- **Tests.** tests/test_resource_limits.py, and `test_node_outlasts_a_refusal_of_epoll_memory`.
