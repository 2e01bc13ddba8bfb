/*
 * The quorums of the formations that continue a running generation, with a silent rack and a coordinator whose disk
 * has failed. It follows control/quorum.cc and Formation::has_quorum_without, with the limits scaled down: one silent
 * node, or a rack of two.
 *
 * One event takes effect: a publication, a change of the ensemble, or a formation. Any node may then restart, so only
 * disks remember it. A later formation must hear from one of those disks, and must leave the ensemble that it replaces
 * no majority. A set of nodes is a bit mask. scripts/check-model runs it.
 */
#define NODE_COUNT 6
#define ALL_NODES 63
#define CONTROLLERS 7
#define MAX_SILENT_COUNT 1
#define RACK_SIZE 2

/* With -DREMOVED_RULE=<name> the model lacks that rule, and the check must fail. */
#define RULE_PUBLICATION_OUTNUMBERS_RACK 1
#define RULE_FORMATION_OUTNUMBERS_RACK 2
#define RULE_CONTROLLERS_SEAL_NEW_ENSEMBLE 3
#define RULE_QUORUM_HAS_MOST_CONTROLLERS 4
#define RULE_DISKLESS_COORDINATOR_IS_NOT_COUNTED 5
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define HAS(rule) (REMOVED_RULE != rule)

#define COUNT_THREE(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1))
#define COUNT(nodes) (COUNT_THREE(nodes) + COUNT_THREE((nodes) >> 3))
#define HAS_MOST_CONTROLLERS(nodes) (2 * COUNT((nodes) & CONTROLLERS) > COUNT(CONTROLLERS))

byte sealers, voters, counted_voters;
byte diskless_nodes;  /* The coordinator of the later formation, if its disk has failed. It may have lost any seal. */

#define IS_QUORUM(nodes) \
  (COUNT(ALL_NODES & ~(nodes)) <= RACK_SIZE && (HAS_MOST_CONTROLLERS(nodes) || !HAS(RULE_QUORUM_HAS_MOST_CONTROLLERS)))

init {
  select(sealers : 1 .. ALL_NODES);
  if
  :: COUNT(sealers) > (HAS(RULE_PUBLICATION_OUTNUMBERS_RACK) -> RACK_SIZE : MAX_SILENT_COUNT)
  :: COUNT(sealers) > (HAS(RULE_FORMATION_OUTNUMBERS_RACK) -> RACK_SIZE + 1 : MAX_SILENT_COUNT)
  :: HAS_MOST_CONTROLLERS(sealers) || (!HAS(RULE_CONTROLLERS_SEAL_NEW_ENSEMBLE) && (sealers & CONTROLLERS) != 0)
  :: else -> goto finished
  fi;

  select(voters : 1 .. ALL_NODES);
  if :: diskless_nodes = 0 :: diskless_nodes = 1 :: diskless_nodes = 1 << (NODE_COUNT - 1) fi;
  counted_voters = (HAS(RULE_DISKLESS_COORDINATOR_IS_NOT_COUNTED) -> voters & ~diskless_nodes : voters);
  if
  :: voters == ALL_NODES || IS_QUORUM(counted_voters) ->
     assert((voters & ~diskless_nodes & sealers) != 0);  /* No missed record. */
     assert(HAS_MOST_CONTROLLERS(voters))                /* No second ensemble. */
  :: else
  fi;
finished:
  skip
}
