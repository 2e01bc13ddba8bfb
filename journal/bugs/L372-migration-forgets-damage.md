# L372: A migration forgot known damage, so a freeze overstated its redundancy

State: fixed

- **Found by** an independent tester (a model). One of six nodes had an old disk. After a detach began, a freeze reported redundancy 2,
  and the loss of two other disks lost every cut.
- **Cause.** A holder kept a damaged fragment in its list only while every layout had it there. A re-coding therefore emptied the list.
- **Twins.** Damage that was found during a migration was not recorded. A scrub after a restart cleared the mark without looking for missing
  fragments. A restarted node of a frozen cluster recorded nothing. Damage beyond 65,536 fragments was dropped. A cut's `redundancy` ignored a failed disk.
- **Fix.** [One disk state](../disk-state.md) in the record.
- **Tests.** sim/known_damage_test.cc, and `test_detach_does_not_hide_an_old_disk`.
