# The first step after a restore

## Symptom

In the 2 TB run of the three-dimensional floe-ocean (3 tasks and 6.4 GB a machine), the first step after a power-on took 246 s,
against 4.5 s later and 25 s for the job's first step. The preload ended after 45 s. The tasks then spent 200 s in page faults on
machines whose hypervisor stole 45% of the time, with no network traffic.

## Diagnosis

A trace of each fault on one local node showed 188,389 faults after the power-on: 102,383 reads and 84,386 writes of pages that were
clean and resident. Zero pages, such as discarded ones, took 1,570, and 34 faults waited for a load.

A row of one field is about 16 pages, and the model does not visit the rows in address order. Each row is therefore a new stream of the
`RunPredictor`, whose windows are 1, 1, 2, 4 and 8 pages. Its links are in the page table, which a restore starts empty. The paths that
map whole chunks did not apply: `FirstAccessPredictor` and `ChunkFiller` serve zero pages, and `restore_chunk_access` needs a capture.

## Change

The preload records its pages in `LocalPages::preloaded_pages`. A fault on one of them that continues a stream of 4 or more pages maps
the other clean, resident, preloaded pages of its chunk (`FaultHandler::map_preloaded_pages`). A write also needs 64 writable pages in
the chunk, and goes through `WriteExtender::acquire_ready_pages`, which charges the dirty credit. A page leaves the set when a fault maps it
for writing. The cost is that a writer of an eighth of a chunk may make all of it dirty.

## Measurements

One local node on 8 exclusive cores, 3 tasks, `floe-ocean --relief etopo20.cdf --levels 32 --refine 2` (about 4 GB); `floe freeze`, SIGKILL,
`floe up`. Times are between changes of the step index in the status, and the first one starts when `floe up` returns. Switches are the
tasks' voluntary context switches. Two runs of each build, alternating, while other cores ran tests.

| Step | Before: seconds | Before: switches | After: seconds | After: switches |
|---|---|---|---|---|
| The job's first time step | 2.0-2.2 | 1,275-1,445 | 1.9-2.3 | 1,268-1,299 |
| The first during a checkpoint | 3.4-4.0 | 1,916-2,031 | 3.4-3.6 | 1,856-2,075 |
| The first after the restore | 7.6-7.9 | 179,851-180,407 | 3.1-4.2 | 9,952-12,199 |
| The second after the restore | 1.5-2.3 | 10,563-11,324 | 1.2-1.4 | 65-73 |
| The third after the restore | 1.2-1.3 | 2-9 | 1.2-1.3 | 2-16 |

Without the change, the two `WriteAhead.PreloadedPages*` tests count 5,357 write faults and 5,100 read faults for 16,384 pages. Their
bounds are 1,024 and 256.

## What followed

That change held for the 720 columns that it was tested with, and failed from 810 to 1,260: a step begins with the ghost exchange, whose faults
are 2 or 3 pages apart and form no stream. [Chunk mapping](chunk-mapping.md) has replaced it.
