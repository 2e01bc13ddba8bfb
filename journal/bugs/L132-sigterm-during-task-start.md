# L132: A shutdown during the start of a resumed task failed its job

State: partly fixed

Found by an independent tester (a model). SIGTERM to a node's process group, just after a resume or a power-on, left the job
`failed`.

**Cause.** A task ignores its node's SIGTERM only inside `floe_run_task`.

**Fix.** An exiting node starts a resumed task once more if its process ends before that call. The task then reaches a boundary, and
moves or is frozen. A task that has never made the call is started again only with `--restartable`, since its
program may not be repeatable. Its job has done no step.

**Cost.** The node's exit waits for that start and one step.

**Test.** tests/bindings/test_task_startup.py.
