#include "store/stripe_reader.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/async_select.h"
#include "base/probe.h"

namespace floe::store {
namespace {

/// For a request or reply that is lost. A silent holder is detected sooner, and a slow one answers with kBusy.
constexpr Duration kReadTimeout = 15s;
/// Reads turn to the parity once such a holder has answered none of them for this long.
constexpr Duration kOverdueReadTime = 2s;
constexpr Duration kVerifyTimeout = 120s;
constexpr Duration kRetryDuration = 8s;
constexpr Duration kRetryDelay = 250ms;

bool is_permanent(ErrorCode code) { return code == ErrorCode::kNotFound || code == ErrorCode::kDataLoss; }

/// The causes are in the Attempt.
Error make_unreadable_error() { return {ErrorCode::kDataLoss, "too few fragments are readable"}; }

Error make_absence_error(const wire::FragmentId& id) {
  return make_error(ErrorCode::kNotFound, "the node is absent, with {}", describe_fragment(id));
}

bool has_recently_departed_holder(const HolderClient& client, const std::vector<StripePlacement>& placements) {
  return std::ranges::any_of(placements, [&](const StripePlacement& placement) {
    return std::ranges::any_of(placement.holders,
                               [&](NodeId holder) { return client.has_departed_within(holder, kRetryDuration); });
  });
}

}  // namespace

Future<Buffer> StripeReader::read_pages(wire::Location first, uint32_t page_count) {
  StripeParts parts = co_await read_parts(first, page_count);
  co_return co_await std::move(parts).concatenate(compute_);
}

Future<StripeParts> StripeReader::read_parts(wire::Location first, uint32_t page_count) {
  if (page_count == 0 || uint64_t{first.page_offset()} + page_count > first.stripe_page_count()) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} pages from page {} are outside stripe {:#x} of {} pages",
                         page_count, first.page_offset(), first.stripe(), first.stripe_page_count());
  }
  // A node that was dropped after a restart joins again within seconds, and may have the only intact fragment.
  for (bool may_holder_rejoin = true;;) {
    Operation read = [this, first, page_count](AttemptPointer attempt) {
      return read_from_any_coding(std::move(attempt), first.page_offset(), page_count);
    };
    ++page_read_count_;
    Result<StripeParts> pages = co_await run_attempts(first, std::move(read)).as_result();
    --page_read_count_;
    if (!pages.has_error(ErrorCode::kDataLoss) || !may_holder_rejoin) {
      co_return std::move(pages);
    }
    // If the holder rejoined during the failed read, one more read follows.
    may_holder_rejoin = has_recently_departed_holder(client_, placement_.locate_stripe(first));
    if (may_holder_rejoin) {
      co_await sleep_for(client_.get_clock(), kRetryDelay);
    }
  }
}

// The message follows the requests on their lane.
void StripeReader::expedite_reads(StripeId stripe_id) {
  client_.get_download_window().expedite_calls(stripe_id);
  for (auto read = expeditable_reads_.lower_bound({stripe_id, NodeId::kFirst});
       read != expeditable_reads_.end() && read->first == stripe_id; read = expeditable_reads_.erase(read)) {
    router_.send(read->second, Lane::kBulk, wire::encode(wire::ExpediteReadsT{.stripe_id = stripe_id}), kAnyGeneration);
  }
}

Future<Buffer> StripeReader::obtain_fragment(wire::FragmentId id, bool is_urgent) {
  Operation read = [this, id, is_urgent](AttemptPointer attempt) {
    attempt->is_background = !is_urgent;
    return copy_or_compute_fragment(std::move(attempt), id);
  };
  StripeParts parts = co_await run_attempts(id.stripe(), std::move(read));
  co_return co_await std::move(parts).concatenate(compute_);
}

StripeReader::AttemptPointer StripeReader::begin_attempt(const wire::Location& stripe, bool is_exhaustive) const {
  auto attempt = std::make_shared<Attempt>(Attempt{.stripe = stripe, .is_exhaustive = is_exhaustive});
  for (const StripePlacement& placement : placement_.locate_stripe(stripe)) {
    auto coding = std::ranges::find(attempt->codings, placement.shape.data_count,
                                    [](const Coding& other) { return other.shape.data_count; });
    if (coding == attempt->codings.end()) {
      coding = attempt->codings.insert(coding, {placement.shape, {}});
      coding->sources.resize(placement.shape.data_count + kMaxParityCount);
    }
    for (uint32_t index = 0; index < placement.holders.size(); ++index) {
      std::vector<Source>& sources = coding->sources[index];
      if (std::ranges::count(sources, placement.holders[index], &Source::node) == 0) {
        sources.push_back({placement.holders[index], placement.is_lost(index)});
      }
    }
  }
  return attempt;
}

Future<StripeParts> StripeReader::run_attempts(wire::Location stripe, Operation operation) {
  const TimePoint deadline = client_.get_clock().now() + kRetryDuration;
  // The writer may have had a newer map, with a set that this node does not know yet.
  while (get_set_index(stripe) >= placement_.sets.size() && client_.get_clock().now() < deadline) {
    co_await sleep_for(client_.get_clock(), kRetryDelay);
  }
  for (bool is_exhaustive = false;; is_exhaustive = true) {
    co_await placement_.validate_stripe(stripe);
    const uint64_t map_version = placement_.version;
    const AttemptPointer attempt = begin_attempt(stripe, is_exhaustive);
    Result<StripeParts> result = co_await operation(attempt).as_result();
    if (result) {
      co_return std::move(result);
    }
    if (!is_exhaustive || map_version != placement_.version) {
      continue;
    }
    if (!attempt->has_transient_error || client_.get_clock().now() >= deadline) {
      Error error = make_error(attempt->has_transient_error ? ErrorCode::kUnavailable : ErrorCode::kDataLoss,
                               "stripe {:#x} has too few readable fragments", stripe.stripe());
      for (const auto& [node, message] : attempt->errors) {
        error.message += fmt::format("; node {}: {}", node, message);
      }
      co_return error;
    }
    co_await sleep_for(client_.get_clock(), kRetryDelay);
  }
}

std::vector<StripeReader::Part> StripeReader::list_parts(const StripeShape& shape, uint32_t first_page,
                                                         uint32_t page_count) {
  const uint32_t block_count = shape.get_full_block_count();
  std::vector<Part> parts;
  for (uint32_t page = first_page; page < first_page + page_count;) {
    const uint32_t block = page % block_count;
    const BlockRange range{block, std::min(block_count - block, first_page + page_count - page)};
    parts.push_back({page / block_count, range});
    page += range.count;
  }
  return parts;
}

Future<StripeParts> StripeReader::read_from_any_coding(AttemptPointer attempt, uint32_t first_page,
                                                       uint32_t page_count) {
  for (const Coding& coding : attempt->codings) {
    Future<StripeParts> read =
        page_count == coding.shape.page_count
            ? read_whole_stripe(attempt, coding)
            : read_or_reconstruct(attempt, coding, list_parts(coding.shape, first_page, page_count));
    Result<StripeParts> pages = co_await read.as_result();
    if (pages) {
      co_return std::move(pages);
    }
  }
  co_return make_unreadable_error();
}

// During a re-coding most fragments of the new coding do not exist yet. A reconstruction would read the others in vain,
// from the holders that are ahead, so it comes last.
Future<StripeParts> StripeReader::copy_or_compute_fragment(AttemptPointer attempt, wire::FragmentId id) {
  const BlockRange range = get_all_blocks(id);
  const auto found = std::ranges::find(attempt->codings, uint32_t{id.data_count()},
                                       [](const Coding& coding) { return coding.shape.data_count; });
  if (found == attempt->codings.end()) {
    co_return co_await recode_fragment(attempt, id);
  }
  const Coding own_coding = std::move(*found);
  attempt->codings.erase(found);
  if (!attempt->codings.empty()) {
    const Result<Buffer> copy = co_await read_blocks(attempt, own_coding, id.index(), range, false).as_result();
    if (copy) {
      co_return StripeParts(*copy);
    }
    Result<StripeParts> recoded = co_await recode_fragment(attempt, id).as_result();
    if (recoded) {
      co_return std::move(recoded);
    }
  }
  std::vector<Part> parts(1, Part{id.index(), range});
  co_return co_await read_or_reconstruct(attempt, own_coding, std::move(parts));
}

Future<StripeParts> StripeReader::recode_fragment(AttemptPointer attempt, wire::FragmentId id) {
  const BlockRange range = get_all_blocks(id);
  const StripeShape shape{id.stripe().stripe_page_count(), id.data_count()};
  count_probe<"store.recoded_fragment">();
  if (id.index() < shape.data_count) {
    co_return co_await read_from_any_coding(attempt, id.index() * shape.get_full_block_count(), range.count);
  }
  StripeParts parts = co_await read_from_any_coding(attempt, 0, shape.page_count);
  const Buffer pages = co_await std::move(parts).concatenate(compute_);
  std::vector<Part> parity(1, Part{id.index(), range});
  co_return StripeParts(std::move(parity), split_stripe(shape, pages), range);
}

// Any `data_count` fragments serve equally well, so the read avoids the busiest disks and the lost ones.
Future<StripeParts> StripeReader::read_whole_stripe(AttemptPointer attempt, const Coding& coding) {
  const StripeShape shape = coding.shape;
  const BlockRange range{0, shape.get_full_block_count()};
  std::vector<CodedBytes> inputs = co_await read_decoder_inputs(attempt, coding, std::vector<Part>(), range);
  std::vector<Part> parts = list_parts(shape, 0, shape.page_count);
  for (Part& part : parts) {
    if (const auto input = std::ranges::find(inputs, part.index, &CodedBytes::fragment_index); input != inputs.end()) {
      part.bytes = input->bytes;
    } else {
      count_probe<"store.stripe_read_from_parity">();
    }
  }
  co_return StripeParts(std::move(parts), std::move(inputs), range);
}

// A fragment that has a lost holder may not have been rebuilt yet. Parity costs decoding, so it must save a whole read.
std::vector<uint32_t> StripeReader::rank_fragments(const Coding& coding, uint32_t block_count) {
  const auto is_lost_or_suspected = [this](const Source& source) {
    return source.is_lost || client_.is_suspected(source.node) || overdue_holders_.contains(source.node);
  };
  std::vector<std::pair<uint64_t, uint32_t>> costs;
  for (uint32_t index = 0; index < coding.sources.size(); ++index) {
    const std::vector<Source>& sources = coding.sources[index];
    const uint64_t decoding_cost = index < coding.shape.data_count ? 0 : block_count - 1;
    const bool is_last_resort = sources.empty() || std::ranges::any_of(sources, is_lost_or_suspected);
    costs.emplace_back(is_last_resort ? UINT64_MAX : open_block_count_by_holder_[sources.front().node] + decoding_cost,
                       index);
  }
  std::ranges::sort(costs);
  const auto indexes = std::views::values(costs);
  return {indexes.begin(), indexes.end()};
}

// All the missing parts are decoded together, and from the others as far as they cover the same blocks.
Future<StripeParts> StripeReader::read_or_reconstruct(AttemptPointer attempt, const Coding& coding,
                                                      std::vector<Part> parts) {
  std::vector<Future<Buffer>> reads;
  reads.reserve(parts.size());
  for (const Part& part : parts) {
    reads.push_back(read_blocks(attempt, coding, part.index, part.range, false));
  }
  uint32_t first_block = UINT32_MAX;
  uint32_t end_block = 0;
  for (size_t position = 0; position < parts.size(); ++position) {
    Part& part = parts[position];
    const Result<Buffer> bytes = co_await reads[position].as_result();
    if (bytes) {
      part.bytes = *bytes;
    } else {
      first_block = std::min(first_block, part.range.first);
      end_block = std::max(end_block, part.range.first + part.range.count);
    }
  }
  std::vector<CodedBytes> inputs;
  BlockRange range;
  if (first_block < end_block) {
    range = {first_block, end_block - first_block};
    inputs = co_await read_decoder_inputs(attempt, coding, parts, range);
    count_probe<"store.degraded_read">();
  }
  co_return StripeParts(std::move(parts), std::move(inputs), range);
}

Future<std::vector<CodedBytes>> StripeReader::read_decoder_inputs(AttemptPointer attempt, const Coding& coding,
                                                                  std::vector<Part> parts, BlockRange range) {
  std::vector<CodedBytes> inputs;
  uint32_t skipped_fragments = 0;
  for (const Part& part : parts) {
    const uint32_t end_block = std::min(range.first + range.count, coding.shape.get_block_count(part.index));
    if (!part.bytes) {
      skipped_fragments |= to_mask(part.index);
    } else if (part.range.first <= range.first && range.first < end_block &&
               end_block <= part.range.first + part.range.count) {
      skipped_fragments |= to_mask(part.index);
      inputs.push_back({part.index, part.bytes->slice((range.first - part.range.first) * kPageSize,
                                                      (end_block - range.first) * kPageSize)});
    }
  }
  std::deque<std::pair<uint32_t, Future<Buffer>>> reads;
  const std::vector<uint32_t> indexes = rank_fragments(coding, range.count);
  for (auto next = indexes.begin(); inputs.size() < coding.shape.data_count; reads.pop_front()) {
    // Only as many reads run as are needed, and each failure starts one more.
    for (; next != indexes.end() && inputs.size() + reads.size() < coding.shape.data_count; ++next) {
      if ((skipped_fragments & to_mask(*next)) == 0) {
        reads.emplace_back(*next, read_blocks(attempt, coding, *next, range, attempt->is_background));
      }
    }
    if (reads.empty()) {
      co_return make_unreadable_error();
    }
    const Result<Buffer> bytes = co_await reads.front().second.as_result();
    if (bytes) {
      inputs.push_back({reads.front().first, *bytes});
    }
  }
  co_return std::move(inputs);
}

// The result is short, or empty, where `range` passes the end of the last data fragment.
Future<Buffer> StripeReader::read_blocks(AttemptPointer attempt, const Coding& coding, uint32_t index, BlockRange range,
                                         bool is_background) {
  const wire::FragmentId id = make_fragment_id(attempt->stripe, coding.shape.data_count, index);
  const uint32_t block_count = coding.shape.get_block_count(index);
  if (range.first >= block_count) {
    co_return Buffer();
  }
  range.count = std::min(range.count, block_count - range.first);
  // A copy, since the operation may drop the coding while this read still runs.
  const std::vector<Source> sources = coding.sources[index];
  for (const Source& source : sources) {
    const bool is_suspected = client_.is_suspected(source.node);
    const bool is_expected_to_answer =
        !source.is_lost || (client_.has_read_permit(source.node) && client_.get_silence(source.node) < kRetryDuration);
    if (!is_expected_to_answer && is_suspected) {
      attempt->errors.emplace(source.node, "the node is silent");
      continue;
    }
    if (!attempt->is_exhaustive && (source.is_lost || is_suspected || overdue_holders_.contains(source.node))) {
      continue;
    }
    Future<Buffer> fetch = fetch_blocks(source.node, id, range, is_background);
    if (!attempt->is_exhaustive && !is_background) {
      fetch =
          supervise_future(*this, std::move(fetch), [this, holder = source.node] { return check_progress(holder); });
    }
    Result<Buffer> bytes = co_await fetch.as_result();
    if (bytes) {
      co_return std::move(bytes);
    }
    attempt->errors.emplace(source.node, bytes.error().message);
    attempt->has_transient_error |= !is_permanent(bytes.error().code) && is_expected_to_answer;
  }
  co_return make_unreadable_error();
}

// If more holders are late than a stripe can do without, the disks are busy, and further reads would only add load.
Future<> StripeReader::check_progress(NodeId holder) {
  const uint64_t read_count = finished_read_count_by_holder_[holder];
  co_await sleep_for(client_.get_clock(), kOverdueReadTime);
  if (finished_read_count_by_holder_[holder] != read_count || open_block_count_by_holder_[holder] == 0 ||
      client_.get_download_window().has_waiting_calls() ||
      (!overdue_holders_.contains(holder) && overdue_holders_.size() >= kMaxParityCount)) {
    co_return Ok{};
  }
  overdue_holders_.insert(holder);
  co_return make_error(ErrorCode::kTimeout, "its disk has answered no read for {:.0f} s", to_seconds(kOverdueReadTime));
}

Future<Buffer> StripeReader::fetch_blocks(NodeId holder, wire::FragmentId id, BlockRange range, bool is_background) {
  using Reply = wire::WithPayload<wire::ReadFragmentReplyT>;
  const wire::ReadFragmentRequestT request{.id = id,
                                           .first_block = range.first,
                                           .block_count = range.count,
                                           .map_version = placement_.version,
                                           .is_background = is_background};
  open_block_count_by_holder_[holder] += range.count;
  // A part of a fragment is probably for a fault, which waits for no preload or rebuild.
  const bool needs_window = holder != client_.get_self() && range.count == get_all_blocks(id).count;
  CongestionWindow& window = client_.get_download_window();
  if (needs_window) {
    co_await window.admit_call(holder, id.stripe().stripe(), range.count * kPageSize);
  }
  const TimePoint start = client_.get_clock().now();
  expeditable_reads_.emplace(id.stripe().stripe(), holder);
  Result<Reply> reply = co_await client_.request_read<Reply>(holder, request, kReadTimeout).as_result();
  if (needs_window) {
    window.finish_call(range.count * kPageSize,
                       reply ? std::optional(client_.get_clock().now() - start) : std::nullopt);
  }
  open_block_count_by_holder_[holder] -= range.count;
  ++finished_read_count_by_holder_[holder];
  overdue_holders_.erase(holder);
  expeditable_reads_.erase({id.stripe().stripe(), holder});
  auto verify = [id, range, reply]() -> Result<> {
    FLOE_RETURN_IF_ERROR(reply);
    return verify_blocks(id, range, {reply->payload, reply->message.checksums}, reply->page_checksums);
  };
  const size_t unchecked_size = reply && reply->page_checksums.empty() ? reply->payload.size() : 0;
  const Result<> result = co_await compute_.run_if_large<Ok>(unchecked_size, std::move(verify)).as_result();
  if (result) {
    co_return reply->payload;
  }
  // While a migration is pending, missing fragments are expected.
  const bool is_migrating = placement_.sets[get_set_index(id.stripe())].size() > 1;
  if (result.has_error(ErrorCode::kDataLoss) || (result.has_error(ErrorCode::kNotFound) && !is_migrating)) {
    send_repair_hint(holder, id);
  }
  co_return result.error();
}

void StripeReader::send_repair_hint(NodeId holder, const wire::FragmentId& id) {
  router_.send(holder, Lane::kControl, wire::encode(wire::RepairHintT{.id = id}), kAnyGeneration);
}

void StripeReader::send_repair_hints(const wire::Location& stripe, const std::vector<Inspection>& inspections,
                                     Function<bool(NodeId)> is_present) {
  const auto list_damaged_indexes = [&is_present](const Inspection& inspection) {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < inspection.results.size(); ++index) {
      const Result<>& result = inspection.results[index];
      if ((result.has_error(ErrorCode::kNotFound) || result.has_error(ErrorCode::kDataLoss)) &&
          !inspection.placement.is_lost(index) && is_present(inspection.placement.holders[index])) {
        indexes.push_back(index);
      }
    }
    return indexes;
  };
  // Of equally complete layouts the oldest is chosen, which is the last.
  const Inspection& best =
      *std::ranges::min_element(inspections.rbegin(), inspections.rend(), {},
                                [&](const Inspection& inspection) { return list_damaged_indexes(inspection).size(); });
  for (const uint32_t index : list_damaged_indexes(best)) {
    send_repair_hint(best.placement.holders[index], make_fragment_id(stripe, best.placement.shape.data_count, index));
  }
}

Future<std::vector<StripeReader::Inspection>> StripeReader::inspect_stripe(wire::Location stripe,
                                                                           std::vector<NodeId> absent_nodes) {
  return check_fragments(
      stripe, [this, absent_nodes = std::move(absent_nodes)](NodeId holder, const wire::FragmentId& id) -> Future<> {
        if (std::ranges::binary_search(absent_nodes, holder)) {
          return make_absence_error(id);
        }
        return verify_fragment(holder, id);
      });
}

// One late ping makes a busy holder suspected, so only a longer silence counts as damage.
Future<> StripeReader::verify_fragment(NodeId holder, wire::FragmentId id) {
  const wire::VerifyFragmentRequestT request{.id = id};
  while (!client_.is_suspected(holder) || client_.get_silence(holder) < kRetryDuration) {
    const TimePoint start = client_.get_clock().now();
    const Result<> result = co_await client_.request_read(holder, request, kVerifyTimeout).as_result();
    if (!result.has_error(ErrorCode::kTimeout) || client_.get_clock().now() - start >= kVerifyTimeout) {
      co_return result;
    }
    co_await sleep_for(client_.get_clock(), kRetryDelay);
  }
  co_return make_error(ErrorCode::kTimeout, "the node is silent");
}

Future<std::vector<StripeReader::Inspection>> StripeReader::inspect_indexes(wire::Location stripe,
                                                                            std::vector<NodeId> present_nodes,
                                                                            bool may_be_garbage) {
  return check_fragments(stripe,
                         [this, may_be_garbage, present_nodes = std::move(present_nodes)](
                             NodeId holder, const wire::FragmentId& id) -> Future<> {
                           if (!std::ranges::binary_search(present_nodes, holder)) {
                             return make_absence_error(id);
                           }
                           return check_index(holder, id, may_be_garbage);
                         });
}

Future<> StripeReader::check_index(NodeId holder, wire::FragmentId id, bool may_be_garbage) {
  const wire::VerifyFragmentRequestT request{.id = id, .is_index_only = true, .may_be_garbage = may_be_garbage};
  const Result<> result = co_await client_.call(holder, request, kAnyGeneration, kReadTimeout).as_result();
  co_return result.has_error(ErrorCode::kNotFound) ? result : Result<>(Ok{});
}

Future<std::vector<StripeReader::Inspection>> StripeReader::check_fragments(wire::Location stripe,
                                                                            FragmentCheck check) {
  co_await placement_.validate_stripe(stripe);
  const std::vector<StripePlacement> placements = placement_.locate_stripe(stripe);
  std::vector<Inspection> inspections;
  for (const StripePlacement& placement : placements) {
    std::vector<Future<>> replies;
    replies.reserve(placement.holders.size());
    inspections.push_back({placement, {}});
    for (uint32_t index = 0; index < placement.holders.size(); ++index) {
      const wire::FragmentId id = make_fragment_id(stripe, placement.shape.data_count, index);
      replies.push_back(check(placement.holders[index], id));
      if (placements.size() > 1 && !placement_.is_settled_holder(placement.holders[index], id)) {
        inspections.back().migrating_fragments |= to_mask(index);
      }
    }
    for (Future<>& reply : replies) {
      Result<> result = co_await reply.as_result();
      inspections.back().results.push_back(std::move(result));
    }
  }
  co_return std::move(inspections);
}

}  // namespace floe::store
