# W34: `--json export` to the standard output appended the report to the data

State: fixed

**Found by** an independent tester (a model). The output was neither the region nor one JSON object.

**Cause.** Both went to the same descriptor.

**Fix.** That combination is refused.

**Cost.** None.

**Test.** `test_json_export_refuses_the_standard_output`.
