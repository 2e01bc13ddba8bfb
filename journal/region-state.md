# Incomplete imports, and the jobs of a region

**An outage during `floe import`** left a region that was mostly zeros and looked like any other. Clean-up by the command
cannot help once it is killed, and a cut must not wait for an import. A temporary name with a rename would hide the
region while it holds disk space. So the record marks the region incomplete from its creation until the importer, in the
same generation, reports its last write. A cut copies the mark while writes are stopped. The next import replaces the
region unless the importer's connection is still open. The command's clean-up names the creation id: by name alone, it
could delete a later import's region.

**`floe delete` of a job's region.** Asking the nodes what their tasks have open misses a paused job, and one that is
moving or resuming. The record therefore lists the jobs that have opened each region, for one commit per job and
region, and the deletion asks the homes which of them still run.

Both fields change during a region's life. The drop of a node compared whole regions with those of the last cut, and
would have taken a changed one for a new one and adopted none of its pages. It now compares the creation id and address.
