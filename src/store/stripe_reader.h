#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <string>
#include <vector>

#include "env/compute_pool.h"
#include "store/holder_client.h"
#include "store/layout.h"
#include "store/stripe_parts.h"

namespace floe::store {

/// Reads verified blocks from whichever layouts of the map have them, and reconstructs those that no holder supplies.
/// Fragments are immutable, so reads are valid in every generation.
///
/// A read first avoids suspected and lost holders, and then asks every holder that is not both. It fails with kDataLoss
/// if all the holders that are not lost have answered, and otherwise with kUnavailable after retrying for a few
/// seconds.
class StripeReader : public AsyncScope {
 public:
  /// The state of one stripe in one layout.
  struct Inspection {
    StripePlacement placement;
    /// By fragment index.
    std::vector<Result<>> results;
    /// A mask of the fragment indexes that a pending migration moves or rebuilds.
    uint32_t migrating_fragments = 0;
  };

  StripeReader(wire::Router& router, HolderClient& client, ComputePool& compute, const Placement& placement)
      : router_(router), client_(client), compute_(compute), placement_(placement) {}

  /// Returns stored blocks, which PageReader decompresses.
  Future<Buffer> read_pages(wire::Location first, uint32_t page_count);
  /// The same, for a caller that chooses where to concatenate them.
  Future<StripeParts> read_parts(wire::Location first, uint32_t page_count);
  /// See PageStore::expedite_reads.
  void expedite_reads(StripeId stripe_id);
  bool is_reading_pages() const { return page_read_count_ > 0; }
  /// Returns the valid fragment `id`: a copy if one exists, and otherwise rebuilt or re-coded from others. The reads
  /// for a rebuild that is not urgent yield the disks to other reads.
  Future<Buffer> obtain_fragment(wire::FragmentId id, bool is_urgent);
  /// Has every holder in every layout, the target first, verify its fragment of `stripe`. See Store::verify_stripe.
  Future<std::vector<Inspection>> inspect_stripe(wire::Location stripe, std::vector<NodeId> absent_nodes);
  /// See Store::check_stripe_presence.
  /// Unless `may_be_garbage`, a holder that lacks its fragment records that as damage.
  Future<std::vector<Inspection>> inspect_indexes(wire::Location stripe, std::vector<NodeId> present_nodes,
                                                  bool may_be_garbage = false);
  /// Unless `stripe` is whole in some layout, notifies the holders that lack an intact fragment in the most complete
  /// one. During a migration, a holder alone cannot tell a missing fragment from one that it never had to store.
  void send_repair_hints(const wire::Location& stripe, const std::vector<Inspection>& inspections,
                         Function<bool(NodeId)> is_present);

 private:
  void send_repair_hint(NodeId holder, const wire::FragmentId& id);

  struct Source {
    NodeId node;
    bool is_lost = false;
  };
  /// The holders of each fragment of one shape, over all layouts.
  struct Coding {
    StripeShape shape;
    std::vector<std::vector<Source>> sources;
  };
  /// One pass over the holders of a stripe.
  struct Attempt {
    wire::Location stripe;
    std::vector<Coding> codings;
    bool is_exhaustive = false;
    /// Of the reads for decoding.
    bool is_background = false;
    bool has_transient_error = false;
    /// The first error of each holder.
    absl::btree_map<NodeId, std::string> errors;
  };
  using Part = StripeParts::Part;
  using AttemptPointer = std::shared_ptr<Attempt>;
  using Operation = Function<Future<StripeParts>(AttemptPointer)>;
  using FragmentCheck = Function<Future<>(NodeId holder, const wire::FragmentId& id)>;

  Future<std::vector<Inspection>> check_fragments(wire::Location stripe, FragmentCheck check);
  Future<> verify_fragment(NodeId holder, wire::FragmentId id);
  Future<> check_index(NodeId holder, wire::FragmentId id, bool may_be_garbage);

  AttemptPointer begin_attempt(const wire::Location& stripe, bool is_exhaustive) const;
  Future<StripeParts> run_attempts(wire::Location stripe, Operation operation);

  static std::vector<Part> list_parts(const StripeShape& shape, uint32_t first_page, uint32_t page_count);
  Future<StripeParts> read_from_any_coding(AttemptPointer attempt, uint32_t first_page, uint32_t page_count);
  Future<StripeParts> copy_or_compute_fragment(AttemptPointer attempt, wire::FragmentId id);
  /// Computes `id` from the codings of `attempt`, which have other data counts.
  Future<StripeParts> recode_fragment(AttemptPointer attempt, wire::FragmentId id);
  // `coding` outlives the call.
  /// Reads `parts`, which are of distinct fragments.
  Future<StripeParts> read_or_reconstruct(AttemptPointer attempt, const Coding& coding, std::vector<Part> parts);
  Future<StripeParts> read_whole_stripe(AttemptPointer attempt, const Coding& coding);
  /// Returns all fragment indexes, those that are expected to be read soonest first.
  std::vector<uint32_t> rank_fragments(const Coding& coding, uint32_t block_count);
  /// Returns `range` of as many fragments as decoding needs, and takes from `parts` what they have.
  Future<std::vector<CodedBytes>> read_decoder_inputs(AttemptPointer attempt, const Coding& coding,
                                                      std::vector<Part> parts, BlockRange range);
  Future<Buffer> read_blocks(AttemptPointer attempt, const Coding& coding, uint32_t index, BlockRange range,
                             bool is_background);
  /// Waits briefly, and fails if `holder` has open reads and has finished none meanwhile.
  Future<> check_progress(NodeId holder);
  Future<Buffer> fetch_blocks(NodeId holder, wire::FragmentId id, BlockRange range, bool is_background);

  wire::Router& router_;
  HolderClient& client_;
  ComputePool& compute_;
  const Placement& placement_;
  size_t page_read_count_ = 0;
  /// The blocks that this node has requested and not yet received.
  absl::btree_map<NodeId, uint64_t> open_block_count_by_holder_;
  std::map<NodeId, uint64_t> finished_read_count_by_holder_;
  /// First attempts avoid them until one of their reads finishes.
  std::set<NodeId> overdue_holders_;
  /// The stripes and holders of the open reads that have not been expedited.
  absl::btree_set<std::pair<StripeId, NodeId>> expeditable_reads_;
};

}  // namespace floe::store
