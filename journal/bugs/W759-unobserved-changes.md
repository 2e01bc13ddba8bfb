# W759: The observer missed reflinks, two kinds of child and two kinds of mapping

State: fixed

**Found by** an independent tester (a model). After a restore, records repeated or a file kept its later state.

**Cause.** The filter lacked `FICLONE`, let all 32-bit calls pass, and saw only mappings that were writable from the start. EPERM from an undumpable child read as "no file". A mapping was found by its first path.

**Fix.** A clone is logged as a copy, once a clone of no bytes has shown that the file system supports it. Refusing it would break `cp --reflink=always`. A change by an undumpable process, or by a 32-bit one that [is not decoded](H1061-program-of-32-bits-pauses-job.md), marks the file version as not exact. Every shared mapping of a writable descriptor is logged, and is followed by its inode.

**Tests.** tests/bindings/test_observed_calls.py.
