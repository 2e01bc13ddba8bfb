# H49: Read-ahead beyond the read timeout livelocked an owner's loads

State: fixed

**Found by** an independent tester (a model). Twenty nodes scanned a region of one node with a slow link. Seventeen had not
finished after four times the link's time.

**Cause.** Each scan read 8 MiB ahead, with no total bound. Reads timed out in the queue, and their retries lengthened it.

**Fix.** A node reads ahead only while its open reads have under 128 stripes of pages. A stripe's size follows the measured rates.

**Cost.** None measured.

**Test.** `FlushContentionTest.ManyScansDoNotOverrunTheOwnersReadTimeout`.
