/*
 * The creation and the power-ons of a cluster of up to three nodes, with empty, unmounted, old and late disks, seeds that
 * have left, machines from backups and reinstalled founders.
 * docs/guarantees.md states the three invariants that the assertions name.
 *
 * It follows src/control. The limit of two lost disks is scaled down to one, so two seals complete a cut. A formation is
 * one step, since it is a round of Paxos, and any subset of the nodes answers in each step: the others are late. A
 * commit may reach too few seals, and the power then fails. A set of nodes or of commits is a bit mask. The model checks
 * safety only; the simulator checks progress. Stored members are rewritten only when they change, so the model does not
 * rely on the heartbeat that follows a cut. scripts/check-model runs it.
 */
#define NODE_COUNT 3
#define ALL_NODES 7
#define MAX_SILENT_COUNT 1
#define MIN_SEAL_COUNT (MAX_SILENT_COUNT + 1)
#define MAX_FAULT_COUNT 2
/* Formations, cuts, joins and detaches after the initial state. At most 5. */
#ifndef MAX_COMMIT_COUNT
#define MAX_COMMIT_COUNT 3
#endif

/* With -DREMOVED_RULE=<name> the model lacks that rule, and the check must fail. */
#define RULE_CREATION_DESTROYS_TOKENS 1
#define RULE_CREATION_NEEDS_EVERY_TOKEN 2
#define RULE_CONTACT_DESTROYS_TOKEN 3
#define RULE_OTHER_LINEAGE_IS_REFUSED 4
#define RULE_SUPERSEDED_DISK_KEEPS_CUTS 5
#define RULE_FORK_IS_REFUSED 6
#define RULE_NEWEST_RECORD_IS_ADOPTED 7
#define RULE_CUT_AWAITS_SEALS 8
#define RULE_SILENT_MEMBERS_ARE_AWAITED 9
#define RULE_LATER_SEALS_ARE_AWAITED 10
#define RULE_SEEDS_FOLLOW_MEMBERS 11
#define RULE_LATER_MEMBERS_ARE_AWAITED 12
#define RULE_LATER_MEMBERS_NEED_DISKS 13
#define RULE_COPIES_ARE_NOT_COUNTED 14
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define HAS(rule) (REMOVED_RULE != rule)

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define COUNT(nodes) (CONTAINS(nodes, 0) + CONTAINS(nodes, 1) + CONTAINS(nodes, 2))
#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)
#define FOR_EACH_NODE(index) for (index : 0 .. NODE_COUNT - 1)
#define WHEN(condition, statements) if :: (condition) -> statements :: else fi

/* The lineage of the first creation is 1, and 0 stands for no record. */
#define LINEAGE_COUNT 3

typedef Record {
  byte lineage;
  byte order;     /* 16 * term + version. */
  byte ancestry;  /* The commits that it descends from, with its own. */
  byte members;
  byte disk_ids   /* Two bits for each member. */
}

typedef Disk {
  byte id;
  byte published;  /* The ancestry of the last record that the node knew to be published. */
  Record record
}

Disk disks[NODE_COUNT];
Disk spare_disks[NODE_COUNT];  /* An unmounted disk, or an old copy. */
Record ensembles[LINEAGE_COUNT];

/* Outside the data disks. The configured seeds of every node are the founders. */
byte founders, tokens, stopped_nodes;
byte stored_members[NODE_COUNT], stored_order[NODE_COUNT];
byte sealed_order[NODE_COUNT];  /* Of the first lineage. */
byte unconfirmed_nodes;         /* Their member files are copied or lost, and they have sealed no record since. */

byte commit_count, fault_count, lineage_count, unmounted_nodes, copied_nodes;
byte cuts;  /* The commits that are cuts. */

/* Known only to the assertions. */
byte completed_cuts;     /* Of the first lineage. */
byte present_members;    /* Of the first lineage's last published record. */
byte lost_nodes, reinstalled_nodes;
byte informed_nodes;     /* They have had a record, or contact with a node that had one, since their installation. */
bool has_old_disk, has_old_machine, has_exceeded_limit;

/* The choices of one step, and its temporaries. */
byte answering_nodes, chosen_node;
hidden byte node, peer, voters, asked_nodes, silent_nodes, intact_nodes, cut_holders, sealers, unknown_nodes, copies;
hidden byte own_rank, peer_rank, max_order, lineage_index, is_accepted;
hidden Record no_record;

#define OWN disks[chosen_node].record
#define LIVE ensembles[lineage_index]
#define HAS_CUT(index) ((disks[index].record.ancestry & cuts) != 0)
#define ARE_UNRELATED(left, right) \
  (HAS(RULE_OTHER_LINEAGE_IS_REFUSED) && left.lineage != 0 && right.lineage != 0 && left.lineage != right.lineage)
#define IS_FORK(index, other) \
  (HAS(RULE_FORK_IS_REFUSED) && other.lineage == disks[index].record.lineage && \
   !IS_SUBSET(disks[index].published, other.ancestry))
#define MAY_HOLD_ALL_SEALS(nodes, members) (IS_SUBSET(members, nodes) || COUNT((nodes) & members) >= MIN_SEAL_COUNT)
#define GET_DISK_ID(record, index) ((record.disk_ids >> (2 * index)) & 3)

inline copy_record(destination, source) {
  destination.lineage = source.lineage;
  destination.order = source.order;
  destination.ancestry = source.ancestry;
  destination.members = source.members;
  destination.disk_ids = source.disk_ids
}

inline copy_disk(destination_disk, source_disk) {
  destination_disk.id = source_disk.id;
  destination_disk.published = source_disk.published;
  copy_record(destination_disk.record, source_disk.record)
}

inline clear_disk(cleared_disk, new_id) {
  cleared_disk.id = new_id;
  cleared_disk.published = 0;
  copy_record(cleared_disk.record, no_record)
}

inline restore_spare_disk() {
  copy_disk(disks[chosen_node], spare_disks[chosen_node]);
  clear_disk(spare_disks[chosen_node], 0)
}

/* A sweep deletes the fragments of every cut that the node's record lacks. */
inline adopt_record(adopter, adopted) {
  /* No deletion by another history. */
  assert(IS_SUBSET(cuts & (adopted.lineage == disks[adopter].record.lineage -> disks[adopter].published
                                                                             : disks[adopter].record.ancestry),
                   adopted.ancestry));
  copy_record(disks[adopter].record, adopted)
}

inline stop_superseded_node(superseded) {
  copy_record(ensembles[disks[superseded].record.lineage], no_record);
  if
  :: HAS_CUT(superseded) && HAS(RULE_SUPERSEDED_DISK_KEEPS_CUTS) -> stopped_nodes = stopped_nodes | BIT(superseded)
  :: else -> adopt_record(superseded, no_record); clear_disk(disks[superseded], MAX_FAULT_COUNT + 1)
  fi
}

/* A probe between chosen_node and peer. Sets is_accepted. */
inline check_peer_lineage() {
  is_accepted = !ARE_UNRELATED(OWN, disks[peer].record);
  WHEN(OWN.lineage != 0 || disks[peer].record.lineage != 0,
       informed_nodes = informed_nodes | (founders & (BIT(chosen_node) | BIT(peer)));
       WHEN(HAS(RULE_CONTACT_DESTROYS_TOKEN), tokens = tokens & ~(BIT(chosen_node) | BIT(peer))));
  own_rank = LINEAGE_COUNT * (1 + HAS_CUT(chosen_node)) - OWN.lineage;
  peer_rank = LINEAGE_COUNT * (1 + HAS_CUT(peer)) - disks[peer].record.lineage;
  WHEN(!is_accepted, node = (own_rank < peer_rank -> chosen_node : peer); stop_superseded_node(node))
}

inline record_publication() {
  disks[node].published = LIVE.ancestry;
  WHEN(HAS(RULE_SEEDS_FOLLOW_MEMBERS) && stored_members[node] != LIVE.members,
       stored_members[node] = LIVE.members; stored_order[node] = LIVE.order)
}

/* Commits the next version of LIVE, which those of `recipients` seal that do not refuse it. Sets is_accepted if it is
   published. The next stop point needs every member, so after a missing seal only a formation can follow. */
inline commit_and_publish(recipients) {
  LIVE.order++;
  LIVE.ancestry = LIVE.ancestry | BIT(commit_count);
  commit_count++;
  sealers = 0;
  FOR_EACH_NODE(node) {
    WHEN(CONTAINS(recipients & ~stopped_nodes, node) && !ARE_UNRELATED(disks[node].record, LIVE) &&
             !IS_FORK(node, LIVE) && disks[node].record.order < LIVE.order,
         adopt_record(node, LIVE);
         WHEN(CONTAINS(LIVE.members, node), sealed_order[node] = (lineage_index == 1 -> LIVE.order : 0));
         sealers = sealers | BIT(node))
  }
  informed_nodes = informed_nodes | (sealers & founders);
  unconfirmed_nodes = unconfirmed_nodes & ~(sealers & LIVE.members);
  WHEN(HAS(RULE_CREATION_DESTROYS_TOKENS), tokens = tokens & ~sealers);
  sealers = sealers & LIVE.members;
  is_accepted = sealers == LIVE.members || COUNT(sealers) >= (HAS(RULE_CUT_AWAITS_SEALS) -> MIN_SEAL_COUNT : 1);
  if
  :: is_accepted ->
     FOR_EACH_NODE(node) { WHEN(CONTAINS(sealers, node), record_publication()) }
     WHEN(lineage_index == 1, present_members = LIVE.members)
  :: else
  fi;
  WHEN(sealers != LIVE.members, copy_record(LIVE, no_record))
}

inline set_members(new_members) {
  LIVE.members = new_members;
  LIVE.disk_ids = 0;
  FOR_EACH_NODE(node) { LIVE.disk_ids = LIVE.disk_ids | (CONTAINS(LIVE.members, node) * disks[node].id << (2 * node)) }
}

/* Sets voters to the known nodes that answer, and adopts their newest record. */
inline probe_known_nodes() {
  asked_nodes = founders | stored_members[chosen_node] | OWN.members | BIT(chosen_node);
  voters = 0;
  max_order = 0;
  FOR_EACH_NODE(peer) {
    WHEN(CONTAINS(asked_nodes & answering_nodes & ~stopped_nodes, peer) && !CONTAINS(stopped_nodes, chosen_node),
         check_peer_lineage();
         WHEN(is_accepted,
              voters = voters | BIT(peer);
              WHEN(disks[peer].record.order > max_order, max_order = disks[peer].record.order);
              WHEN(HAS(RULE_NEWEST_RECORD_IS_ADOPTED) && disks[peer].record.order > OWN.order &&
                       !IS_FORK(chosen_node, disks[peer].record),
                   adopt_record(chosen_node, disks[peer].record))))
  }
}

inline create_cluster() {
  assert(informed_nodes == 0);  /* One creation. */
  lineage_count++;
  lineage_index = lineage_count;
  LIVE.lineage = lineage_index;
  set_members(founders);
  commit_and_publish(voters & founders)
}

/* Sets is_accepted. The restore needs at least one intact disk, unless it has no cut to read. */
inline check_quorum() {
  silent_nodes = OWN.members & ~voters;
  intact_nodes = 0;
  FOR_EACH_NODE(node) {
    WHEN(CONTAINS(OWN.members & voters, node) && GET_DISK_ID(OWN, node) == disks[node].id,
         intact_nodes = intact_nodes | BIT(node))
  }
  copies = (HAS(RULE_COPIES_ARE_NOT_COUNTED) -> unconfirmed_nodes & intact_nodes : 0);
  is_accepted =
      CONTAINS(OWN.members & ~stopped_nodes, chosen_node) && IS_SUBSET(OWN.members, asked_nodes) &&
      (!HAS(RULE_SILENT_MEMBERS_ARE_AWAITED) || silent_nodes == 0 ||
       (COUNT(silent_nodes | copies) <= MAX_SILENT_COUNT && 2 * COUNT(intact_nodes & ~copies) > COUNT(OWN.members))) &&
      (!HAS_CUT(chosen_node) || intact_nodes != 0);
  FOR_EACH_NODE(node) {
    WHEN(CONTAINS(voters, node) && stored_order[node] > OWN.order &&
             ((HAS(RULE_LATER_MEMBERS_ARE_AWAITED) && !IS_SUBSET(stored_members[node], voters)) ||
              (HAS(RULE_LATER_MEMBERS_NEED_DISKS) && !IS_SUBSET(stored_members[node] & voters, intact_nodes))),
         is_accepted = false)
  }
  /* The voters whose member files name a later seal, and those that have lost both that file and their disk. */
  sealers = 0;
  unknown_nodes = 0;
  FOR_EACH_NODE(node) {
    WHEN(CONTAINS(OWN.members & voters, node) && OWN.lineage == 1,
         WHEN(sealed_order[node] > OWN.order, sealers = sealers | BIT(node));
         WHEN(sealed_order[node] == 0 && !CONTAINS(intact_nodes, node), unknown_nodes = unknown_nodes | BIT(node)))
  }
  WHEN(HAS(RULE_LATER_SEALS_ARE_AWAITED) &&
           ((sealers != 0 && silent_nodes != 0) ||
            (((sealers | unknown_nodes) & ~intact_nodes) != 0 &&
             MAY_HOLD_ALL_SEALS(sealers | unknown_nodes | silent_nodes, OWN.members))),
       is_accepted = false)
}

inline check_completed_cuts() {
  cut_holders = 0;
  FOR_EACH_NODE(node) {
    WHEN(IS_SUBSET(completed_cuts, (CONTAINS(unmounted_nodes, node) -> spare_disks[node].record.ancestry
                                                                     : disks[node].record.ancestry)),
         cut_holders = cut_holders | BIT(node))
  }
  /* No replaced cut. A machine from a backup cannot know of later members, nor wait for their unmounted disks. */
  WHEN(has_old_machine && (!IS_SUBSET(present_members, OWN.members) || unmounted_nodes != 0), has_exceeded_limit = true);
  if
  :: has_exceeded_limit || COUNT(lost_nodes) > MAX_SILENT_COUNT || (cut_holders & present_members) == 0
  :: else -> assert(IS_SUBSET(completed_cuts, OWN.ancestry))
  fi;
  has_exceeded_limit = has_exceeded_limit || !IS_SUBSET(completed_cuts, OWN.ancestry)
}

/* The restore that follows a formation leaves the silent members out, and accepts the disks of the others. */
inline form_leader() {
  probe_known_nodes();
  lineage_index = OWN.lineage;
  if
  :: lineage_index == 0 ->
     WHEN(lineage_count < LINEAGE_COUNT - 1 && CONTAINS(tokens, chosen_node) &&
              (IS_SUBSET(asked_nodes, voters & tokens) || !HAS(RULE_CREATION_NEEDS_EVERY_TOKEN)),
          create_cluster())
  :: else ->
     check_quorum();
     WHEN(is_accepted && LIVE.lineage == 0,
          WHEN(lineage_index == 1, check_completed_cuts());
          copy_record(LIVE, OWN);
          LIVE.order = (max_order / 16 + 1) * 16 + OWN.order % 16;
          set_members(OWN.members & voters);
          commit_and_publish(LIVE.members))
  fi
}

/* chosen_node leads in the next three. */
inline save_cut() {
  lineage_index = OWN.lineage;
  cuts = cuts | BIT(commit_count);
  commit_and_publish(answering_nodes);
  WHEN(is_accepted && lineage_index == 1,
       completed_cuts = completed_cuts | BIT(commit_count - 1))
}

/* The one node of answering_nodes that is no member joins. */
inline admit_node() {
  lineage_index = OWN.lineage;
  FOR_EACH_NODE(node) { WHEN(CONTAINS(answering_nodes & ~LIVE.members, node), peer = node) }
  check_peer_lineage();
  WHEN(is_accepted && !IS_FORK(peer, LIVE) && disks[peer].record.order <= LIVE.order,
       set_members(LIVE.members | BIT(peer));
       commit_and_publish(answering_nodes))
}

inline detach_node() {
  lineage_index = OWN.lineage;
  set_members(LIVE.members & ~BIT(chosen_node));
  commit_and_publish(answering_nodes)
}

/* A disk changes only while its node is off, and the cluster then needs a formation or a restore, which act alike. */
inline cut_power(affected_nodes) {
  for (lineage_index : 1 .. LINEAGE_COUNT - 1) { WHEN(LIVE.members & (affected_nodes), copy_record(LIVE, no_record)) }
}

inline lose_disk() {
  cut_power(BIT(chosen_node));
  fault_count++;
  lost_nodes = lost_nodes | BIT(chosen_node);
  clear_disk(disks[chosen_node], fault_count)
}

inline lose_member_file() {
  unconfirmed_nodes = unconfirmed_nodes | BIT(chosen_node);
  stored_members[chosen_node] = 0;
  stored_order[chosen_node] = 0;
  sealed_order[chosen_node] = 0
}

inline restore_old_disk() {
  cut_power(BIT(chosen_node));
  lost_nodes = lost_nodes | BIT(chosen_node);
  restore_spare_disk();
  copied_nodes = 0;
  has_old_disk = true
}

inline unmount_disks() {
  cut_power(answering_nodes);
  fault_count++;
  unmounted_nodes = answering_nodes;
  FOR_EACH_NODE(node) {
    WHEN(CONTAINS(unmounted_nodes, node),
         copy_disk(spare_disks[node], disks[node]); clear_disk(disks[node], fault_count))
  }
}

#define INITIAL_COMMIT_COUNT 3
#define CAN_COMMIT (commit_count < INITIAL_COMMIT_COUNT + MAX_COMMIT_COUNT)
#define IS_LEADING (CAN_COMMIT && OWN.lineage != 0 && CONTAINS(ensembles[OWN.lineage].members, chosen_node))
#define JOINING_COUNT COUNT(answering_nodes & ~ensembles[OWN.lineage].members)
#define IS_ALONE (answering_nodes == BIT(chosen_node))
#define CAN_FAIL (CAN_COMMIT && fault_count < MAX_FAULT_COUNT)
#define CAN_LOSE_DISK (CAN_FAIL && IS_ALONE && !CONTAINS(unmounted_nodes, chosen_node))

init {
  atomic {
    /* One or two founders create the cluster, and the next node may join, before a cut. */
    if :: founders = 1 :: founders = 3 fi;
    d_step { tokens = founders; answering_nodes = founders; form_leader(); skip }
    if
    :: d_step { answering_nodes = 2 * founders + 1; admit_node(); skip }
       if :: d_step { save_cut(); skip } :: skip fi
    :: skip
    fi;
    answering_nodes = 0;
    commit_count = INITIAL_COMMIT_COUNT
  }
  do
  :: atomic {
       CAN_COMMIT;
       select(chosen_node : 0 .. 2);
       select(answering_nodes : 1 .. ALL_NODES);
       if
       :: !CONTAINS(answering_nodes, chosen_node) || (answering_nodes & stopped_nodes) != 0
       :: else ->
          if
          :: d_step { form_leader(); skip }
          :: d_step { IS_LEADING && JOINING_COUNT == 0 -> save_cut(); skip }
          :: d_step { IS_LEADING && JOINING_COUNT == 0 && !IS_ALONE -> detach_node(); skip }
          :: d_step { IS_LEADING && JOINING_COUNT == 1 -> admit_node(); skip }
          :: d_step { IS_ALONE -> cut_power(BIT(chosen_node)); skip }
          :: d_step { CAN_LOSE_DISK -> lose_disk() }
          :: d_step {  /* A founder is reinstalled from the output of `floe init`. */
               CAN_LOSE_DISK && CONTAINS(founders, chosen_node) ->
               lose_disk();
               tokens = tokens | BIT(chosen_node);
               reinstalled_nodes = reinstalled_nodes | BIT(chosen_node);
               informed_nodes = informed_nodes & ~BIT(chosen_node);
               lose_member_file()
             }
          :: d_step {
               CAN_LOSE_DISK && OWN.lineage != 0 && copied_nodes == 0 && !has_old_disk ->
               fault_count++;
               copied_nodes = BIT(chosen_node);
               copy_disk(spare_disks[chosen_node], disks[chosen_node])
             }
          :: d_step {  /* An old disk. A node that has also lost its stored members cannot know of later ones. */
               IS_ALONE && CONTAINS(copied_nodes, chosen_node) ->
               has_exceeded_limit = has_exceeded_limit || CONTAINS(reinstalled_nodes, chosen_node);
               restore_old_disk()
             }
          :: d_step {  /* A whole machine from a backup. Its member file says no more than a lost one. */
               IS_ALONE && CONTAINS(copied_nodes, chosen_node) ->
               has_old_machine = true;
               restore_old_disk();
               lose_member_file()
             }
          :: d_step { CAN_FAIL && unmounted_nodes == 0 && (answering_nodes & copied_nodes) == 0 -> unmount_disks(); skip }
          :: d_step {  /* The mount hides what the node has sealed meanwhile. */
               IS_ALONE && CONTAINS(unmounted_nodes, chosen_node) ->
               cut_power(BIT(chosen_node));
               WHEN(GET_DISK_ID(OWN, chosen_node) == disks[chosen_node].id,
                    lost_nodes = lost_nodes | BIT(chosen_node); has_old_disk = true);
               restore_spare_disk();
               unmounted_nodes = unmounted_nodes & ~BIT(chosen_node)
             }
          fi
       fi;
       chosen_node = 0;
       answering_nodes = 0
     }
  :: d_step {  /* Finally the nodes all reach each other. */
       !CAN_COMMIT ->
       answering_nodes = ALL_NODES;
       FOR_EACH_NODE(chosen_node) { probe_known_nodes() }
       chosen_node = 0;
       answering_nodes = 0
     }
  od
}
