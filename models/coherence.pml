/*
 * One page on three nodes: read copies, invalidation, ownership transfer, a cut, and a detach.
 *
 * It follows src/coherence and the stop points of src/leader; each inline is named after its function there. A d_step is
 * one turn of a node's event loop, and each link is FIFO. A request that must wait is retried at any later time, which
 * covers holds, loads and budgets. The leader's requests reach the nodes in any order.
 *
 * The contents of the page are the number of stores before them. scripts/check-model runs the model.
 */
#define NODE_COUNT 3
#define NO_NODE NODE_COUNT
#ifndef MAX_REQUEST_COUNT
#define MAX_REQUEST_COUNT 4
#endif
#define MAX_STORE_COUNT 2

/* With -DREMOVED_RULE=<name> the model lacks that rule, and the check must fail. */
#define RULE_WRITER_AWAITS_INVALIDATIONS 1
#define RULE_READ_GRANT_WRITE_PROTECTS 2
#define RULE_TRANSFER_INVALIDATES_READERS 3
#define RULE_HOME_SERIALIZES_TRANSFERS 4
#define RULE_EVICTED_COPY_GETS_DATA 5
#define RULE_STOP_WRITE_PROTECTS 6
#define RULE_STOP_FORBIDS_TRANSFERS 7
#define RULE_STOP_AWAITS_COMMIT 8
#define RULE_STOPPED_NODE_SERVES_TRANSFERS 9
#define RULE_DETACH_FLUSHES 10
#define RULE_DETACH_AWAITS_READS 11
#define RULE_DETACH_DROPS_ORPHANED_COPIES 12
#define RULE_DETACH_PRUNES_COPY_SETS 13
#define RULE_DETACH_MOVES_DIRECTORY 14
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define HAS(rule) (REMOVED_RULE != rule)

mtype = { ReadRequest, FindOwner, ReadGrant, Invalidate, InvalidateReply,
          OwnershipRequest, TransferRequest, OwnershipGrant, CommitTransfer, CommitReply };

/* Awaiting, and StopLevel. */
#define NOTHING 0
#define READ_GRANT 1
#define OWNERSHIP_GRANT 2
#define INVALIDATION_ACKS 3
#define RUNNING 0
#define WRITES_STOPPED 1
#define ALL_STOPPED 2

/* The flags of a message. */
#define HAS_COPY 1
#define HAS_DATA 2
#define IS_DIRTY 4
#define NEEDS_COMMIT 8

#define MASK(node) (1 << (node))
#define ALL_NODES (MASK(NODE_COUNT) - 1)

typedef Node {
  unsigned is_owner : 1;
  unsigned is_resident : 1;
  unsigned is_writable : 1;
  unsigned is_dirty : 1;
  unsigned awaiting : 2;
  unsigned frame : 2;
  unsigned stored : 2;                    /* The contents at a clean page's location. */
  unsigned peer : 2 = NO_NODE;            /* A reader's owner, or a hint. */
  unsigned readers : 3;
  unsigned unacknowledged : 3;
  unsigned uncommitted_count : 2;
  unsigned level : 2;
  unsigned waiting_reads : 3;             /* By requester. */
  unsigned transfer_requester : 2 = NO_NODE;
  unsigned requester_has_copy : 1;
  unsigned is_granting : 1;               /* The open invalidation belongs to the transfer. */
  unsigned directory_owner : 2 = NO_NODE
};
Node nodes[NODE_COUNT];

/* The home's state besides directory_owner. It is empty whenever the home changes. */
byte home = 0;
bool is_transferring;
byte waiting_finds, waiting_transfers, waiting_copies;  /* By requester. */

#define LINK_CAPACITY 4
/* The fields are the type, a node or the contents, and flags. */
chan links[NODE_COUNT * NODE_COUNT] = [LINK_CAPACITY] of { mtype, byte, byte };
#define LINK(sender, receiver) links[(sender) * NODE_COUNT + (receiver)]

byte request_count;
byte store_count;          /* The contents after the latest store. */
byte departing = NO_NODE;  /* Closed: it admits no write. */
byte detached = NO_NODE;

hidden mtype type;
hidden byte argument, flags, destination, node_index, owner_count;

#define id _pid
#define self nodes[id]

/* Spin's inlines cannot take expressions as arguments, so some functions are macros. */
#define send(receiver, message_type, message_argument, message_flags) \
  destination = receiver; \
  assert(destination != detached && len(LINK(id, destination)) < LINK_CAPACITY); \
  LINK(id, destination) ! message_type, (message_argument), (message_flags)

/* Promise 1: every copy is current, and a writable page has no other copy. There is at most one owner. */
inline check_invariants() {
  owner_count = 0;
  for (node_index : 0 .. NODE_COUNT - 1) {
    assert(!nodes[node_index].is_resident || nodes[node_index].frame == store_count);
    assert(!nodes[node_index].is_owner || nodes[node_index].is_dirty || nodes[node_index].stored == store_count);
    assert(!nodes[node_index].is_dirty || nodes[node_index].is_resident);
    owner_count = owner_count + nodes[node_index].is_owner
  }
  assert(owner_count <= 1)
}

inline drop_frame() { self.is_resident = false; self.frame = 0 }
#define install_frame(contents) assert(!self.is_resident); self.is_resident = true; self.frame = contents
inline load_frame() { if :: !self.is_resident -> install_frame(self.stored) :: else fi }
inline write_back() { self.is_writable = false; self.is_dirty = false; self.stored = self.frame }
inline store() { store_count++; self.frame = store_count }

#define take_ownership(node, contents) \
  assert(!nodes[node].is_owner); \
  nodes[node].is_owner = true; \
  nodes[node].stored = contents; \
  nodes[node].peer = NO_NODE

#define release_ownership(new_owner) \
  self.is_owner = false; self.is_dirty = false; self.stored = 0; self.readers = 0; self.peer = new_owner; \
  drop_frame()

/* Owner */

inline invalidate_readers() {
  for (node_index : 0 .. NODE_COUNT - 1) {
    if :: self.readers & MASK(node_index) -> send(node_index, Invalidate, 0, 0) :: else fi
  }
  self.unacknowledged = self.unacknowledged | self.readers;
  self.readers = 0
}

inline grant_ownership() {
  flags = NEEDS_COMMIT | (self.is_dirty -> IS_DIRTY : 0) | (self.is_resident && !self.requester_has_copy -> HAS_DATA : 0);
  send(self.transfer_requester, OwnershipGrant, (self.is_resident -> (self.frame) : self.stored), flags);
  release_ownership(self.transfer_requester);
  self.transfer_requester = NO_NODE; self.requester_has_copy = false; self.is_granting = false
}

#define CAN_TRANSFER (self.transfer_requester != NO_NODE && self.awaiting == NOTHING && \
                      (HAS(RULE_STOPPED_NODE_SERVES_TRANSFERS) || self.level == RUNNING))
inline serve_transfer() {
  self.is_writable = false;
  self.requester_has_copy = (self.requester_has_copy || !HAS(RULE_EVICTED_COPY_GETS_DATA)) &&
                            (self.readers & MASK(self.transfer_requester)) != 0;
  self.readers = self.readers & ~MASK(self.transfer_requester);
  if
  :: self.readers != 0 && HAS(RULE_TRANSFER_INVALIDATES_READERS) ->
     invalidate_readers(); self.awaiting = INVALIDATION_ACKS; self.is_granting = true
  :: else -> grant_ownership()
  fi
}

#define CAN_SERVE_READ(requester) ((self.waiting_reads & MASK(requester)) && (!self.is_owner || self.awaiting == NOTHING))
inline serve_read(requester) {
  self.waiting_reads = self.waiting_reads & ~MASK(requester);
  if
  :: self.is_owner ->
     load_frame();
     self.is_writable = self.is_writable && !HAS(RULE_READ_GRANT_WRITE_PROTECTS);
     self.readers = self.readers | MASK(requester);
     send(requester, ReadGrant, self.frame, 0)
  :: else -> send(home, FindOwner, requester, 0)
  fi
}

inline make_writable() {
  load_frame();
  if
  :: self.readers != 0 && HAS(RULE_WRITER_AWAITS_INVALIDATIONS) -> invalidate_readers(); self.awaiting = INVALIDATION_ACKS
  :: else -> invalidate_readers(); self.is_writable = true; self.is_dirty = true; self.stored = 0; store()
  fi
}

/* Directory */

#define CAN_CLAIM (id == home && self.directory_owner == NO_NODE && self.awaiting == NOTHING)
inline claim_untouched() { take_ownership(id, 0); self.directory_owner = id }

#define CAN_FIND(requester) (id == home && (waiting_finds & MASK(requester)) && !is_transferring && \
                             (self.directory_owner != NO_NODE || CAN_CLAIM))
inline find_owner(requester) {
  waiting_finds = waiting_finds & ~MASK(requester);
  if :: CAN_CLAIM -> claim_untouched() :: else fi;
  send(self.directory_owner, ReadRequest, requester, 0)
}

#define CAN_START(requester) (id == home && (waiting_transfers & MASK(requester)) && \
                              (!is_transferring || !HAS(RULE_HOME_SERIALIZES_TRANSFERS)))
inline start_transfer(requester) {
  assert(self.directory_owner != requester);
  if
  :: self.directory_owner == NO_NODE -> self.directory_owner = requester; send(requester, OwnershipGrant, 0, 0)
  :: else ->
     is_transferring = true;
     send(self.directory_owner, TransferRequest, requester, (waiting_copies & MASK(requester) -> HAS_COPY : 0))
  fi;
  waiting_transfers = waiting_transfers & ~MASK(requester);
  waiting_copies = waiting_copies & ~MASK(requester)
}

/* Requester */

inline request_copy() {
  request_count++;
  if
  :: CAN_CLAIM -> claim_untouched()
  :: else -> self.awaiting = READ_GRANT; send((self.peer == NO_NODE -> (home) : self.peer), ReadRequest, id, 0)
  fi
}

inline request_ownership() {
  request_count++;
  self.awaiting = OWNERSHIP_GRANT;
  send(home, OwnershipRequest, 0, (self.is_resident -> HAS_COPY : 0))
}

inline install_ownership() {
  assert(self.awaiting == OWNERSHIP_GRANT);
  self.awaiting = NOTHING;
  if :: flags & HAS_DATA -> install_frame(argument) :: else fi;
  self.is_dirty = (flags & IS_DIRTY) != 0;
  take_ownership(id, (self.is_dirty -> 0 : argument));
  if :: flags & NEEDS_COMMIT -> self.uncommitted_count++; send(home, CommitTransfer, 0, 0) :: else fi
}

inline receive(sender) {
  LINK(sender, id) ? type, argument, flags;
  if
  :: type == ReadRequest -> self.waiting_reads = self.waiting_reads | MASK(argument);
     if :: CAN_SERVE_READ(argument) && !self.is_writable && (self.is_resident || !self.is_owner) -> serve_read(argument) :: else fi
  :: type == FindOwner -> assert(id == home); waiting_finds = waiting_finds | MASK(argument);
     if :: CAN_FIND(argument) -> find_owner(argument) :: else fi
  :: type == ReadGrant -> assert(self.awaiting == READ_GRANT); self.awaiting = NOTHING;
     install_frame(argument); self.peer = sender
  :: type == Invalidate -> assert(!self.is_owner); drop_frame(); send(sender, InvalidateReply, 0, 0)
  :: type == InvalidateReply -> self.unacknowledged = self.unacknowledged & ~MASK(sender);
     if
     :: self.unacknowledged == 0 && self.awaiting == INVALIDATION_ACKS ->
        self.awaiting = NOTHING;
        if :: self.is_granting -> grant_ownership() :: else fi
     :: else
     fi
  :: type == OwnershipRequest -> assert(id == home); waiting_transfers = waiting_transfers | MASK(sender);
     waiting_copies = waiting_copies | (flags & HAS_COPY -> MASK(sender) : 0);
     if :: CAN_START(sender) -> start_transfer(sender) :: else fi
  :: type == TransferRequest -> assert(self.is_owner && self.transfer_requester == NO_NODE);
     self.transfer_requester = argument; self.requester_has_copy = flags & HAS_COPY
  :: type == OwnershipGrant -> install_ownership()
  :: type == CommitTransfer -> assert(id == home && is_transferring);
     is_transferring = false; self.directory_owner = sender; send(sender, CommitReply, 0, 0)
  :: type == CommitReply -> self.uncommitted_count--
  fi
}

#define ADMITS_WRITES (self.level == RUNNING && id != departing)
#define CAN_REQUEST (!self.is_owner && self.awaiting == NOTHING && request_count < MAX_REQUEST_COUNT && id != detached)
#define TURN(guard, action) d_step { guard -> action; check_invariants() }
#define TURNS_FOR(other) \
     TURN(nempty(LINK(other, id)), receive(other)) \
  :: TURN(CAN_SERVE_READ(other), serve_read(other)) \
  :: TURN(CAN_FIND(other), find_owner(other)) \
  :: TURN(CAN_START(other), start_transfer(other))

active [NODE_COUNT] proctype run_node() {
end:
  do
  :: TURNS_FOR(0) :: TURNS_FOR(1) :: TURNS_FOR(2)
  :: TURN(CAN_TRANSFER, serve_transfer())
  :: TURN(CAN_REQUEST && !self.is_resident && self.level < ALL_STOPPED, request_copy())
  :: TURN(CAN_REQUEST && id != departing && (self.level == RUNNING || !HAS(RULE_STOP_FORBIDS_TRANSFERS)), request_ownership())
  :: TURN(self.is_owner && self.awaiting == NOTHING && !self.is_writable && ADMITS_WRITES && store_count < MAX_STORE_COUNT,
          make_writable())
  :: TURN(self.is_writable && store_count < MAX_STORE_COUNT, store())
  :: TURN(self.is_dirty, write_back())
  :: TURN(self.is_resident && !self.is_dirty && self.awaiting == NOTHING, drop_frame())
  od
}

/* The leader. `remaining` holds the nodes that have not yet handled its current request. */

byte remaining;
byte cut_contents, owner_mask, directory_mask;

#define FOR_NODE(node, guard, action) \
  d_step { (remaining & MASK(node)) && guard(node) -> remaining = remaining & ~MASK(node); action(node); check_invariants() }
#define GATHER(guard, action) \
  remaining = ALL_NODES; \
  do :: FOR_NODE(0, guard, action) :: FOR_NODE(1, guard, action) :: FOR_NODE(2, guard, action) :: remaining == 0 -> break od; skip
#define ALWAYS(node) true

/* PageAccess::wait_until_stopped. It is stable: a stopped node starts nothing that it would have to wait for. */
#define IS_STOPPED(node) \
  (nodes[node].awaiting != OWNERSHIP_GRANT && (nodes[node].uncommitted_count == 0 || !HAS(RULE_STOP_AWAITS_COMMIT)) && \
   (nodes[node].level < ALL_STOPPED || nodes[node].awaiting == NOTHING || !HAS(RULE_DETACH_AWAITS_READS)))
#define HAVE_ALL_STOPPED (IS_STOPPED(0) && IS_STOPPED(1) && IS_STOPPED(2))

inline set_stop_level(node, new_level) {
  nodes[node].level = new_level;
  nodes[node].is_writable = nodes[node].is_writable && !HAS(RULE_STOP_WRITE_PROTECTS)
}
inline stop_writes(node) { set_stop_level(node, WRITES_STOPPED) }
inline stop_all(node) { set_stop_level(node, ALL_STOPPED) }
inline resume(node) { nodes[node].level = RUNNING }

inline summarize_ownership(node) {
  owner_mask = owner_mask | (nodes[node].is_owner -> MASK(node) : 0);
  directory_mask = directory_mask | (nodes[node].directory_owner == NO_NODE -> 0 : MASK(nodes[node].directory_owner))
}
inline check_single_ownership() {
  assert(owner_mask == directory_mask && (owner_mask != 0 || store_count == 0));
  owner_mask = 0; directory_mask = 0
}

/* Promise 3: the cut holds exactly the stores before the instant at which every node had reported. */
inline capture(node) {
  assert(!nodes[node].is_owner || (nodes[node].is_dirty -> (nodes[node].frame) : nodes[node].stored) == cut_contents);
  summarize_ownership(node)
}

inline save_cut() {
  GATHER(ALWAYS, stop_writes);
  d_step { HAVE_ALL_STOPPED -> cut_contents = store_count };
  GATHER(ALWAYS, capture);
  d_step { assert(store_count == cut_contents); cut_contents = 0; check_single_ownership() };
  GATHER(ALWAYS, resume)
}

/* Reassignment::reassign. The new home applies a Handover in the sender's step, since nothing else is in flight. */
inline reassign(node) {
  if
  :: nodes[node].is_owner && HAS(RULE_DETACH_PRUNES_COPY_SETS) -> nodes[node].readers = nodes[node].readers & ~MASK(departing)
  :: !nodes[node].is_owner && nodes[node].peer == departing ->
     nodes[node].peer = NO_NODE;
     if :: HAS(RULE_DETACH_DROPS_ORPHANED_COPIES) -> nodes[node].is_resident = false; nodes[node].frame = 0 :: else fi
  :: else
  fi;
  if
  :: nodes[node].directory_owner == departing -> nodes[node].directory_owner = NO_NODE
  :: nodes[node].directory_owner != departing && nodes[node].directory_owner != NO_NODE && node != home ->
     if :: HAS(RULE_DETACH_MOVES_DIRECTORY) -> nodes[home].directory_owner = nodes[node].directory_owner :: else fi;
     nodes[node].directory_owner = NO_NODE
  :: else
  fi;
  if
  :: node == departing ->
     if :: nodes[node].is_owner -> nodes[home].directory_owner = home; take_ownership(home, nodes[node].stored) :: else fi;
     nodes[node].is_owner = false; nodes[node].is_dirty = false; nodes[node].is_resident = false;
     nodes[node].frame = 0; nodes[node].stored = 0; nodes[node].readers = 0; nodes[node].peer = NO_NODE
  :: else
  fi
}

/* Promise 2: the page survives without the node, and no message is sent to it afterwards. */
inline detach(leaving_node) {
  d_step { departing = leaving_node; nodes[departing].is_writable = false };
  IS_STOPPED(departing) && (!nodes[departing].is_dirty || !HAS(RULE_DETACH_FLUSHES));
  GATHER(ALWAYS, stop_all);
  d_step { HAVE_ALL_STOPPED -> home = (home == departing -> home + 1 : home) };
  GATHER(ALWAYS, reassign);
  d_step {
    summarize_ownership(0); summarize_ownership(1); summarize_ownership(2);
    check_single_ownership();
    detached = departing
  };
  GATHER(ALWAYS, resume)
}

active proctype run_leader() {
  save_cut();
  if :: detach(0) :: detach(1) fi;  /* The home, or either of the two other nodes, which are symmetric. */
  /* Progress: once nothing more can happen, every request has been answered. */
  timeout;
  d_step {
    for (node_index : 0 .. NODE_COUNT - 1) {
      assert(nodes[node_index].awaiting == NOTHING && nodes[node_index].uncommitted_count == 0)
    }
    assert(!is_transferring)
  }
}
