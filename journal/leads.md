# Leads

Testers and developers (all models) saw each of these, but none is diagnosed or has a test. Most were seen once.

| Area | What was seen |
|---|---|
| Leader | If the only node with memory has a full or hung disk, a restarted leader still advises `floe restore` after 45 s, which would discard that node's writes. |
| Laptops | With two mains nodes, a laptop's detach took twice a freeze's time, and did not complete with 12 s of runtime. A laptop with no readable charge stays active. |
| Placement | By a search over plans, a join from 39 to 40 or from 55 to 56 nodes without rack names moves about two thirds of the fragments. On 24 overloaded nodes with slow disks, the redundancy stayed 1 for over 75 s after two restarts. |
| Commands | `floe verify` failed under frequent checkpoints, because its cut expired. `floe run >&-` exits 0. `floe doctor` accepts a read-only /dev/shm. While a thaw reads its cut, its progress line says that a node is unreachable. A node once got SIGKILL during `floe up` under a Btrfs quota. |
| Task files | Diskless persistent NetCDF files and `_pyio` files can miss a cut. Mixed non-advancing writes and reads of a Fortran stream gave different files with step boundaries. After an upgrade, a paused job's intact append-only file got the warning that records may repeat. |
| Clients | By reading: `snapshot.read((3, 10))` of a (3, 100) region returns elements of the first row. The children of a paused task survive `floe cancel`. |
| Model | `models/formation.pml` has three nodes and no controllers, so it lacks the rules for racks ([L258 and L320](bugs/README.md)). |
| View change | A node that reaches the leader but no other node for good stalls a view change, and with it an alarm's freeze. The simulator drew this by accident when two partitions overlapped. |
