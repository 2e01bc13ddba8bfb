# L364: An export replaced the file of a descriptor, or a dangling symbolic link

State: fixed

- **Found by** an independent tester (a model), beside L204. An export to `/proc/PID/fd/N`, `/proc/thread-self/fd/N` or a link to `/dev/fd/N` discarded
  the file's contents. The caller's later writes to `/dev/fd/N` overwrote the export. A link to an absent file was replaced.
- **Causes.** Only a path directly in /proc/self/fd counted as a descriptor, and it was opened again, with an offset of its own. `weakly_canonical`
  does not follow a dangling link.
- **Fix.** The command follows the links itself, and stops at one in procfs. It duplicates its own descriptor, and appends to another process's.
- **Remains.** The offset of another process cannot be advanced, so that process must have opened the file for appending if it writes more.
- **Tests.** `test_export_keeps_the_other_output_of_a_descriptor` and `test_export_creates_the_target_of_a_symbolic_link` in tests/test_command_files.py.
