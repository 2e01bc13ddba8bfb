# L375: A cluster stopped for good after 2^26 epochs

State: fixed

- **Found by** an independent tester (a model). A loop of `floe_checkpoint` reaches that count in a month.
- **Cause.** A stripe id had 26 bits of epoch, and a record with a higher epoch was malformed.
- **Fix.** Later epochs use a second layout of the id, with 32 bits of epoch. Its tag is the top quarter of the sequence, which a writer of an earlier
  release reached only after 2^24 stripes without a cut or a sweep. From 2^31 on, stop points are paced. A writer that runs short of sequence numbers asks for an epoch.
- **Rejected.** Epochs modulo 2^26: a new stripe can get the id of an old live one. Epochs of 64 bits: two stored structs and the generation of coherence messages hold 32.
- **Other counters.** Terms, versions, cuts, jobs, rounds, steps and requests have 64 bits. Segments have 12 digits, and generations 32 bits. Region addresses are reused.
- **Tests.** sim/epoch_limit_test.cc, and `test_cuts_continue_beyond_the_epochs_of_short_stripe_ids`.
