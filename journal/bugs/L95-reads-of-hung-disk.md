# L95: Every read from a hung disk waited 15 s

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** A job that paged was cut in mid-step, and a freeze with a drop missed a deadline of 20 s.
- **Cause:** The holder answered pings, so it was never suspected, and a timeout was not remembered.
- **Fix:** A reader turns to the parity once a holder has finished none of its reads for 2 s, and avoids that holder until one
  finishes. A holder whose reads hang refuses further ones at once.
- **Cost:** A timer for each read, and extra reads around at most two disks that are only busy.
- **Test:** `ReadsUseTheParityWhileADiskHangs` in `sim/failed_disk_test.cc`.

A migration reads around one slow holder too, so `MigrationThatBeginsDuringTheCommitOfAnEvacuationOutlastsTheEvacuatedHolder` slows three more.
