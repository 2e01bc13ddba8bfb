# Hearing the alarm, and a power-on with no operator

Each case has a test in tests/test_ups_signals.py, tests/test_power_on.py or tests/test_battery.py.

## UPS readings

- **`OL DISCHRG`.** Treating the token as an outage is wrong: NUT's issues 1970 and 2212 show an APC model that reports it
  at 100% for ever, which would keep a cluster frozen. A drop from the highest charge is wrong too, since a resting battery
  loses charge over days. The detector therefore sums decreases that are at most 2 minutes apart. Its thresholds are
  judgement, and were not tried on hardware. A false alarm costs one freeze and about 2 minutes.
- **A latched FSD.** A thaw is unsafe while a real shutdown is in progress, and nothing in the status distinguishes the two.
  Only time does, so the flag expires after 15 minutes on the mains.
- **Late servers.** The source of snmp-ups reads the status only every `pollfreq`. apcupsd does not report `POLLTIME`.

## Shutdown

- **Wrapper scripts.** Starting tasks with SIGTERM ignored would break `kill` and `timeout` in those scripts, and a process
  group for each task would break the meaning of `nodeI/pid`. So the wrapper dies, and an exiting node adopts its children and
  counts the task as running until they end. A program with its own handler that exits on SIGTERM still fails its job.
- **logind.** The package ships no drop-in, because that would override every administrator's `logind.conf`.

## Power-on

- **Renumbering.** etcd checks the host in a certificate, and links between nodes do not. With nodes 1 and 2 of three renumbered
  the power-on succeeded; with node 0 or all three it did not. Excluding such nodes from the ensemble would leave a renumbered
  site with one controller. Each ensemble now has its own authority, and a member issues itself a certificate for its current
  host. The cost: a controller whose memory is stolen can issue such certificates until the ensemble is replaced.
- **A full disk.** The first guess, no free byte on one of five nodes, already worked, in 24 s: the node cannot promise, and
  yields. With 32 KiB or 1 MiB free, it promised and kept coordinating, and nothing served in 90 s. Three nodes failed in all three
  cases; they need every seal. A node whose etcd member fails now yields too, and seals borrow from a 256 KiB reserve.
- **Laptops.** Counting only mains nodes toward the three seals of a publication would stop a freeze on three mains nodes when one
  dies. A publication needs min(3, mains nodes - 2) mains seals as well, and a power-on ignores laptops if fewer mains nodes than that are missing.
- **etcd versions.** `etcd FLAGS --version` tests the flags themselves, so no table of versions is needed. 3.4.9 lacks
  `--unsafe-no-fsync`, and 3.4.16 has it. Go's `x509.ParseRevocationList` refuses Floe's list in PEM and accepts it in DER.
  No etcd 3.5 or 3.6 was run.

## Details moved from docs/configuration.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### Keys

- `address`: required: `HOST:PORT`. The node listens on ports `PORT` to `PORT+4` of `HOST`, and connects from `HOST`. If `HOST` is a name that resolves to a loopback address, as Debian's `127.0.1.1` does, it listens on all addresses. Its etcd member connects from the address that the kernel picks.

### The seeds file

Each node also keeps the present members in `members.json`, beside its configuration file and so outside its data disk, and
contacts them too. It therefore finds the cluster with an empty disk, even after all its configured seeds have left. A configured
address takes precedence. The file also names the last record that the data disk stored, by which a power-on recognizes an old or
unmounted disk. It contains its own inode number and birth time, and the machine id, by which the node recognizes
[a copy](../docs/guarantees.md#power-on). The node's account must be able to write that directory.

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### Messages about copied, reinstalled or old disks

| Message | Cause | Fix |
|---|---|---|
| `were copied or reinstalled` | Those nodes' `members.json` is a copy or is lost, and too few other nodes answer. | Start the silent nodes. Name them in `--without` only if they have no newer cut, and no original of the copies runs. |
| `which the seeds name but these disks do not` | At most two disks answer, and may be from before the named nodes joined. | Start those nodes, remove them from the seeds file, or name them in `--without`. |
| `the cluster has run in two parts` | Two sets of nodes each went on without the other. | Name one set in `--without`, or empty its disks. |
| `the cluster was created twice` | Reinstalled founders created a second cluster, and stored data in it. | Move this disk's files away to join the first. To read the second, stop the first's nodes and remove `disk/superseded-by-*`. |
| `leads from an older cluster record` | The leader started from old copies of disks, and this node has later cuts. | Stop all nodes, put the right disks back or empty the old ones, and start the nodes. To keep the old state, empty this disk. |

### What a power-on waits for

| At a power-on | Floe | You |
|---|---|---|
| Half of the disks, or three, are read-only. | Waits, and names the error in the status. | Make them writable, or use `--without LIST`. |
| Every node that answers has an empty or unmounted disk. | Waits. | Mount the disks, or start the other nodes. |
| The disks are older than a cut or another change that a node remembers. | Waits for every member and its disk. If all answer with old copies, it restores their last cut. | Start them and mount the disks, or use `--without LIST`. |
| At most two members have their disks, and the seeds name other nodes. | Waits for those too, since they may have joined after these disks were copied. It waits only `node_timeout` for former members, and for the nodes that were invited before an invited one. | Start them, remove them from the seeds, or use `--without LIST`. |

A node whose `members.json` was copied or lost, as after a restore from a backup or a move to another machine, counts as silent until
it has been admitted again. So a copied cluster starts once every member answers, or the others are named in `--without`.
It also waits for an empty disk whose node remembers a later record.
