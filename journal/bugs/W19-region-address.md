# W19: An unprivileged recvfrom with its address in a region lost the datagram

State: fixed

An independent tester (a model) found it. The call failed with EFAULT after the kernel had taken the datagram.

**Cause.** Only a call's data passed through a private buffer.

**Fix.** So do addresses, their sizes, control messages and message headers (`socket_calls.cc`), also for `accept`, which lost the connection.
`creat`, the `at` forms of the path calls and the `stat` functions of programs built with glibc before 2.33 are redirected too.

**Test.** `test_arguments_other_than_data_may_lie_in_a_region` in `tests/bindings/test_system_calls.py`.
