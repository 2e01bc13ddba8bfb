# Baseline

Commit 0249f93, tagged `baseline`, is the first that does the whole main job: `floe demo` runs floe-ocean on 16 nodes,
freezes, kills every process, wipes two disks, powers on, and ends with the digest of `--reference`.

It has no barrier prediction, no polling and no leases. In the demo (ETOPO60, 16 tasks, a loaded 32-core machine) it made
about 100 steps a second. Later versions are measured against it.
