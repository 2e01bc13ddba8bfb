# L87: A power-on during an outage replaced a good freeze with one in mid-step

State: partly fixed

**Found by** an independent tester (a model). The machines booted with 15 s of battery. The job began a step of 20 s, and was
saved as `interrupted`.

**Cause.** A restore always released the jobs, and the alarm came afterwards.

**Fix.** A restore that ends during an outage commits with the alarm raised, so no step begins and no write is admitted.

**Cost.** None.

**Test.** `PowerExecution.PowerOnDuringAnOutageBeginsNoStep`.

**Open.** A step still begins if the UPS server answers only after the restore. The expected failure
`test_power_on_before_the_ups_server_answers_interrupts_no_job` in tests/bindings/test_job_moves.py shows it.
