# W722: An export that overlapped a group's restore wrote zeros

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** An export waited behind a checkpoint, and `floe restore --group` brought back an earlier region of the same name. The export
  exited with 0.
- **Cause.** The addresses were resolved before the wait for the stop point, and the regions of the root after it. A deletion and a new creation
  during that wait have the same effect, with no rollback.
- **Fix.** The export starts again unless the region still has those addresses when the image is saved. The image holds its turn from the stop point
  until then, so no rollback or deletion lies between.
- **Rejected.** Comparing only `rollback_version`, which misses the deletion.
- **Cost.** One more image in that case.
- **Tests.** `GroupCutTest.ExportOfARegionThatIsReplacedBeforeItsStopPointStartsAgain`.
