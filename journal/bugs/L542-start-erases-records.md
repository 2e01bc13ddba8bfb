# L542: A new process erased earlier records, and nothing kept or named them

State: fixed

**Found by** reading, and then reproduced with seven programs. Their start preallocated or mapped a file, deleted it if it existed, renamed another over it,
rotated it, or emptied the output directory. One created its log in the first step of each process.

**Cause.** Floe noted a file only if a process had truncated it and then appended to it, or had it open at a cut.

**Fix.** [It notes more](../closing-and-undoing-files.md#recreated-files), and copies such a file before a new process erases it. A deletion by a start is named.

**Test.** `tests/bindings/test_recreated_files.py`.

**Second fix.** A file that a step created and closed was still erased silently: after 64 others, or with at most one reopen. Now every file that a step
writes counts, unless the job has shown that it is a [snapshot](../task-files.md#recreated-files).

**Later.** Any process with libnetcdf could still read and then replace a file unnamed. Now only a job that has had a diskless dataset can, and the bytes are kept even then
(`test_file_that_a_process_with_libnetcdf_reads_and_replaces_is_named`).
