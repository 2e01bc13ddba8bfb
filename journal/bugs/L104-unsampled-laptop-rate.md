# L104: A laptop's first dirty limit was too high

State: fixed

- **Found by:** `test_a_suspend_waits_for_the_detach_within_the_delay_that_logind_grants`, in 1 of 36 runs on an overloaded machine.
- **How it showed:** The detach missed logind's delay of 5 s.
- **Cause:** Until stripes had sampled the rate, the limit followed the probed link: 1.99 MB/s, where three copies of each page left at 0.66 MB/s.
  The count of the copies on a link also assumed that one fragment stays on the writer's disk, which is false for a laptop.
- **Fix:** A node that holds no fragments counts every copy. With stripes narrower than 8+2, its first rate is the probed one divided by that count.
- **Cost:** With three mains nodes, a laptop's dirty limit is a third of what it was, until stripes have measured its link.
- **Test:** `LinkRateTest.FirstLimitOfALaptopCountsEveryCopyOfAPage` in `sim/link_rate_test.cc`.
