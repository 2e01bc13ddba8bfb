#include "sim/workload.h"

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr uint64_t kWordSize = sizeof(uint64_t);

}  // namespace

Workload::Workload(SimulatedCluster& cluster, MemoryOracle& oracle, uint64_t seed, WorkloadOptions options)
    : cluster_(cluster),
      oracle_(oracle),
      random_(seed),
      options_(std::move(options)),
      machine_(cluster.get_machine(options_.connection.node)),
      thread_{options_.connection.client, options_.thread_id} {
  run_rounds().then(guard([this](const Result<>& result) { error_ = result.error(); }));
}

std::string Workload::describe_state() const {
  std::string text = fmt::format("thread {} (workload kind {}) on node {}", options_.thread_id,
                                 static_cast<int>(options_.kind), machine_.id);
  for (const PageFault& fault : machine_.mapping.get_pending_faults()) {
    text += fmt::format("; thread {} waits to {} page {}", fault.thread_id,
                        fault.access == Access::kWrite ? "write" : "read", fault.page);
  }
  return text;
}

Future<> Workload::run_rounds() {
  const bool is_heavy = options_.kind == WorkloadKind::kSweep || options_.kind == WorkloadKind::kRegionChurn;
  while (true) {
    co_await sleep_for(machine_.clock, draw_duration(random_, is_heavy ? 200ms : 20ms));
    co_await run_round();
    ++round_count_;
  }
}

Future<> Workload::run_round() {
  switch (options_.kind) {
    case WorkloadKind::kSweep:
      return sweep_pages();
    case WorkloadKind::kTransfer:
      return transfer_words();
    case WorkloadKind::kRegionChurn:
      return churn_region();
    default:
      return access_hot_pages();
  }
}

Future<> Workload::access_hot_pages() {
  for (uint64_t remaining = 1 + draw_below(random_, 16); remaining > 0; --remaining) {
    const uint64_t offset = draw_hot_offset();
    if (options_.kind == WorkloadKind::kTwoPages) {
      co_await machine_.mapping.copy_word(thread_, offset, draw_hot_offset());
    } else if (draw_chance(random_, 0.5)) {
      co_await machine_.mapping.load(thread_, offset);
    } else if (draw_chance(random_, 0.5)) {
      co_await machine_.mapping.store(thread_, offset, oracle_.make_unique_value());
    } else {
      co_await machine_.mapping.fetch_add(thread_, offset, 1);
    }
    co_await sleep_for(machine_.clock, draw_duration(random_, 200us));
  }
  co_return Ok{};
}

Future<> Workload::sweep_pages() {
  const PageRun region = oracle_.get_tracked_pages();
  const PageIndex first = region.first + draw_below(random_, region.count);
  const PageIndex end = std::min(region.end(), first + 1 + draw_below(random_, 200));
  const double store_probability = draw_one_of(random_, {0.0, 0.5, 1.0});
  for (PageIndex page = first; page < end; ++page) {
    const uint64_t offset = draw_offset(page);
    if (draw_chance(random_, store_probability)) {
      co_await machine_.mapping.store(thread_, offset, oracle_.make_unique_value());
    } else {
      co_await machine_.mapping.load(thread_, offset);
    }
    co_await sleep_for(machine_.clock, 1us);
  }
  co_return Ok{};
}

Future<> Workload::transfer_words() {
  const uint64_t offset = draw_hot_offset();
  const uint64_t max_word_count = std::min((oracle_.get_tracked_pages().end() * kPageSize - offset) / kWordSize,
                                           draw_chance(random_, 0.05) ? 3 * kPageSize / kWordSize : 4);
  const size_t word_count = 1 + draw_below(random_, max_word_count);
  const double timeout_seconds = draw_chance(random_, 0.2) ? to_seconds(draw_duration(random_, 1ms)) : -1;
  if (draw_chance(random_, 0.5)) {
    co_return co_await write_words(offset, word_count, timeout_seconds);
  }
  const Version first_version = oracle_.get_model().get_version();
  const Result<Buffer> bytes =
      co_await cluster_.read_memory(options_.connection, offset, word_count * kWordSize, timeout_seconds).as_result();
  if (!bytes) {
    co_return bytes.has_error(ErrorCode::kUnavailable) ? Result<>(Ok{}) : bytes.error();
  }
  FLOE_CHECK(bytes->size() == word_count * kWordSize, "a read of {} words returned {} bytes", word_count,
             bytes->size());
  oracle_.check_read(offset, bytes->span(), first_version);
  co_return Ok{};
}

Future<> Workload::write_words(uint64_t offset, size_t word_count, double timeout_seconds) {
  std::vector<uint64_t> values(word_count);
  std::ranges::generate(values, [this] { return oracle_.make_unique_value(); });
  const Buffer bytes = Buffer::copy_from(std::as_bytes(std::span(values)));
  const Words words = split_into_words(offset, bytes.span());
  oracle_.begin_write(words);
  const Result<> result =
      co_await cluster_.write_memory(options_.connection, offset, bytes, timeout_seconds).as_result();
  const size_t applied_count = oracle_.end_write(words);
  if (result.has_error(ErrorCode::kUnavailable)) {
    const bool is_one_page = offset % kPageSize + bytes.size() <= kPageSize;
    FLOE_CHECK(!is_one_page || applied_count == 0, "a refused write to page {} took effect", offset / kPageSize);
    co_return Ok{};
  }
  FLOE_CHECK(!result || applied_count == word_count, "{} of the {} words of an acknowledged write at {} took effect",
             applied_count, word_count, offset);
  co_return result;
}

template <typename Reply, typename Request>
Future<Reply> Workload::call_with_retry(Request request) {
  while (true) {
    Result<Reply> reply = co_await cluster_.call<Reply>(options_.connection, request).as_result();
    if (!reply.has_error(ErrorCode::kUnavailable)) {
      co_return std::move(reply);
    }
    co_await sleep_for(machine_.clock, 100ms);
  }
}

Future<> Workload::churn_region() {
  // The region exists after the previous round, and possibly after a restore.
  const wire::DeleteRegionRequestT deletion{.name = fmt::format("churn{}", options_.thread_id)};
  const Result<> deleted = co_await call_with_retry<Ok>(deletion).as_result();
  if (!deleted && !deleted.has_error(ErrorCode::kNotFound)) {
    co_return deleted;
  }
  const uint64_t page_count = 1 + draw_below(random_, 16);
  const wire::OpenRegionRequestT creation{.name = deletion.name, .size = page_count * kPageSize};
  const wire::RegionT region = co_await call_with_retry<wire::RegionT>(creation);
  for (PageIndex page = region.first_page; page < region.first_page + page_count; ++page) {
    const uint64_t previous = co_await machine_.mapping.fetch_add(thread_, page * kPageSize, 1);
    FLOE_CHECK(previous == 0, "page {} of the new region {} holds {:#x}", page, region.name, previous);
  }
  co_return Ok{};
}

uint64_t Workload::draw_offset(PageIndex page) {
  return page * kPageSize + draw_one_of<uint64_t>(random_, {0, kWordSize, kPageSize - kWordSize});
}

uint64_t Workload::draw_hot_offset() {
  return draw_offset(options_.hot_pages[draw_below(random_, options_.hot_pages.size())]);
}

}  // namespace floe::sim
