# H36: An upgraded `floe` could not freeze running nodes

State: fixed

- **Found by** an independent tester (a model). It said `malformed floe.wire.Failure` to nodes of f58a96d.
- **Cause.** The envelope of the client socket had grown.
- **Fix.** The envelope is unchanged since 66acf68, and fields are only appended, so `floe` freezes those nodes. If it cannot read
  the reply to its ping, it sends no request, and names the program that can.
- **Cost.** None.
- **Tests.** `src/wire/client_compatibility_test.cc` fails if the encoding changes, and `test_node_of_another_release_is_named` in
  `tests/test_request_outcomes.py` checks the message.
