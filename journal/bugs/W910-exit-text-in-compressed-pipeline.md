# W910: Text that the exit prints repeats in `model | gzip > log.gz`

State: open

**Found by** reading. It is what remains of [L400](L400-checkpoint-changes-files.md).

**Cause.** Only the end of its input makes the compressor write its buffer, so a checkpoint ends the process. Nothing shows in advance that the exit will print.

**Fix.** None yet. Keeping the process would lose the compressor's buffer at every crash. A program avoids it by printing its last lines only if `floe_run_task` has not returned `FLOE_STOPPED`.

**Tests.** The `exit` case of `test_checkpoint_repeats_no_line_of_a_compressed_pipeline` is an expected failure.
