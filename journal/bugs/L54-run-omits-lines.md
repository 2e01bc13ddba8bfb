# L54: `floe run` omitted lines and exited with 0

State: fixed

Found by an independent tester (a model). The job's idle home died, or the reader was stopped during two restores.

**Cause.** The home served output that its backup lacked, and the next home appended it in another order. A reader was
rewound only to the offset of the last restore.

**Fix.** Readers of a running job get only replicated output. The job's record lists the restores that its output descends
from, and a reader is rewound to where its list diverges.

**Cost.** Output reaches the reader one round trip later. 16 bytes for each job and restore.

**Test.** `tests/bindings/test_job_output.py`.
