/*
 * The published manifests and the view change of docs/internals/control-plane.md, for one page and three nodes.
 *
 * Safety: after a view change the page has one owner, which has its latest value, and no read copy is stale.
 * Progress: the leader never waits for a dead node that the record does not mark as changed, and a view change that has
 * begun ends unless a marked node is dead. The leader sends each step to the nodes one at a time. Between any two, a node
 * may die, write or give the page away, or a new leader may start the view change again. The directory is one variable,
 * since a reset discards it and the page has one home. scripts/check-model runs it.
 */
#define NODE_COUNT 3
#define ALL_NODES 7
#define NO_NODE 3
#define MAX_WRITE_COUNT 2
#define MAX_FAULT_COUNT 2
#define MAX_OPERATION_COUNT 3
/* The value of a manifest that lacks the page, and that of a location whose stripe has been swept. */
#define ABSENT 0
#define SWEPT 7

/* With -DREMOVED_RULE=<name> the model lacks that rule, and the check must fail. */
#define RULE_MARK_PRECEDES_WRITE 1
#define RULE_GATES_CLOSE_BEFORE_LISTING 2
#define RULE_LATER_WRITE_KEEPS_MARK 3
#define RULE_LISTING_AWAITS_GRANTS 4
#define RULE_REPLACEMENT_NEEDS_UNMARKED_NODES 5
#define RULE_MANIFESTS_ARE_ROOTS 6
#define RULE_CUT_ERASES_MANIFESTS 7
#define RULE_DEPARTURE_PUBLISHES_FIRST 8
#define RULE_SUSPENSION_AWAITS_GRANTS 9
#define RULE_RESET_REFUSES_EARLIER_OFFERS 10
#define RULE_RESET_DROPS_COPIES 11
#define RULE_MANIFESTS_PRECEDE_CUT 12
#define RULE_RELEASE_AWAITS_OFFER 13
#define RULE_FAILURE_RESTARTS 14
#define RULE_SHORTCUT_NEEDS_DRAINED_STOP 15
#define RULE_DEPARTURE_DROPS_ITS_COPIES 16
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define HAS(rule) (REMOVED_RULE != rule)

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)
#define FIRST(set) (CONTAINS(set, 0) -> 0 : (CONTAINS(set, 1) -> 1 : 2))
#define WHEN(condition, statements) if :: (condition) -> statements :: else fi

/* The record. A set of nodes is a bit mask. */
byte members = ALL_NODES;
byte marked_nodes;
byte departing_nodes;
byte dropping_nodes;
bit is_view_open;
byte cut_value = 1;
byte published_value;  /* From the newest manifest that has the page. */

/* The nodes. */
byte live_nodes = ALL_NODES;
byte open_gates;
byte owners = BIT(2);
byte value[NODE_COUNT] = {0, 0, 1};
byte directory = 2;
byte copy_value;  /* Of the read copy of node 0, or ABSENT. */
bit is_copy_known;  /* Whether the owner would invalidate it. */
bit is_stopped;

/* The messages in flight. */
byte grant_sender = NO_NODE, grant_receiver = NO_NODE, grant_value;
byte offer_receiver = NO_NODE, offer_value;

/* The leader's memory. */
byte quiet_nodes;

byte latest_value = 1;
byte fault_count;

#define IS_RUNNING(node) (!is_stopped && CONTAINS(members & live_nodes & ~departing_nodes, node))
#define SURVIVORS (members & ~dropping_nodes)
#define HOME FIRST(SURVIVORS & ~departing_nodes)
#define DEAD_MEMBERS (members & ~live_nodes)
#define HAS_FAILED (!IS_SUBSET(SURVIVORS, live_nodes) && HAS(RULE_FAILURE_RESTARTS))

inline record_write(node) {
  WHEN(!CONTAINS(open_gates, node),
       open_gates = open_gates | BIT(node);
       WHEN(HAS(RULE_MARK_PRECEDES_WRITE), marked_nodes = marked_nodes | BIT(node));
       WHEN(HAS(RULE_LATER_WRITE_KEEPS_MARK), quiet_nodes = quiet_nodes & ~BIT(node)))
}

inline invalidate_copy() { WHEN(is_copy_known, copy_value = ABSENT; is_copy_known = 0) }

inline clear_grant() { grant_sender = NO_NODE; grant_receiver = NO_NODE; grant_value = 0 }

inline clear_offer() { offer_receiver = NO_NODE; offer_value = 0 }

inline release_page(node) { owners = owners & ~BIT(node); value[node] = 0 }

inline adopt_page(node, adopted_value) {
  directory = node;
  WHEN(!CONTAINS(owners, node), owners = owners | BIT(node); value[node] = adopted_value)
}

inline adopt_if_unowned(node, adopted_value) { WHEN(directory == NO_NODE, adopt_page(node, adopted_value)) }

active [NODE_COUNT] proctype Node() {
end:
  do
  :: d_step {
       IS_RUNNING(_pid) && CONTAINS(owners, _pid) && latest_value <= MAX_WRITE_COUNT;
       record_write(_pid);
       invalidate_copy();
       latest_value++;
       value[_pid] = latest_value
     }
  :: d_step {
       IS_RUNNING(_pid) && grant_sender == NO_NODE && (owners & live_nodes & members & ~BIT(_pid)) != 0;
       record_write(_pid);
       invalidate_copy();
       grant_sender = FIRST(owners & members);
       grant_receiver = _pid;
       grant_value = value[grant_sender];
       release_page(grant_sender)
     }
  :: d_step {
       grant_receiver == _pid && CONTAINS(live_nodes, _pid);
       owners = owners | BIT(_pid);
       value[_pid] = grant_value;
       directory = _pid;
       clear_grant()
     }
  :: d_step {
       _pid == 0 && IS_RUNNING(0) && (owners & live_nodes & members & ~BIT(0)) != 0;
       WHEN(copy_value == ABSENT, copy_value = value[FIRST(owners & members)]; is_copy_known = 1);
       assert(copy_value == latest_value)
     }
  :: d_step {
       offer_receiver == _pid && CONTAINS(live_nodes, _pid);
       adopt_page(_pid, offer_value);
       clear_offer()
     }
  :: d_step {
       CONTAINS(live_nodes & members, _pid) && fault_count < MAX_FAULT_COUNT &&
           (live_nodes & members & ~departing_nodes) != BIT(_pid);
       fault_count++;
       live_nodes = live_nodes & ~BIT(_pid);
       release_page(_pid);
       WHEN(grant_sender == _pid, clear_grant())
     }
  od
}

/* Closing the gate also waits for the incoming pages, and flushes the dirty ones. */
inline close_gate(node) {
  d_step {
    grant_receiver != node || !CONTAINS(live_nodes, node);
    open_gates = open_gates & ~BIT(node)
  }
}

inline publish_manifests() {
  quiet_nodes = (HAS(RULE_GATES_CLOSE_BEFORE_LISTING) -> nodes : 0);
  for (node : 0 .. NODE_COUNT - 1) {
    WHEN(CONTAINS(nodes, node) && HAS(RULE_GATES_CLOSE_BEFORE_LISTING), close_gate(node))
  }
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: CONTAINS(nodes, node) ->
       WHEN(!HAS(RULE_GATES_CLOSE_BEFORE_LISTING), quiet_nodes = quiet_nodes | BIT(node); close_gate(node));
       listed_value[node] = value[node];
       atomic {
         grant_sender != node || !CONTAINS(live_nodes, grant_receiver) || !HAS(RULE_LISTING_AWAITS_GRANTS);
         WHEN(!CONTAINS(live_nodes, node) || grant_sender == node && HAS(RULE_LISTING_AWAITS_GRANTS),
              nodes = nodes & ~BIT(node))
       }
    :: else
    fi
  }
  /* The commit. The manifests of one publication have no order, so the model takes the oldest value. */
  atomic {
    nodes = nodes & quiet_nodes;
    WHEN(IS_SUBSET(members & ~marked_nodes, nodes) || !HAS(RULE_REPLACEMENT_NEEDS_UNMARKED_NODES),
         published_value = ABSENT);
    oldest_value = SWEPT;
    for (node : 0 .. NODE_COUNT - 1) {
      WHEN(CONTAINS(nodes, node) && listed_value[node] != ABSENT && listed_value[node] < oldest_value,
           oldest_value = listed_value[node]);
      listed_value[node] = 0
    }
    WHEN(oldest_value != SWEPT, published_value = oldest_value);
    marked_nodes = marked_nodes & ~nodes;
    quiet_nodes = 0;
    oldest_value = 0;
    node = 0
  }
}

/* A step completes once `condition` holds. The attempt ends instead if a survivor has died, or the leader changes. */
#define STEP(condition, statements) \
  if \
  :: d_step { (condition); statements } \
  :: HAS_FAILED -> goto restart \
  :: d_step { fault_count < MAX_FAULT_COUNT; fault_count++ }; goto restart \
  fi
#define ANSWERS(node) CONTAINS(live_nodes, node)

active proctype Leader() {
  byte nodes, node, operation_count, oldest_value;
  byte listed_value[NODE_COUNT];

idle:
end:
  if
  :: d_step { operation_count < MAX_OPERATION_COUNT; operation_count++ };
     select (nodes : 1 .. ALL_NODES);
     nodes = nodes & members;
     publish_manifests();
     nodes = 0;
     goto idle
  :: d_step {  /* A cut. */
       operation_count < MAX_OPERATION_COUNT && DEAD_MEMBERS == 0 && grant_sender == NO_NODE;
       operation_count++;
       cut_value = latest_value;
       marked_nodes = 0;
       open_gates = 0;
       WHEN(HAS(RULE_CUT_ERASES_MANIFESTS), published_value = ABSENT)
     };
     goto idle
  :: d_step {  /* A compaction relocates the owner's page, and a sweep follows. */
       !HAS(RULE_MANIFESTS_ARE_ROOTS) && published_value != ABSENT;
       published_value = SWEPT
     };
     goto idle
  :: d_step {  /* The detach of node 2. */
       operation_count < MAX_OPERATION_COUNT && CONTAINS(members, 2) && members != BIT(2) && DEAD_MEMBERS == 0;
       operation_count++;
       departing_nodes = BIT(2);
       nodes = marked_nodes & BIT(2)
     };
     WHEN(nodes != 0 && HAS(RULE_DEPARTURE_PUBLISHES_FIRST), publish_manifests());
     nodes = 0;
     if
     :: CONTAINS(marked_nodes, 2) && HAS(RULE_DEPARTURE_PUBLISHES_FIRST) -> departing_nodes = 0; goto idle
     :: else
     fi;
     d_step { is_view_open = 1; is_stopped = 1 };
     STEP(DEAD_MEMBERS == 0 && (grant_sender == NO_NODE || !HAS(RULE_SHORTCUT_NEEDS_DRAINED_STOP)), skip);
     goto hand_over
  :: DEAD_MEMBERS != 0 && (DEAD_MEMBERS & marked_nodes) == 0
  fi;

restart:
  node = 0;
  if
  :: d_step {
       (DEAD_MEMBERS & marked_nodes) == 0;
       is_view_open = 1;
       is_stopped = 1;
       dropping_nodes = DEAD_MEMBERS;
       departing_nodes = departing_nodes & ~dropping_nodes
     }
  :: (DEAD_MEMBERS & marked_nodes) != 0 -> goto degraded
  fi;
  /* Suspend. */
  STEP(IS_SUBSET(SURVIVORS, live_nodes) && (grant_sender == NO_NODE || !HAS(RULE_SUSPENSION_AWAITS_GRANTS)), skip);
  /* Reset. */
  STEP(IS_SUBSET(SURVIVORS, live_nodes),
       clear_grant();
       directory = NO_NODE;
       is_copy_known = 0;
       WHEN(HAS(RULE_RESET_DROPS_COPIES), copy_value = ABSENT);
       WHEN(HAS(RULE_RESET_REFUSES_EARLIER_OFFERS), clear_offer()));
  /* Register. */
  for (node : 0 .. NODE_COUNT - 1) {
    WHEN(CONTAINS(SURVIVORS & ~departing_nodes, node),
         STEP(ANSWERS(node), WHEN(CONTAINS(owners, node), directory = node)))
  }
  /* Adopt. */
  WHEN(dropping_nodes != 0,
       STEP(ANSWERS(HOME),
            node = HOME;
            WHEN(published_value != ABSENT && HAS(RULE_MANIFESTS_PRECEDE_CUT), adopt_if_unowned(node, published_value));
            adopt_if_unowned(node, cut_value)));

hand_over:
  WHEN(departing_nodes != 0,
       STEP(ANSWERS(2),
            WHEN(CONTAINS(owners, 2),
                 offer_receiver = HOME;
                 offer_value = value[2];
                 is_copy_known = 0;
                 WHEN(HAS(RULE_DEPARTURE_DROPS_ITS_COPIES), copy_value = ABSENT));
            WHEN(!HAS(RULE_RELEASE_AWAITS_OFFER), release_page(2)));
       STEP(ANSWERS(2) && offer_receiver == NO_NODE, release_page(2)));
  /* Check and commit. */
  STEP(IS_SUBSET(SURVIVORS, live_nodes),
       assert(directory != NO_NODE && owners == BIT(directory) && value[directory] == latest_value);
       members = SURVIVORS & ~departing_nodes;
       marked_nodes = marked_nodes & members;
       dropping_nodes = 0;
       departing_nodes = 0;
       is_view_open = 0;
       node = 0;
       is_stopped = 0);
  goto idle;

degraded:
  skip
}
