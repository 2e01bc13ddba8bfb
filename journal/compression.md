# Compression

## Problem

A freeze already ran at 1.02 times the roofline of its raw bytes, so only fewer bytes could shorten it. The main job's pages are
doubles, on which LZ4 alone gains nothing. A page must stay readable without its whole stripe, and older cuts must still open.

## The codec

The input is one time level of floe-ocean after 1,000 steps. Ratios are raw over stored bytes. The prototypes worked on every
17th block of ETOPO5, and estimated the size of the mask of zero words.

| Prototype, 64 KiB blocks | ETOPO20 | ETOPO5 |
|---|---|---|
| First difference, zigzag, byte planes, LZ4 | 1.78 | 1.78 |
| Second difference instead | 1.79 | 1.82 |
| And zero words removed first | 1.89 | 1.86 |
| And Zstandard level 1 instead of LZ4 | 1.91 | 1.87 |
| And a Huffman table for each plane | 1.97 | 1.93 |
| No library: bit packing in groups of 8 words, each with its own order | 1.93 | 1.92 |
| The same with orders up to 7 | 1.93 | 1.92 |

The guess was that high orders would gain much on a smooth field. They do not: most of the gain is land, and the low five bytes
of an ocean cell are noise. Removing zero words matters because each coast otherwise costs several full-width residuals.
Bit packing was as good on this data, but finds no repetition, so text and records would have needed a second codec.

Blocks of 16 KiB gave 1.94 in place of 1.97, and of 4 KiB 1.87 with one Huffman table. The unit is 32 KiB, which a random read of one page must
fetch and decode. As built, in stripes of 2 MiB with their tables and padding, on one thread of a saturated machine, built with GCC:

| Data | Effort | Ratio | Compression, GB/s | Decompression, GB/s |
|---|---|---|---|---|
| ETOPO5 state | fast | 1.87 | 0.77 | 1.8 |
| | thorough | 1.91 | 0.53 | 1.3 |
| ETOPO20 state | thorough | 1.94 | 0.53 | 1.3 |
| ETOPO5 coefficients, floats | fast | 3.06 | 0.39 | 1.0 |
| | thorough | 3.35 | 0.28 | 0.7 |
| Random bytes | fast | 1 | 22 | |
| | thorough | 1 | 12 | |

In a profile of a freeze of random pages with no limiters, Zstandard had 0.06 of 4.9 CPU seconds a GB. At 3 MB/s the simulated
flushes of random pages took the same time as before, within 0.01 s.

## Bit packing

With NVMe the codec above was the limit, at 0.4 to 0.6 GB/s a core. Bit packing, which the table rejects, is now tried first, and the other two remain for what they compress better.
The input is ETOPO5 after 1,000 steps. The machine's load average was 60 to 110, so rates vary by a third between runs.

| Design | Ratio | Packing, GB/s | Unpacking, GB/s |
|---|---|---|---|
| Bit planes with AVX-512 and GFNI, a prototype for 8-byte words only | 1.94 (a later state) | 4.1 to 6.6 | |
| Highway 1.0.3, with `Compress` for the zero words | 1.90 | 1.1 to 1.3 | 2.4 to 3.9 |
| **Plain loops, which GCC compiles for three instruction sets** | 1.90 | 4.35 | 6.1 |

- GCC copied the 2 KiB table of Highway's `Compress` to the stack at each call. Its shared library also measures the timer when it loads, which added
  about 8 ms to every `floe` command. It has no bit transposition, and once blocks without a coast were copied whole, no loop needed it.
- A group's whole bytes are 8 overlapping stores, and its other bits one integer. So no word waits for the bit position of the previous one.
- Whole stripes, with their checksums, trials and a last copy, reach 2.1 to 3.5 GB/s, against 0.44 in the same conditions. That copy takes a quarter of the time.
  Keeping the first buffer would save it, but a stripe would then hold its raw size, and the write window counts stored bytes.
- At first a unit tried only the last trial's choice. On runs of 1 to 20 pages of different kinds the ratio fell from 3.34 to 2.86, since Zstandard stayed
  chosen for numbers. Every unit now tries packing too, which gives 3.6.

## AVX-512, and the price of the slow encodings

The earlier rates were for one time level of ETOPO5, which only packing compresses. On a model's whole memory a trial often chose Zstandard or the filter, for 3% of the size.
The inputs here are the memory of `floe-ocean --reference` after 25 s on ETOPO20, and after 40 s on ETOPO60 with 30 levels. The machine is the Xeon of [the data path](data-path.md#passes-over-a-byte).

| One encoding alone, three-dimensional ocean | Ratio | Encoding, GB/s | Decoding, GB/s |
|---|---|---|---|
| Packed | 3.26 | 2.5 to 2.9 | 3.7 to 5.0 |
| The same bytes, with AVX-512 VBMI for the groups and the zero words | 3.26 | 3.1 | 8.8 |
| And the format's samples transposed, so that the estimate is vectorized | 3.26 | 4.0 | 8.0 |
| Filtered, fast; thorough | 3.45; 3.57 | 0.84; 0.53 | 1.7; 1.4 |

No compiler derives the byte permutations, so those four loops exist twice, and a test compares their bytes. The fast effort now takes a slow encoding only for a sixth of the size.
Units are written at their final offsets, in a buffer of 1.4 times the size of recent stripes, and are copied only if that is too small or over twice too large. By itself that gained
0 to 20%, and not the expected third: the copy's stores now miss the cache in the packer.

| `codec_benchmark`, fast effort, three alternated runs | Ratio before; after | Compression, GB/s | Decompression, GB/s |
|---|---|---|---|
| Two-dimensional ocean | 2.13; 2.13 | 1.03 to 1.15; 1.74 to 2.24 | 2.2 to 2.6; 3.5 to 4.3 |
| Three-dimensional ocean | 3.37; 3.33 | 1.19 to 1.55; 2.33 to 2.44 | 2.9 to 4.2; 5.8 to 6.5 |
| Synthetic floats | 3.23; 3.23 | 1.33 to 1.84; 1.67 to 1.99 | 1.3 to 1.7; 2.0 to 2.4 |

**The target of 4 GB/s is missed on the Xeon**, where a plain copy of cold bytes runs at 4.4. Zstandard still has 19% of the profile, for trials and for the units that it wins, and the search for zero
pages 8%. A group of floats fills only half a vector.

The thorough effort runs at 0.3 to 0.8 GB/s for 2 to 5% of the size. That pays in a freeze that waits for disks, but a checkpoint took those cores from the model. So while writes are allowed, it needs 20 times
the processor time to spare, and not twice.

## The format

| Option | Verdict |
|---|---|
| Holders compress their fragments | Saves no link time, and parity is incompressible. Not built. |
| A wider `Location`, with a byte offset | Changes every manifest, page entry and segment record, and runs would no longer be arithmetic. Not built. |
| The stored size in 4 spare bits of the page count | Rounding to sixteenths wastes about 6% of a compressed stripe. Not built. |
| Count stored blocks, and mark compression in 5 spare bits of the page offset | Built. Coding, repair, migration and the sweep are unchanged. |

Compaction needs to know how much of a stripe is live, and no longer knows its page count. So the 5 bits hold the stored size of a
page, rounded up. A wholly live stripe therefore never looks sparse, and is not copied again and again.

The cost is a second round trip for the first partial read of a stripe. And beyond the two disks that may be lost, a stripe without its first
block is unreadable as a whole, where a raw one keeps the pages of its other fragments.

## Reading back

Compression first made a restore slower. floe-ocean on 8 nodes with 3 MB/s disks, two of them lost, needed 41 s for its first step, against 32 s
without compression. A trace showed that nearly every read was of 1 to 4 pages: a stencil interleaves nine short scans, which the loader had never
recognized, and each such read now fetched a whole unit. The loader now counts the nearby misses among the last 128, and keeps the other pages of a unit.
The step then took 8 s, and 11 s without compression, which is the gain of the first change by itself. Each figure is one run, polled every 3 s.

## Rates

The write window counts stored bytes, so that no measured rate depends on the data. It could have bounded the raw bytes too, but then
a well-compressing flush never fills its path, and its samples read as a slow link. Instead the writer frees the raw pages once they are compressed.

Simulated clients write a word or two in each page, which compresses over 100 times. With compression on, the scripted tests of full disks and
of the dirty bound would exercise nothing, so they run with it off, as does half of the seeds.
