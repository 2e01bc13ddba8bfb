# H55: An idle node's death failed a deletion

State: fixed

- **Found by** an independent tester (a model). `floe_delete_region` returned `FLOE_UNAVAILABLE` after 7 s, and its job failed.
- **Cause.** The timeout of the stop point was passed to the caller, which repeats only refusals.
- **Fix.** A timeout before the commit is a refusal. A deletion waits for silent nodes before it stops the others.
- **Cost.** In a degraded cluster a deletion fails after a minute or two.
- **Tests.** `DeletionOutlastsTheDeathOfAnIdleNode` in `sim/request_test.cc`.
