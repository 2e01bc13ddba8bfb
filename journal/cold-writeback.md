# Writing back cold pages

## Problem

Skewed writers leave many pages dirty that they will not write again before the alarm. The node cannot see stores to a
writable page, and a set that is rewritten all the time must cause no writes and lose at most 1%.

## Options

Only the chosen one was measured.

| Option | Verdict |
|---|---|
| Compare checksums of writable pages | It needs no faults, but a page that is rewritten with equal bytes looks cold. |
| Write-protect every page in each period | A hot set pays a checkpoint's faults every few seconds. |
| One sampled page for each chunk | Thousands of faults a period for 8 GB, and a barrier adds up those of all nodes |
| A sample of 16 pages, and sweeps while a quarter of every recent cohort stays unwritten | Chosen. A hot set takes at most 160 faults in 5 minutes, and no write. |

## Results

`bench/cold_writeback.py --nodes 12`: 3 MB/s disks, 25 MB/s links, four Zipf writers for 300 s. One run each, at a load average over 90.

| `--pages`, `--rate` | Touched | Stored before the alarm | Flushed after it | Freeze | Over the raw roofline |
|---|---|---|---|---|---|
| 100000, 100 | 10%, 167 MB | 213 MB | 23 MB | 0.95 s | 0.16 |
| 60000, 700 | 53%, 525 MB | 846 MB | 115 MB | 4.30 s | 0.24 |
| 30000, 20000 | 100%, 492 MB | 14 MB | 492 MB | 17.43 s | 1.02 |

The disks write 1.4 and 1.8 times as much in the first two rows. A hot set beside as many cold pages is swept twice
before the sweeps stop.
