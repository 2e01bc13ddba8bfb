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

With two emulated CPUs a machine, one kernel panicked at an instruction that it patches at run time, and another hung without
a message. With one CPU neither recurred. Four machines on three busy cores were too slow for a three-member etcd ensemble:
its leader changed every 20 s. The test therefore has two nodes, which need one member, and a laptop. It takes too long for CI.

## What it found
- The inhibitor never worked for the service's account, although the mock always granted it. Without polkit, logind refuses every
  account but root. With polkit, it grants `sleep` and `shutdown` separately but refuses `sleep:shutdown`. The node now takes two.
- etcd crashed at each start on a slow machine; see [etcd.md](etcd.md).
- Debian's installer maps a machine's own name to 127.0.1.1. The node only warned, and listened where no peer could reach it.
- The commands that `floe init` printed copied the unit to `/etc/systemd/system`, where it hid every upgrade of the packaged one.
- The package had no `ldconfig` trigger and no Python binding.

## Open
lintian reports `no-copyright-file` and `malformed-contact`: the project has neither a licence nor a maintainer's address.
`floe demo` did not get a result on an emulated machine, so the script does not run it.
