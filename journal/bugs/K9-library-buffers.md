# K9: A cut omits what a library has buffered

State: fixed

**Found by** an independent tester (a model). A NetCDF file had none of the records of the steps before a completed freeze.

**Cause.** libfloe flushed only C, gfortran and Python files.

**Fix.** After each step it also flushes these:

- NetCDF, whose file identifiers it probes. `nc_sync` would end a NetCDF-4 file's define mode, so libfloe enters that mode again.
- HDF5, which lists its files.
- libstdc++'s file streams. In a task, libfloe redirects the constructors and the destructor that each of them calls, and keeps a list.

None of these has a lock, and a flush during another thread's call would corrupt the file. So libfloe first checks in /proc that no
other thread can run the program's code (`client/idle_threads`).

**Rejected.** Stopping the other threads with a signal gives them EINTR at every step. Wrapping each of the libraries' functions misses
calls through `dlsym` and those already under way. Naming each such file in `unsynced_files` would make the status `UNPROTECTED` for
programs that flush by themselves.

**Cost.** A task with one of those libraries lists its descriptors after each step, and its threads too if a file is open for writing.
It waits up to 50 ms for a thread that was idle after the previous step, or 1 s if a cut waits. A compressed chunk that several steps
fill is compressed again in each. An empty Python step took 350 us with an unchanged NetCDF-4 file open, and 160 us without NetCDF (one
run each, at -O1 on a loaded machine).

A tester's compressed variable of 365 records, with the default chunks, took over 25 s instead of 0.3 s. Flushing only while a cut waits
was rejected: a task can end its step before the cut begins, and a cut can fall inside the next step.

With an unflushed stream, 32 idle threads cost 870 us a step, and a thread that works for under 50 ms after each step does not overlap the
next. A program that flushes its streams pays neither.

**Regressions.** The tester also hung a job whose idle thread held HDF5's lock, inside a callback. A helper thread now probes that lock
first (`test_thread_may_wait_in_a_callback_of_hdf5`). A stream that was freed without its destructor crashed the task, so each has a
marker that is checked first. A wide stream with a character that its locale lacks failed the job, and is skipped.

**Final fix.** That flush still missed other libraries, and everything beside a busy thread. It is deleted: a cut ends the processes that have files open
([closing and undoing files](../closing-and-undoing-files.md)).

**Limit.** A cut that cannot end the process lacks its buffers, and [names the file](../../docs/cuts.md#closing).

**Tests.** tests/bindings/test_file_writers.py and `test_netcdf_is_flushed_beside_a_running_thread`.
