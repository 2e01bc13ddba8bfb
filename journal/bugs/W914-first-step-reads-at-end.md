# W914: A resumed step read its continued file at the end

State: partly fixed

**Found by** an independent tester (a model), in the fix of [W913](W913-continued-stream-misbehaves.md). The first step of a new process read the earlier records through an `O_RDWR` descriptor and got none. The job ended with a wrong sum. 3ba315a6 was right.

**Cause.** The node moved every continued descriptor to the end before the first step. It observes neither reads nor seeks. A first fix moved it at its first write instead, but only if two steps of one process
had appended to the file, since a single step may also have rewound. That left `--replace-processes`, descriptors with `O_CLOEXEC` and all Fortran units.

**Fix.** After a single step the descriptor still moves early, and libfloe moves it back if the program's next use of it is a read and not a seek. A Fortran unit returns likewise for a READ without `POS=`.

| Option | Why not |
|---|---|
| Observe `lseek` in the node | Every seek of every child would cost a round trip, and could fail with EINTR. |
| Always move at the first write, unless the step has sought | Built, and undone. An independent tester (a model) showed that NumPy's `tofile` and `seek(tell())` then overwrote the first record. |

**What is left.** `tell` cannot serve both a reader and a writer. After a single step, NumPy's `fromfile` seeks to the moved position and reads nothing. After several, `tell` gives the start's offset until the first write.
A unit of a static libgfortran is not moved back.

**Tests.** `test_first_step_reads_the_only_earlier_record`, `test_each_step_in_its_own_process_reads_the_earlier_records` (C, C++ and Fortran) and their neighbors in tests/bindings/test_continued_files.py, where the first two limits are expected failures.
