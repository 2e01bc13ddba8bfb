# L542: A new process erased earlier records, and nothing kept or named them

State: partly fixed

**Found by** reading, and then reproduced with seven programs. Their start preallocated or mapped a file, deleted it if it existed, renamed another over it,
rotated it, or emptied the output directory. One created its log in the first step of each process.

**Cause.** Floe noted a file only if a process had truncated it and then appended to it, or had it open at a cut.

**Fix.** [It notes more](../closing-and-undoing-files.md#recreated-files), and copies such a file before a new process erases it. A deletion by a start is named.

**Test.** `tests/bindings/test_recreated_files.py`.

**What remains.** A file that a step creates, closes and reopens at most once before a move, with no cut between, is still erased silently.
So is one that follows the first 64 of its process. The observer would need the step index, which only the task's shared segment has.
