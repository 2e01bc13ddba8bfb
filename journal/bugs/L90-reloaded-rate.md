# L90: A rate that SIGHUP lowers does not reach the dirty limits

State: open

**Found by** an independent tester (a model). After `disk_rate` fell to a fifteenth, a freeze needed twice its deadline under
`PROTECTED`.

**Cause.** The reload changes only the throttles. The measured rates follow at the next flush.

**Proposed fix.** Limit the measured rates by the configured ones. Not tried yet: many tests use the reload as a device that slows
unnoticed, and need another way to do so.

**Test.** `test_a_reloaded_disk_rate_lowers_the_dirty_limits`, an expected failure.
