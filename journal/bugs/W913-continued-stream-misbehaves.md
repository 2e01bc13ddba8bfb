# W913: A continued file ignored a seek, reported position 0, and kept a lock

State: fixed

**Found by** an independent tester (a model), in the fix of [L746](L746-new-process-overwrites-file.md). A restart file that a step rewrote at offset 0 got the new state appended, silently. NumPy's `tofile`
overwrote earlier records. A step hung on the `flock` of a closed descriptor. A log named `run.target.log` counted as an archive, and an unused C stream in a C++ program paused its job.

**Cause.** The node moved the position only at a step's first write, and kept its copy of the descriptor until then.

**Fix.** libfloe has the node move each of its descriptors before the first step. Only a child's file still moves at its first write. Before each open, the node drops its copies of closed descriptors.

**Tests.** tests/bindings/test_continued_files.py.
