# L733: `floe restore --group` rolled everything back on nodes of an earlier release

State: fixed

**Found by** an independent tester (a model), with a new `floe` and running nodes of 36616be.

**Cause.** The socket had no version, and the earlier node ignored the request's `groups`.

**Fix.** Both sides check the [client protocol's version](../versions.md). Only what `freeze`, `wait-safe` and `down` send passes across versions.

**Cost.** `floe status` no longer reads a node of another release.

**Test.** `test_only_the_commands_of_an_outage_work_across_versions`.
