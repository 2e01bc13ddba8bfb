# The package on real systems

## Problem
The .deb had only been extracted. Its unit, udev rule and maintainer scripts had never run, and logind and apcupsd were mocks.

## Where to test it
| Option | Verdict |
|---|---|
| A chroot | Used for `floe demo` and the bindings as an ordinary user. It has no systemd, udev or logind. |
| A container with systemd | Not tried. It has no udev of its own, and cannot suspend or lose its page cache. |
| QEMU with KVM | The development machine's KVM failed in the kernel's decompressor ("emulation failure"). |
| QEMU, emulated | Chosen: `scripts/test-package`. Debian's own kernel boots in about 30 s, and killing QEMU is a power loss. |

Four machines on three busy cores were too slow for a three-member etcd ensemble: its leader changed every 20 s. The test
therefore has two nodes, which need one member, and a laptop. Whole runs took 24 and 28 minutes on a loaded host, too long for CI.

## The guest that hung
With two emulated CPUs a machine, one kernel panicked at an instruction that it patches at run time, and another hung without
a message. Its console was lost, so the script now appends to each console across boots, and ends every run by saving the CPUs'
registers, SysRq's stacks and the journal.

The guess was that QEMU 7.2, with a thread for each CPU, runs a stale translation of code that another CPU has patched. The
test toggles `kernel.sched_schedstats` or some trace events in a loop, which makes Linux 6.12 patch itself, on the same image.

| Guest | Floe | Result |
|---|---|---|
| 2 CPUs, a thread each | Not installed | 10 of 10 boots stopped answering within about 3 minutes of the loop, each after `Oops: int3` |
| 2 CPUs, `-accel tcg,thread=single` | Not installed | No failure in 41 rounds of 40 toggles; with a thread each, the longest lasted 13 rounds |
| 1 CPU | Not installed | No failure in 95 rounds |
| 2 CPUs, a thread each, on two contended cores, no toggling | `up`, a job, `down`, `up`, `down` | No failure in 28 rounds, 933 s |

In nine of the ten dumps the trapping address holds no breakpoint, so the fault is the emulator's. From outside, such a guest is
a hang: it stays powered and `ssh` never returns. A hang with no console message at all was not reproduced, so that the first one
had this cause is an inference. The script uses one CPU.

## What it found
- The inhibitor never worked for the service's account, although the mock always granted it. Without polkit, logind refuses every
  account but root. With polkit, it grants `sleep` and `shutdown` separately but refuses `sleep:shutdown`. The node now takes two.
- etcd crashed at each start on a slow machine; see [etcd.md](etcd.md).
- Debian's installer maps a machine's own name to 127.0.1.1. The node only warned, and listened where no peer could reach it.
- The commands that `floe init` printed copied the unit to `/etc/systemd/system`, where it hid every upgrade of the packaged one.
- The package had no `ldconfig` trigger and no Python binding.
- The unit did not depend on the mount of its data disk, without which a node starts as if that disk were lost.
- The test itself had gone stale, since only its stages were being run: it expected a rollback where the node is now dropped.

`scripts/demo` and `scripts/test` also ran in a minimal Debian root. It lacked `mount`, which four tests need.

## Open
lintian reports `no-copyright-file` and `malformed-contact`: the project has neither a licence nor a maintainer's address.
`floe demo` did not get a result on an emulated machine, so the script does not run it.

## Details moved from docs/installation.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### Installing on real machines

| Every machine needs | Note |
|---|---|
| Linux 6.6 or later, or a backport of its userfaultfd | Debian 12's default kernel is older: install `linux-image-6.12-amd64`. |
| etcd 3.4.16 or later | The package depends on it. |
| TCP ports 7400 to 7404 open to the other machines | A node listens on every address of its name. If its switch port drops packets of the interface's MTU, it counts as unreachable. |
| File descriptors: about 3 for each client, each other node and each [channel](../docs/internals/jobs.md#channels) between tasks | A node raises its limit to `ulimit -Hn`. It keeps a quarter, at most 4,096, for itself, and refuses further clients. |
| A local disk with ext4 or XFS | A disk directory in memory, or on a network or FUSE file system, also below an overlay, a loop device, LVM, Btrfs or ZFS, counts as a lost disk and makes the status `UNPROTECTED`. So does one that is moved, hidden by a mount or emptied while its node runs. |
| `vm.overcommit_memory` set to 0 or 1 | With 2, any process could make the node run out of memory, so it refuses to start. |
| A writable /dev/shm | A node tells its tasks of a shutdown through it, and MPI ranks write their restart files there. |
| The jobs' programs and working directories at the same paths | Usually on a network file system |

### The host file

Nodes are numbered from 0 in this order. Comments, blank lines and any line ending are accepted, as is Open MPI's
`slots=N`, which is ignored. A duplicate, a malformed entry, or a port below 1024 (MPICH's `HOST:SLOTS`) is an error that
names its line. A line that looks like a title or column headings, such as `Workstations`, is refused; if it is a machine,
add its port or write `rack=NAME`. The file may have at most 1 MiB.

Each stripe lies within one set of about 16 nodes, and a set has at most two nodes of a rack if there are enough sets. A cut
therefore survives the loss of a whole rack of up to an eighth of the nodes. After a join or a detach, that holds for older data once
its fragments have been moved. A cluster of up to 23 nodes is one set, where racks change nothing. Nodes with failed or excluded
disks count too, as long as each set keeps ten disks. Otherwise the status is `UNPROTECTED`, and names the rack.

### Adding and removing a machine

The seeds are all founders and invited machines,
except revoked ones and those that a node on this machine reports as detached.

A node that is off gets the list when it returns. An etcd member checks the list at each new connection.

If a second machine starts with the id of a running node, the others log `refusing a second node` until the first stops answering.

## Limits of the metrics port

The port keeps its newest 32 connections, each for at most 30 s and a request of 16 KiB.
