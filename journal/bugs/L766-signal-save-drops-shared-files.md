# L766: The second signal save omitted floe-shared/

State: fixed

Found by an independent tester (a model). With no fault, the ranks started at steps 0, 108 and 0, and the job exited with 0.

**Cause.** After a restart `floe-shared` is a link to the host's copy. The listing omitted that link, and the agent then deleted its target.

**Fix.** The listing follows that link. Each host has a copy that its ranks may have changed, so the agents compare it with the last save and reduce
one flag for each file (`SaveStore::select_shared_files`). An unchanged file is packed by the rank that saved it before, a changed or new one by one
rank of its host, and a deleted one by none. A rank that removes its link drops the files that it had saved.

**Rejected.** Packing every host's copy multiplies the state by the number of hosts, and lets a stale file of a lower rank win. A copy for each rank
multiplies the memory. Hard links need the same merge, and a second phase of unpacking.

**Cost.** Three more reductions in a signal save with shared files, and one in any other save with them. A change is detected by size, mode and time.

**Test.** `test_every_signal_save_holds_the_shared_files`, `test_signal_save_merges_the_shared_files_of_all_machines` and
`RestartFilesTest.TwoRoundsPreserveARandomTree`.
