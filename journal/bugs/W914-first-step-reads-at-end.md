# W914: A resumed step read its continued file at the end

State: fixed

**Found by** an independent tester (a model), in the fix of [W913](W913-continued-stream-misbehaves.md). The first step of a new process read the earlier records through an `O_RDWR` descriptor and got none. The job ended with a wrong sum. 3ba315a6 was right.

**Cause.** The node moved every continued descriptor to the end before the first step. It observes neither reads nor seeks. A first fix moved it at its first write instead, but only if two steps of one process
had appended to the file, since a single step may also have rewound. That left `--replace-processes`, descriptors with `O_CLOEXEC` and all Fortran units.

**Fix.** A readable descriptor whose start truncates nothing moves at its first write, unless the step has sought to an absolute offset. libfloe intercepts `lseek`, and reports the first such seek. If several steps had
appended, that write also gets the file copied and named. libgfortran counts its own offsets, so a unit still moves early, and returns to its position if the next statement on it is a READ without `POS=`.

| Option | Why not |
|---|---|
| Observe `lseek` in the node | Every seek of every child would cost a round trip, and could fail with EINTR. |
| Move early, and back at the first `read` | NumPy's `fromfile` asks for the position, and reads there through a second descriptor. |

**Limits.** Until that first write, `tell` gives the start's offset and not the end. It cannot give both, since a reader needs the first. A unit of a static libgfortran is not moved back.

**Cost.** One more redirected function, and one observed call for each such descriptor.

**Tests.** `test_first_step_reads_the_only_earlier_record`, `test_each_step_in_its_own_process_reads_the_earlier_records` (C, C++ and Fortran) and their neighbors in tests/bindings/test_continued_files.py.
`test_first_step_sees_the_end_of_a_file_that_it_could_read` is an expected failure for the first limit.
