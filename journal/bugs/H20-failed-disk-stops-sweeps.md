# H20: One failed or hung disk stopped all reclamation and every detach

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** Writers stalled for good under `PROTECTED`.
- **Cause:** A sweep failed with the first error of any holder, and waited without limit for a hung one.
- **Fix:** A holder logs such an error, and stops waiting once its disk counts as hung. The disk leaves the placement map.
- **Cost:** A hang delays one sweep by 8 to 9 s.
- **Test:** `OtherDisksKeepReclaimingSpace` in `sim/failed_disk_test.cc`.

**The disks of most controllers.** A node's first write after a cut, a detach and a change of controllers need the seals of most
controllers, and stalled without them. A formation relies on those seals, so they are not waived. The leader gives the ensemble up
instead, and the formation of [L66](L66-failed-disk-of-three.md) moves it to working disks. It does so only while every member answers, and
not during a freeze. The tests are `ControllerDiskFault.FirstWritesContinue` in `sim/controller_disk_test.cc`, and
`test_write_continues_without_the_disk_of_the_only_controller` in `tests/test_failed_disks.py`.
