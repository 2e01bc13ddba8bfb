# L87: A power-on during an outage replaced a good freeze with one in mid-step

State: fixed

**Found by** an independent tester (a model). The machines booted with 15 s of battery. The job began a step of 20 s, and was
saved as `interrupted`.

**Cause.** A restore always released the jobs, and the alarm came afterwards.

**Fix.** A restore that ends during an outage commits with the alarm raised, so no step begins and no write is admitted.

A UPS server that boots with the machines could answer only after the restore. After an outage's freeze of a running job, a
power-on therefore waits 5 s for each server, and then assumes that the outage continues. Resuming after a wait of 30 s was tried
first, and only moved the window.

**Cost.** If every server stays dead after an outage, the jobs wait for `floe thaw`.

**Test.** `PowerExecution.PowerOnDuringAnOutageBeginsNoStep`, `PowerExecution.PowerOnAfterAnOutageWaitsForTheUpsServer` and
`test_power_on_before_the_ups_server_answers_interrupts_no_job`.

**Regression.** An independent tester (a model) found that the outage's mark outlasted an operator's thaw while the server stayed dead, so
each automatic rollback froze the cluster. The leader removes the mark once the cluster runs.
