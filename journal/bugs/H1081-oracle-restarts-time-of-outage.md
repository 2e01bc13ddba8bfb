# H1081: The boundary oracle counted an outage's time from the capture

State: fixed

**Found by** seed 11005290 of the simulator at 3ba315a6: "freeze 7 saved a job inside a step, 0.024 s before half of its time had passed".

**Cause.** The product was right. One node had restarted and took the battery for full, so the alarm began with 4.8 s. Another knew of an earlier outage, and shortened it to 1.67 s
after 50 ms. The freeze waited 1.15 s. The oracle learns that estimate at the capture, where 0.52 s was left, and demanded half of that remainder too.

**Fix.** The oracle counts such a request from the alarm, as it does all others.

**Test.** The seed passes on 3ba315a6 with only this change. It has no scripted test.
