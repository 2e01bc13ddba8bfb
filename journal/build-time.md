# The time of the plain build

The plain build compiled the tests too, one file at a time. Without them it still took 22.4 minutes of CPU.
All figures are from a machine with 32 hardware threads at a load average of 20 to 90, which inflates CPU time.

| Change | `src/leader/disks/reclaimer.cc` | The product |
|---|---|---|
| None (`-O3`) | 19.6 s, of which 9.8 s is the front end | 22.4 min |
| `-O2` | 19.3 s | |
| `-O1` | 15.7 s | |
| `-O2` and a precompiled header of Abseil, spdlog and the wire headers | 13.6 s | |
| Each library as one file | | 10.2 min |

A precompiled header saves the parsing, but each file still instantiates and optimizes the same futures and codecs.
Merging saves both. Its price is that names in anonymous namespaces collide: six did. Development builds are not merged
and would not notice a new collision, so the configuration compiles a source by itself if it repeats a name, and
`scripts/test-install` builds the merged form in CI.

## Batches for every build

The development build compiled the tests and the product one file at a time, and `.ci/run` took 46 minutes.

| Option | Result |
|---|---|
| Keep the search for repeated names, and apply it to the tests | Rejected. It ran only at configuration time, and read C++ with regular expressions. |
| One translation unit for each target | Rejected. The simulator's tests alone would keep one core busy for longer than the whole build. |
| Consecutive batches, as CMake forms them | Rejected. A new file shifts every later batch, which defeats ccache. |
| A precompiled header | Not tried again: a batch parses each header once already. |
| **Batches of about 12, selected by a hash of the file's name, in every build** | Chosen. 20 names collided, and were renamed. |

`rm -rf build; CCACHE_DISABLE=1 scripts/build` ran three times each, alternately, on an idle machine with 32 cores. 36616be took 228 to 267 s and 110 to 129 minutes of CPU.
86def8f, which has more code, took 109 to 126 s and 39 to 45 minutes. The ratios of the medians are 0.48 and 0.35.

Merging has one hazard. A name in an anonymous namespace can hide one of an enclosing namespace from the later sources of its batch. Both such
cases here were compile errors, and every build has the same batches, so the tests run what is shipped.

clang-tidy reads the batches too. Two of its checks read only a translation unit's main file, so they run on the single files that have a
using-declaration or a namespace alias.
