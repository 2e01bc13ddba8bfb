# K53: A silent laptop with one written page blocked every export

State: fixed

- **Found by** an independent tester (a model). The export of a region that the laptop had never touched failed.
- **Cause.** An export's stop point waited for every transfer, and checked the ownership of the whole space.
- **Fix.** It leaves out the silent nodes that are no homes, and waits for and checks only the exported region. The directory shows
  whether an omitted node owns one of its pages. If so, the export waits for that node with the cluster running, and fails once it is lost.
- **No fix is possible** for cuts, or for the laptop's own region: they need the only copy of a write (K7).
- **Tests.** `LaptopBlocksNoExportOfAnotherRegionWhileAWriterAwaitsItsPage` and `ExportOfTheLaptopsRegionFailsInBoundedTime` in
  `sim/silent_node_test.cc`; `test_a_silent_laptop_blocks_no_export_of_another_region`.
- **The refusal** first took 61 s, also for a lost mains node: the node repeats a request after `kUnavailable`, and the command after
  `kTimeout`. The leader now answers `kConflict`, with the reason of the status, if the cluster is still `degraded` 2 s after the lost
  nodes' leases have ended. Tests: `LostWriterTest`, and `test_an_export_fails_soon_after_the_loss_of_a_laptop_with_its_page`.
