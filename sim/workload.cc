#include "sim/workload.h"

#include "sim/env/sampling.h"

namespace floe::sim {
namespace {

constexpr uint64_t kWordSize = sizeof(uint64_t);

}  // namespace

Workload::Workload(CheckedCluster& cluster, const WorkloadOptions& options, WorkloadKind kind, Connection connection,
                   uint32_t thread_id)
    : cluster_(cluster),
      oracle_(cluster.get_memory_oracle()),
      random_(cluster.get_world().random()),
      options_(options),
      kind_(kind),
      connection_(connection),
      machine_(cluster.get_machine(connection.node)),
      thread_{connection.client, thread_id} {
  run_rounds().then(guard([this](const Result<>& result) { error_ = result.error(); }));
}

std::string Workload::describe_state() const {
  std::string text =
      fmt::format("thread {} (workload kind {}) on node {}", thread_.thread_id, static_cast<int>(kind_), machine_.id);
  for (const PageFault& fault : machine_.mapping.get_pending_faults()) {
    text += fmt::format("; thread {} waits to {} page {}", fault.thread_id,
                        fault.access == Access::kWrite ? "write" : "read", fault.page);
  }
  return text;
}

bool Workload::may_write() const {
  return options_.is_writing && !contains_node(options_.idle_nodes, machine_.id) &&
         (options_.do_batteries_write || !cluster_.get_node_options(machine_.id).is_battery);
}

Future<> Workload::run_rounds() {
  const bool is_heavy = kind_ == WorkloadKind::kSweep || kind_ == WorkloadKind::kRegionChurn;
  while (true) {
    co_await sleep_for(machine_.clock, draw_duration(random_, options_.think_time * (is_heavy ? 10 : 1)));
    co_await run_round();
    ++round_count_;
  }
}

Future<> Workload::run_round() {
  switch (kind_) {
    case WorkloadKind::kSweep:
      return sweep_pages();
    case WorkloadKind::kTransfer:
      return transfer_words();
    case WorkloadKind::kRegionChurn:
      return may_write() ? churn_region() : access_hot_pages();
    default:
      return access_hot_pages();
  }
}

Future<> Workload::access_hot_pages() {
  for (uint64_t remaining = 1 + draw_below(random_, 16); remaining > 0; --remaining) {
    const uint64_t offset = draw_hot_offset();
    if (may_write() && kind_ == WorkloadKind::kTwoPages) {
      co_await machine_.mapping.copy_word(thread_, offset, draw_hot_offset());
    } else if (!may_write() || draw_chance(random_, 0.5)) {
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
  const PageRun region = options_.region;
  const auto stride = draw_one_of<int64_t>(random_, {1, 1, -1, 3});
  uint64_t remaining_count = 1 + draw_below(random_, draw_chance(random_, 0.05) ? region.count : 200);
  const double store_probability = draw_one_of(random_, {0.0, 0.5, 1.0});
  const bool is_scattered = stride > 1 && region.count > kChunkPageCount && draw_chance(random_, 0.5);
  const auto draw_page = [this, region] { return region.first + draw_below(random_, region.count); };
  for (PageIndex page = draw_page(); region.contains(page) && remaining_count > 0;
       page = is_scattered ? draw_page() : page + stride, --remaining_count) {
    const uint64_t offset = draw_offset(page);
    if (may_write() && draw_chance(random_, store_probability)) {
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
  if (may_write() && draw_chance(random_, 0.1)) {
    co_return co_await discard_pages(offset / kPageSize);
  }
  const uint64_t max_word_count = std::min((options_.region.end() * kPageSize - offset) / kWordSize,
                                           draw_chance(random_, 0.05) ? 3 * kPageSize / kWordSize : 4);
  const size_t word_count = 1 + draw_below(random_, max_word_count);
  const double timeout_seconds = draw_chance(random_, 0.2) ? to_seconds(draw_duration(random_, 1ms)) : -1;
  if (may_write() && draw_chance(random_, 0.5)) {
    co_return co_await write_words(offset, word_count, timeout_seconds);
  }
  const std::optional<Instant> start = oracle_.begin_read(connection_.generation);
  const Result<Buffer> bytes =
      co_await cluster_.read_memory(connection_, offset, word_count * kWordSize, timeout_seconds).as_result();
  if (!bytes) {
    co_return bytes.has_error(ErrorCode::kUnavailable) ? Result<>(Ok{}) : bytes.error();
  }
  FLOE_CHECK(bytes->size() == word_count * kWordSize, "a read of {} words returned {} bytes", word_count,
             bytes->size());
  oracle_.check_read(offset, bytes->span(), start);
  co_return Ok{};
}

Future<> Workload::write_words(uint64_t offset, size_t word_count, double timeout_seconds) {
  std::vector<uint64_t> values(word_count);
  Words words;
  for (size_t index = 0; index < word_count; ++index) {
    values[index] = words[offset + index * kWordSize] = oracle_.make_unique_value();
  }
  const Buffer bytes = Buffer::copy_from(std::as_bytes(std::span(values)));

  oracle_.begin_write(words);
  const Result<> result = co_await cluster_.write_memory(connection_, offset, bytes, timeout_seconds).as_result();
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

Future<> Workload::discard_pages(PageIndex first_page) {
  const uint64_t max_page_count = draw_chance(random_, 0.1) ? 200 : 3;
  const PageRun run{first_page, 1 + draw_below(random_, std::min(options_.region.end() - first_page, max_page_count))};
  const wire::DiscardMemoryRequestT request{.offset = run.first * kPageSize, .size = run.get_byte_count()};
  const uint64_t discard_id = oracle_.begin_discard(connection_.generation, run, true);
  const Result<> result = co_await cluster_.call(connection_, request).as_result();
  if (result) {
    oracle_.end_discard(discard_id);
  }
  co_return result.has_error(ErrorCode::kUnavailable) ? Result<>(Ok{}) : result;
}

template <typename Reply, typename Request>
Future<Reply> Workload::call_with_retry(Request request) {
  while (true) {
    Result<Reply> reply = co_await cluster_.call<Reply>(connection_, request).as_result();
    if (!reply.has_error(ErrorCode::kUnavailable) && !reply.has_error(ErrorCode::kTimeout) &&
        !reply.has_error(ErrorCode::kNoSpace)) {
      co_return std::move(reply);
    }
    co_await sleep_for(machine_.clock, 100ms);
  }
}

Future<> Workload::churn_region() {
  // The region exists after the previous round.
  const wire::DeleteRegionRequestT deletion{.name = fmt::format("churn{}", thread_.thread_id)};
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
