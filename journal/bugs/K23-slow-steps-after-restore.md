# K23: A restored job seemed to hang

State: not seen

Three runs of `bench/rewriting_job.py --loss kill` reached their timeout of 52 s before the job had made four steps after the restore.

**Cause.** The timeout was for the whole run, which needs about a minute. Two of three new runs, at load averages of 50 to 90, finished
with 0.23 and 0.34 of the undisturbed speed. In the logged one, the restore took 10 s and the four steps 17 s, while the reads of the
pages and the rebuild halved the measured disk rate, and with it the credit.

In the third run the credit fell from 2,309 to 38 MB during the first checkpoint, before any loss, and stayed there for at least 13 s.
Other programs were syncing the same disk, which is the likely cause; its logs were not kept. That job too made its four steps after
the restore.

**Test.** None. The speed is a [missed target](../../docs/performance.md).
