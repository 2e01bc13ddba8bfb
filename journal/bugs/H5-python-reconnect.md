# H5: Python's connect() after a restore returned the ended generation

State: fixed

An independent tester (a model) found it. Indexing an array after the new `connect()` raised SIGBUS.

**Cause.** An array kept the closed client's connection, which was replaced only if a call had reported its end.

**Fix.** `connect()` probes a kept connection with a read of one byte.

**Test.** `test_connect_after_an_unnoticed_restore_gives_the_new_generation` in `tests/bindings/test_client_calls.py`.
