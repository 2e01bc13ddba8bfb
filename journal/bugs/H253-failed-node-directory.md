# H253: A deleted or failed node directory broke the commands of a local cluster

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** `floe up` failed without the directory of one member. With a read-only one, `floe restore --without` discarded
  the writes and exited 1, and `floe down` failed. With an unreadable one, every command failed.
- **Cause:** The launcher needed every log file. An error of the absence marker or the pid file was an error of the command.
- **Fix:** A power-on treats a node that cannot start as silent, or asks for `--without` if it would wait indefinitely. Markers only
  warn. `floe up --node` checks a member's directory before it detaches the node.
- **Cost:** That power-on waits for `node_timeout`. Creating the directory again was rejected, since it may be only unmounted, or
  belong to an invited machine.
- **Regression:** An independent tester (a model) unmounted the directory of the last member. `floe up` then believed the stale seals of the
  absent nodes, and restored their earlier cut. Those seals count only if every other directory is usable or named in `--without`.
- **Test:** The last five tests in tests/test_absent_nodes.py.
