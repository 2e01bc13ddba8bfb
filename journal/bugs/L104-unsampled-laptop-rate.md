# L104: A laptop's first dirty limit is too high

State: open

- **Found by:** `test_a_suspend_waits_for_the_detach_within_the_delay_that_logind_grants`, in 1 of 36 runs on an overloaded machine.
- **How it showed:** The detach missed logind's delay of 5 s.
- **Cause:** Until stripes have sampled the rate, the limit follows the probed link: 1.99 MB/s, where three copies of each page left at 0.66 MB/s.
- **Not tried:** Dividing that first rate by the number of copies.
- **Test:** It has no expected-failure test.
