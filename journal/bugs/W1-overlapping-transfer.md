# W1: An overlapping floe_write of over 8 MiB stored wrong bytes

State: fixed

An independent tester (a model) found it. Shifting an array by one row left a wrong row at 8 MiB. `floe_read` did the same.

**Cause.** The pieces were always copied in ascending order, so one overwrote the source of the next.

**Fix.** They are copied in descending order if the destination starts inside the source.

**Test.** `test_overlapping_copy_of_several_requests` in `tests/bindings/test_client_calls.py`.
