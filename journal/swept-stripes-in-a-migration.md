# Stripes that are swept during a migration

## Problem

In a rehearsal on 36 machines, a migration followed a power-on and two joins. A cut expired 35 s into it. For the next 100 s every old holder spent 0.5 core in its
node and about 1 core in its tunnel, while it sent under 15 MB/s and wrote nothing. The job's steps took 4.5 to 6 s in place of 2.5, and the migration 175 s.

A profile showed many small `ReadFragmentRequest`s. A migration lists its stripes once. For each stripe that the sweep had freed since, every node tried all
holders in every layout twice, and then asked each for its index to prove that the stripe was garbage. A job that rewrites its memory frees a whole cut at each
checkpoint, so this is the usual end of a long migration.

That this was the cause on those machines is inferred from the profile and the times. The mechanism is measured in the test below.

## Options

| Option | Result |
|---|---|
| **List again after every 32 omitted stripes, and forget those that are gone** | Chosen. A listing is about one call to each holder, and it is the evidence on which a new migration would start. |
| Hold back sweeps during a migration | Not tried. The migration would copy the garbage, and the disks would fill. |
| Batch the lookups by holder | Not tried. It leaves the failed reads, which are most of the calls. |

`MigrationTest.StripesThatAreSweptDuringAMigrationAreNotReadOneByOne` frees 99% of the stripes under a migration of 10 nodes. With 3,000 stripes, the nodes proved 29,254
to be garbage one at a time before the change. With 1,000, they now prove fewer than 1,000.

Wrong guesses: the reload reading scattered pages (the frames did not grow), and the check of returned disks (no slot was lost).
