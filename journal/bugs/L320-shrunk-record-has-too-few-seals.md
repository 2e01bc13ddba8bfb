# L320: A formation could lack a completed cut after the cluster had shrunk

State: fixed

- **Found by:** an independent tester (a model), by reading [L258](L258-dead-rack-blocks-formation.md)'s fix. A developer (a model) reproduced it
  in the simulator. It was not seen on real processes.
- **How it showed:** A laptop of 24 nodes was dropped, and a cut was committed just after it. Only the leader's rack of three sealed the two
  records, and the cut was reported `completed`. The other nodes formed a leader without that rack, and without the cut.
- **Cause:** A record's own participants set its number of seals: three for 23. A formation judged by the earlier record of 24, which let it
  do without three nodes. The same gap opened at each multiple of eight, and when most participants came to have a battery.
- **Fix:** A record never loses a member, so an eighth of its members bounds the rack of every earlier record. More nodes than that seal a
  formation's record. A publication needs as many, or else a majority of the controllers, since a formation without a rack hears from one of those.
- **Cost:** In a cluster that has had 24 members, a formation and a publication without most controllers can wait for more seals, at most for all.
- **Test:** `CutThatOnlyTheLeadersRackHasSealedAfterADropIsNotReported` in sim/dead_rack_test.cc, and
  `FormationIsSealedBeyondOneRackOfAnEarlierRecord` in sim/controller_outage_test.cc. `models/formation.pml` lacks the rule: it models the
  power-ons of three nodes, with no controllers and no running generation.
