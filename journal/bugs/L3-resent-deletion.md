# L3: One deletion also deleted a later region of that name

State: fixed

- **Found by** an independent tester (a model). The sender was cut off during the commit, and another client created the region
  again.
- **Cause.** The resent request named the region only by its name. A resent creation could likewise undo a deletion.
- **Fix.** A deletion records its own id and that of the region's creation, so both repetitions are recognized. It deletes only
  the region that its node knew, and only while its caller waits.
- **Cost.** A round trip within the stop point of a deletion. A request that is resent after more than 128 later ids, or a
  creation whose region is gone, reports an unknown outcome.
- **Tests.** `ResentDeletionSparesALaterRegion`, `ResentCreationDoesNotUndoADeletion` and
  `RegionChangesThatWaitForAThawEndWithTheirCallers` in `sim/request_test.cc`; `src/leader/request_gate_test.cc`.
