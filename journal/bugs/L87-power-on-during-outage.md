# L87: A power-on during an outage replaced a good freeze with one in mid-step

State: fixed

**Found by** an independent tester (a model). The machines booted with 15 s of battery. The job began a step of 20 s, and was
saved as `interrupted`.

**Cause.** A restore always released the jobs, and the alarm came afterwards.

**Fix.** A restore that ends during an outage commits with the alarm raised, so no step begins and no write is admitted.

A UPS server that boots with the machines could answer only after the restore. After an outage's freeze, the restore therefore
waits for each server's first answer. The wait ends after 30 s, since a dead server must not keep the jobs from running.

A UPS server that boots with the machines could answer only after the restore. After an outage's freeze, the restore therefore
waits for each server's first answer. The wait ends after 30 s, since a dead server must not keep the jobs from running.

**Cost.** With a dead server, such a power-on takes 30 s longer.

**Test.** `PowerExecution.PowerOnDuringAnOutageBeginsNoStep`, `PowerExecution.PowerOnAfterAnOutageWaitsForTheUpsServer` and
`test_power_on_before_the_ups_server_answers_interrupts_no_job`.
