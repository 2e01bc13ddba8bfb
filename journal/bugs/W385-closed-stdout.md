# W385: Commands with a closed stdout exited with 0

State: fixed

**Found by** an independent tester (a model).

**Cause.** `floe` put a writable /dev/null in the place of a closed stream.

**Fix.** The substitute is /dev/full, opened for reading, so that writes fail through the descriptor and through /dev/stdout.

**Test.** `test_command_that_cannot_write_its_stdout_fails`.
