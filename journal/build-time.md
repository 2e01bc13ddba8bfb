# The time of the plain build

The plain build compiled the tests too, one file at a time. Without them it still took 22.4 minutes of CPU.
All figures are from a machine with 32 hardware threads at a load average of 20 to 90, which inflates CPU time.

| Change | `src/leader/reclaimer.cc` | The product |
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
