# Leads

Testers and developers (all models) saw each of these, but none is diagnosed or has a test. Most were seen once.

| Area | What was seen |
|---|---|
| Status | With all disks read-only it stayed `PROTECTED` for 30 s. It omitted a job whose home was changing. `floe down` reported a redundancy of 2 seconds after a node was killed and wiped. |
| Commands | `floe down` exits 0 but leaves a node whose directory was deleted while it ran. `floe revoke` exits 1 after its detach if a local node's credentials are read-only. `floe up --node` fails if only an invited machine is active. |
| Formation | By reading: a record of 23 nodes needs three seals, while a formation from the previous record of 24 may miss three nodes ([L258](bugs/README.md)). No lost cut was found. `models/formation.pml` lacks that rule. |
| Disks | After `fsfreeze` of its disk, a node that may halt has not exited 45 s after SIGTERM. |
