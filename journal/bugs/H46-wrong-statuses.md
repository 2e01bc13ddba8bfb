# H46: Concurrent floe_connect calls gave a wrong status, and a Fortran extent of 0 ignored status

State: fixed

An independent tester (a model) found it. The second call returned `FLOE_UNAVAILABLE` and blamed `ulimit -v`. Its cleanup also
disabled the first client's task suspension. `floe_open_array` stopped the program.

**Cause.** Nothing serialized the calls. The Fortran binding had no way to set the last error.

**Fix.** A mutex covers `floe_connect` and `floe_disconnect`, so the second call creates nothing. The binding reports its own checks through
`floe_report_invalid_argument`.

**Tests.** `SecondOfTwoConcurrentConnectsIsAnInvalidArgument` in `tests/client/client_test.cc`, and
`test_fortran_reports_bad_extents_in_status` in `tests/bindings/test_client_calls.py`.
