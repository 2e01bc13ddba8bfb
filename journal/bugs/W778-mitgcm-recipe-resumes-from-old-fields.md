# W778: The MITgcm recipe resumed from old fields

State: fixed

Found by an independent tester (a model). With `pickupSuff` in `data`, the clock continued from the save and the fields from the old pickup. The
recipes also had two known faults: MITgcm's time means were wrong across a restart, and ROMS overwrote a history record.

**Cause.** read_pickup.F prefers `pickupSuff` to the iteration. The diagnostics' running sums are in no pickup. A restarted ROMS rounds its record
index down.

**Fix.** The MITgcm recipe clears `pickupSuff`, restores the model time, and saves the running sums. The ROMS recipe corrects the index, and does not
write the restart's step again.

**Rejected.** MITgcm's own diagnostics pickup is compiled out by default, and omits the statistics.

**Cost.** The sums add to the state.

**Test.** None in the repository, since it needs the models. Each ran through two pauses, a freeze with a power cut and a detach. MITgcm
(checkpoint69t, 180 steps from a pickup with a suffix): 632 of 653 files equal a plain run's, with every `.data` file and every statistics record; the
manual lists the rest. ROMS (45c8a58c, 400 steps on a grid of 12 by 20): every variable of the history file is equal.
