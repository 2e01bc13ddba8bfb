# W2: Forked workers that read the parent's snapshot got another range's bytes

State: fixed

An independent tester (a model) found it. The workers hung, or received each other's rows.

**Cause.** They shared the snapshot's socket and request ids. Only the client's connection was closed after a fork.

**Fix.** Every connection records its process, and a call in another one returns `FLOE_DISCONNECTED`. Closing a snapshot in the parent
shuts the socket down, so a child's copy does not keep the image.

**Cost.** A `getpid` for each request.

**Test.** `test_forked_child_cannot_use_the_parents_snapshot` in `tests/bindings/test_client_calls.py`.
