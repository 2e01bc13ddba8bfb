# L430: The ensemble shrank while rebooted controllers waited for their readmission

State: fixed

- **Found by** the simulator. Five nodes rebooted, three of the five controllers among them. Two controllers died 7.5 s later, no leader was
  elected, and the alarm's freeze failed.
- **Cause.** A restarted node was no candidate for the controller role until its readmission, which waits for its lease. So the leader replaced
  five controllers with itself, or after two reboots with three. A formation needs half of the controllers.
- **Fix.** Restarted nodes with their own disks fill the ensemble if it would otherwise be smaller.
- **Test.** `DeathAfterReboots`. Four of its eight cases fail without the fix.
